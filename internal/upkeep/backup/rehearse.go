package backup

import (
	"context"

	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
)

// Rehearsal is what a restore would begin with.
type Rehearsal struct {
	// Card is the newest of the outpost's own that the chosen copy has, or zero.
	Card keyring.Card
	// KeepsTokens is false if the restore would end every token.
	KeepsTokens bool
	// Vaults are those that it would read.
	Vaults []*vault.Vault
}

// Rehearse fails if Run would refuse the copies. It changes nothing.
func (c *Restore) Rehearse(ctx context.Context, r *folder.Replica) (Rehearsal, error) {
	set, choice, done, err := c.read(ctx, r)
	if err != nil {
		return Rehearsal{}, err
	}
	defer done()
	if choice.Name == folder.PeersName {
		return Rehearsal{Vaults: set.Vaults()}, nil
	}
	var last ledger.LastCards
	open := func(_ string, s *raftgroup.Snapshot) error { return last.Snapshot((*ledger.Snapshot)(s)) }
	if err := raftgroup.Scan(set.FS, set.Folder(choice.Copy), open, last.Command); err != nil {
		return Rehearsal{}, c.advise(ctx, r, set, &copies.Unreadable{Name: choice.Name, Err: err})
	}
	return Rehearsal{last.Known()[r.Network.Name(r.Home)].Newest(), c.KeepTokens, set.Vaults()}, nil
}
