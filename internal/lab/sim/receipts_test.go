package sim

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/audit"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/notary"
)

// certify gives every folder its outpost's first card, as all have had since format 5.
func certify(w *World) {
	for _, m := range w.Machines() {
		admin := keyringtest.Admin(w.Net, m.Home)
		m.give(admin.Grant(admin.Card(0, 0), admin.Card(0, 0)))
	}
}

// signatures are the receipts and checkpoints that a world's users have been given.
type signatures struct {
	*World
	all []signature
	// refused counts the times that something had only one copy.
	refused int
}

type signature struct {
	jws string
	// generation is the newest that its key can have had.
	generation keyring.Generation
	home       entry.Outpost
	stamp      entry.Stamp
}

// ask asks a replica for a checkpoint, or for the receipt of a payment near the end of what it holds or has final.
func (s *signatures) ask(m *Machine) {
	readAt(m, func(l *ledger.Ledger) error {
		at, n := l.Summary(), m.Replica.Notary()
		stream := entry.Outpost(s.rand.IntN(len(at.Usable)))
		last := pick(s.Sim, l.Count(stream), at.Final.Counts[stream])
		found, err := l.Payment(stream, last-min(last, entry.Number(s.rand.IntN(pick(s.Sim, 1, 30, 1000)))))
		if err != nil {
			return err
		}
		var signed interface{ GetJws() string }
		if found.Row.Kind == entry.Payment && s.rand.IntN(4) > 0 {
			signed, err = n.Receipt(l.Queries, &found.Row)
		} else {
			signed, err = n.Checkpoint(l.Queries)
		}
		switch {
		case err == nil:
			s.all = append(s.all, signature{signed.GetJws(), m.Replica.Keys().View().InUse, m.Home, found.Row.Stamp})
		case errors.Is(err, notary.ErrOneCopy):
			s.refused++
		case !errors.Is(err, notary.ErrChanging):
			return err
		}
		return nil
	})
}

// agreedKeys waits until every outpost gives the same keys, with a limit on each that has been replaced.
func (a *admins) agreedKeys() (keys *receipt.Keys) {
	a.Await(time.Minute, "every outpost to give the same keys", func() bool {
		a.Sim.Run(200 * ms)
		keys = nil
		for home := range entry.Outpost(len(a.Outposts)) {
			m := a.Leader(home)
			if m == nil {
				return false
			}
			own, err := m.Replica.Notary().Keys(a.ledgerOf(m).Queries)
			if a.Must(err); keys != nil && !reflect.DeepEqual(keys, own) {
				return false
			}
			keys = own
		}
		return !slices.ContainsFunc(keys.Keys, func(k receipt.Key) bool {
			home, _ := a.Net.Outpost(k.Outpost)
			return (k.Until == nil) != (k.Card.Generation == a.inUse[home].Generation)
		})
	})
	return keys
}

// settle gives the checker all that was signed. It must all be verified, unless its key has been ended.
func (s *signatures) settle(a *admins) (final int) {
	keys := a.agreedKeys()
	s.Checker.Closings = s.ledgerOf(s.Leader(0)).Summary().Closings
	for _, given := range s.all {
		r, err := receipt.Peek(given.jws)
		s.Must(err)
		shown := check.Signed{By: r.Outpost, Position: entry.Position(r.Position), Stamp: given.stamp}
		if r.Position > 0 {
			final++
			shown.Hash, err = audit.ParseHash(r.Hash)
			s.Must(err)
		}
		if _, err = keys.Checkpoint(given.jws); r.ID != "" {
			shown.ID, _ = s.Net.ParseID(r.ID)
			shown.Fields = check.Fields{Amount: entry.Amount(r.AmountMinor), Memo: r.Memo}
			shown.Fields.From, _ = s.Net.ParseAccount(r.From)
			shown.Fields.To, _ = s.Net.ParseAccount(r.To)
			if _, err = keys.Receipt(given.jws, s.Net.Name(given.home)); !r.ReleaseAt.IsZero() {
				shown.Fields.Release = entry.TimeOf(r.ReleaseAt)
			}
		}
		s.Checker.SawSigned(shown)
		ended := given.generation < a.inUse[given.home].Oldest
		s.Require((err != nil) == ended, "%+v by generation %d, which has ended (%t), gives %v", r, given.generation, ended, err)
	}
	return final
}

// loseMute has an outpost sign much while it hears the others, and nothing of its own gets out. It then loses every disk.
// So it has made entries final that its restore must drop.
func (s *signatures) loseMute(storm *lossStorm, m *Machine) {
	for _, l := range s.Net.Links {
		s.links[l.ID()].Weather.Dark = l.From == m.Home
	}
	if s.Vaults != nil {
		s.SpoilVault(m.Home, VaultUnreachable)
	}
	for range 200 {
		s.ask(pick(s.Sim, s.Outposts[m.Home]...))
		s.Sim.Run(15 * ms)
	}
	clear(storm.recorded) // or else its last datagrams may be delivered after all
	storm.lose(m)
}

// TestRandomReceipts has replicas sign their newest payments while links fail, keys change, and one outpost at a time loses its disks.
// Every other run has vaults.
func TestRandomReceipts(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		if v.Seed%(1<<32)-*firstSeed >= max(*seeds/30, 1) { // a run takes ten seconds
			return
		}
		s, stop := beginLosses(t, v, certify, func(w *World) {
			if w.Options.Group.RetainBytes = 4 << 20; v.Seed%2 == 1 {
				w.AddVaults()
			}
		})
		a, signed, asking := s.admins(), &signatures{World: s.World}, true
		var ask func()
		ask = func() {
			if m := pick(s.Sim, s.Machines()...); asking && s.current(m) {
				signed.ask(m)
			}
			s.Sim.After(s.upTo(40*ms), ask)
		}
		ask()
		for range 3 {
			m, rotated := pick(s.Sim, s.Machines()...), pick(s.Sim, s.Outposts...)
			s.Sim.Run(s.upTo(4 * time.Second))
			s.strike(m, s.linkFaults(m))
			a.rotate(s.rand.IntN(4) == 0, rotated...)
			s.Sim.Run(s.upTo(2 * time.Second))
			s.strike(m, []Fault{{"lose the outpost", func() { s.lose(m) }}, {"lose the outpost while it is mute", func() { signed.loseMute(s, m) }}, {"the same", func() { signed.loseMute(s, m) }}})
			s.strike(m, []Fault{{"heal all until the recovery ends", s.recover}})
			s.thawAll()
		}
		s.Sim.Run(3 * time.Second)
		asking = false
		stop()
		s.recover()
		final := signed.settle(a)
		s.Require(final > 0 && signed.refused > 0, "of %d signatures %d have a position, and %d were refused", len(signed.all), final, signed.refused)
		t.Logf("%d signatures, %d with a position, %d refused; %+v", len(signed.all), final, signed.refused, s.judge())
	})
}
