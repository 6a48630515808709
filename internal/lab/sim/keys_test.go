package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
)

// admins are the outposts' admin folders.
type admins struct {
	*World
	inUse map[entry.Outpost]keyring.Card
	// offered is the last generation that any replica was offered.
	offered map[entry.Outpost]keyring.Generation
	// partial has the last rotation, until every replica has been given its last step.
	partial map[entry.Outpost]partialRotation
}

// partialRotation has the replicas that took a rotation's last step, and the generation that the others were told to use.
type partialRotation struct {
	told   []*Machine
	before keyring.Generation
}

func (w *World) admins() *admins {
	return &admins{w, map[entry.Outpost]keyring.Card{}, map[entry.Outpost]keyring.Generation{}, map[entry.Outpost]partialRotation{}}
}

func (m *Machine) give(grant *keyring.Grant) {
	if m.keys.grant = grant; m.process != nil {
		m.w.Must(m.Replica.Keys().Take(grant))
	}
}

// offer is the first half of `keys rotate`. The second half gives its result to some replicas.
func (a *admins) offer(home entry.Outpost, now bool) *keyring.Grant {
	admin, oldest := keyringtest.Admin(a.Net, home), a.inUse[home].Oldest
	if a.offered[home]++; now {
		oldest = a.offered[home]
	}
	card := admin.Card(a.offered[home], oldest)
	for _, m := range a.Outposts[home] {
		m.give(admin.Grant(card, a.inUse[home]))
	}
	delete(a.partial, home)
	return admin.Grant(card, card)
}

func (a *admins) rotate(now bool, told ...*Machine) {
	home := told[0].Home
	grant := a.offer(home, now)
	if len(told) < len(a.Outposts[home]) {
		a.partial[home] = partialRotation{told, a.inUse[home].Generation}
	}
	a.inUse[home] = grant.Card
	var slots network.SlotSet
	for _, m := range told {
		m.give(grant)
		slots |= 1 << m.Slot
	}
	to := check.Keys{InUse: uint32(grant.Card.Generation), Oldest: uint32(grant.Card.Oldest)}
	a.Checker.Rotated(home, to, slots, len(a.Outposts[home]))
}

// owed is the generation that an outpost must come to use. That is its last rotation's, unless every
// replica that took its last step was removed before any other had heard of it. Then it is the one before.
func (a *admins) owed(home entry.Outpost) keyring.Generation {
	last := a.inUse[home].Generation
	p, partial := a.partial[home]
	knows := func(m *Machine) bool { return slices.Contains(p.told, m) || m.Replica.Keys().View().InUse == last }
	if partial && !slices.ContainsFunc(a.Outposts[home], knows) {
		return p.before
	}
	return last
}

// awaitOneKey waits until each link opens under one key alone, which the newest generations of its ends make.
func (a *admins) awaitOneKey() {
	a.t.Helper()
	a.Await(time.Minute+a.Net.Wall(time.Hour), "the old keys to end", func() bool {
		a.Sim.Run(200 * ms)
		for _, l := range a.Net.Links {
			if a.left.Has(l.From) || a.left.Has(l.To) {
				continue
			}
			from, to, senders, receivers := a.Net.Name(l.From), a.Net.Name(l.To), a.Outposts[l.From], a.Outposts[l.To]
			for i := range max(len(senders), len(receivers)) {
				sender, receiver := senders[i%len(senders)].Replica.Keys().View(), receivers[i%len(receivers)].Replica.Keys().View()
				opening := receiver.Link(from).Opening
				if receiver.Held > receiver.InUse { // a rotation was cut off, and what it offered is accepted too
					opening = opening[max(len(opening)-1, 0):]
				}
				if sender.Awaits(to) || receiver.Awaits(from) || receiver.Known[from].Oldest != a.owed(l.From) ||
					len(opening) != 1 || !slices.Equal(opening, sender.Link(to).Sealing) {
					return false
				}
			}
		}
		return true
	})
}

func (a *admins) faults(m *Machine) []Fault {
	all := a.Outposts[m.Home]
	return append(slices.Repeat([]Fault{{"leave the keys alone", func() {}}}, 8),
		Fault{"rotate its keys", func() { a.rotate(false, all...) }},
		Fault{"rotate its keys in a blackout", func() { a.Blackout(m.Home, true); a.rotate(false, all...) }},
		Fault{"end its keys now", func() { a.rotate(true, all...) }},
		Fault{"a rotation is cut off before it commits", func() { a.offer(m.Home, a.rand.IntN(2) == 0) }},
		Fault{"a rotation commits at one replica", func() { a.rotate(a.rand.IntN(2) == 0, m) }},
		Fault{"it forgets what it knew of keys", func() { m.Kill(); m.keys.known = nil; m.Start() }},
	)
}

