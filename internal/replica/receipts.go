package replica

import "meridian.example/meridian/internal/replica/notary"

// Notary signs the replica's receipts.
func (r *Replica) Notary() *notary.Notary { return r.notary }

func newNotary(r *Replica) *notary.Notary {
	return notary.New(&notary.Config{
		Home: r.home, Ring: r.keys.ring, Network: r.Addresses, Outposts: r.reporter.Newest, Leading: r.Leading, Commit: r.controller.commit,
		HasVault: func() bool { return r.vault.keeper != nil },
		InVault:  func(index uint64) bool { return r.vault.keeper != nil && r.vault.keeper.Has(index) },
	})
}
