package replica

import (
	"log/slog"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/cards"
	"meridian.example/meridian/internal/replica/status"
)

// keyKeeper makes sure that what one replica learns of keys is never forgotten. It copies that to the replica's
// folder, to the other replicas and to the ledger, and back from each. No copy is needed to use a
// key, so keys also change while the outpost is being restored or has no majority.
type keyKeeper struct {
	place
	state *state
	ring  *keyring.Ring
	save  func(keyring.Known) error
	log   *slog.Logger

	told          atomic.Pointer[status.KeyReport]
	committing    atomic.Bool
	saved, failed uint64 // sums
}

// newKeyKeeper completes k, whose dependencies are set.
func newKeyKeeper(k *keyKeeper) *keyKeeper {
	k.told.Store(&status.KeyReport{})
	return k
}

// Keys is the replica's keyring.
func (r *Replica) Keys() *keyring.Ring { return r.keys.ring }

func (k *keyKeeper) report() status.KeyReport { return *k.told.Load() }

// keep runs on one loop, as often as the replicas describe themselves.
func (k *keyKeeper) keep(now time.Duration, members status.Members, control committer) {
	var committed keyring.Known
	if l := k.state.ledger.Load(); l != nil {
		cards.Part.Read(l, func(s *cards.State) { committed = s.Known }) // a command replaces the value, and never changes it
	}
	k.ring.Merge(committed)
	for _, m := range members.All() {
		k.ring.Merge(m.Keys.Known)
	}
	k.ring.Tick(now, k.grace())
	v := k.ring.View()
	if v.Sum == 0 {
		return
	}
	k.store(v)
	k.share(v, members)
	if k.state.leading.Load() && committed.Sum() != v.Sum && !k.committing.Swap(true) {
		control.commit(ledger.Control{Part: cards.Part.Command(cards.State{Known: v.Known})}, func(error) { k.committing.Store(false) })
	}
}

// store carries on if the folder can't be written, since the other replicas and the ledger remember too.
func (k *keyKeeper) store(v *keyring.View) {
	if v.Sum == k.saved {
		return
	}
	if err := k.save(v.Known); err == nil {
		k.saved = v.Sum
	} else if k.failed != v.Sum {
		k.failed = v.Sum
		k.log.Error("can't note in the replica's folder which keys have ended", "err", err)
	}
}

// share settles what a majority knows, unless a replica that is running differs.
func (k *keyKeeper) share(v *keyring.View, members status.Members) {
	report, agreeing := status.KeyReport{Sum: v.Sum}, 0
	for _, m := range members.All() {
		if m.Slot == k.slot || m.Keys.Sum == v.Sum {
			agreeing++
		} else if m.Role != status.RoleUnreachable {
			report.Known = v.Known
		}
	}
	if k.told.Store(&report); report.Known == nil && agreeing > members.Slots().Count()/2 {
		k.ring.Settle(v.Known)
	}
}

// grace is the wall time by which a datagram may be overtaken: a link's jitter, and a stall of either process.
func (k *keyKeeper) grace() time.Duration {
	const reordering, stall = 30 * time.Second, time.Second
	var jitter time.Duration
	for _, l := range k.Network().Links {
		jitter = max(jitter, l.Jitter)
	}
	return k.net.Wall(2*jitter+reordering) + stall
}

func (k *keyKeeper) Describe(refused uint64) *api.Keys {
	v := k.ring.View()
	out := &api.Keys{Generation: uint32(v.InUse), Held: uint32(v.Held), OldestTokens: uint32(v.Oldest), RefusedDatagrams: refused}
	for _, far := range k.Network().Neighbours(k.home) {
		if name := k.Network().Name(far); v.Awaits(name) {
			out.WaitingFor = append(out.WaitingFor, name)
		}
	}
	for _, name := range k.Network().Names() {
		if card := v.Known[name].Newest(); card.Generation > 0 {
			text, _ := card.MarshalText() // it never fails
			out.Cards = append(out.Cards, string(text))
		}
	}
	return out
}

// Token is Ledger.Token, as far as this replica has applied its log.
func (r *Replica) Token(id ledger.TokenID) (_ ledger.Token, found bool) {
	if l := r.ledger.Load(); l != nil {
		return l.Token(id)
	}
	return ledger.Token{}, false
}

// TokensErr says why Token may have missed a record.
func (r *Replica) TokensErr() error {
	if l := r.ledger.Load(); l != nil {
		return l.TokensErr()
	}
	return ErrUnavailable
}