// TestChangingKeys adds rotations to the storm: whole, cut off, and with --now.
func TestChangingKeys(t *testing.T) {
	longtest.Slow(t)
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		var a *admins
		RunStorm(t, v, func(s *Storm, m *Machine) []Fault {
			if a == nil {
				a = s.admins()
			}
			return a.faults(m)
		})
		a.awaitOneKey()
	})
}

func keyWorld(t *testing.T, oneWay bool) *admins {
	net := SmallNetwork(3, 3, func() time.Duration { return 40 * time.Second })
	if oneWay {
		net.Links = slices.DeleteFunc(net.Links, func(l network.Link) bool { return l.To != (l.From+1)%3 })
	}
	w := NewWorld(t, loop.NewSim(1), net)
	w.Heal()
	w.Sim.Run(time.Second)
	return w.admins()
}

func TestRotationsLoseNoDatagram(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, oneWay := range []bool{false, true} {
		a := keyWorld(t, oneWay)
		a.Watch()
		stop := a.Load(10)
		a.rotate(false, a.Outposts[Far]...)
		a.awaitOneKey()
		a.Blackout(Far, true)
		for _, home := range []entry.Outpost{Far, Near, Far} {
			a.rotate(false, a.Outposts[home]...)
			a.Sim.Run(time.Second)
		}
		a.Blackout(Far, false)
		a.awaitOneKey()
		stop()
		for _, m := range a.Machines() {
			refused := m.Replica.Status().Keys.RefusedDatagrams
			a.Require(refused == 0, "%v refused %d datagrams", m, refused)
		}
		a.Finish()
	}
}

func TestKeysThatEndAtOnceAreReplacedOverOneWayLinks(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	a := keyWorld(t, true)
	a.Watch()
	stop := a.Load(10)
	for _, all := range slices.Repeat(a.Outposts, 2) {
		a.rotate(true, all...)
		a.Sim.Run(100 * ms)
	}
	a.awaitOneKey()
	stop()
	a.Require(a.Leader(Far).Replica.Status().Keys.RefusedDatagrams > 0, "datagrams under an ended key were opened")
	a.Finish()
}

func TestKeysAreReplacedInAGapThatNeverCame(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	a := keyWorld(t, false)
	leader, _, _ := a.Roles(Far)
	leader.Replica.ControlAsync(ledger.Control{LoadContacts: (&Storm{World: a.World}).darkMonth(Far).Encoded()}, a.Must)
	a.Sim.Run(1500 * ms)
	a.Blackout(Far, true)
	a.Sim.Run(5 * time.Second)
	a.rotate(true, a.Outposts[Far]...)
	a.Blackout(Far, false)
	a.awaitOneKey()
	a.Settle(Far)
	a.Finish()
}

// The outpost comes back on new machines, whose folders know nothing of the others' rotations.
func TestARestoreBringsNoEndedKeyBack(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, old := range []bool{false, true} {
		a := keyWorld(t, false)
		backup := a.backUp(Far)
		a.rotate(true, a.Outposts[Near]...)
		a.rotate(false, a.Outposts[Far]...)
		if a.awaitOneKey(); !old {
			a.Sim.Run(time.Second)
			backup = a.backUp(Far)
		}
		a.destroy(Far)
		for _, m := range a.Outposts[Far] {
			m.keys.known = nil
		}
		a.Blackout(Far, true)
		a.Sim.Run(2 * time.Second)
		a.restore(Far, backup, ledger.Restore{})
		a.Sim.Run(time.Second)
		opening := a.Leader(Far).Replica.Keys().View().Link(a.Net.Name(Near)).Opening
		a.Require(old || len(opening) == 1, "the backup knew what had ended, and yet %d keys open the link", len(opening))
		a.Blackout(Far, false)
		a.recovered(Far)
		a.awaitOneKey()
		a.requireOneLedger()
	}
}

// `keys rotate` succeeds once a majority has its last step.
func TestARotationOutlastsOneOfTheReplicasThatHaveIt(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	a := keyWorld(t, false)
	_, lost, kept := a.Roles(Far)
	lost.Kill()
	a.rotate(true, lost, kept)
	z := a.resizer()
	z.remove(lost)
	z.wait()
	a.Sim.Run(10 * time.Second)
	inUse := a.Leader(Far).Replica.Keys().View().InUse
	a.Require(inUse == 1, "the outpost uses generation %d of its keys, want 1", inUse)
}
