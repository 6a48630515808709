package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/streams"
)

// Founding gives Config's Names and Joined for an outpost of a network.
func Founding(n *network.Network, home entry.Outpost) (names []string, joined []roster.Member) {
	for slot := n.Founders(); slot <= int(home); slot++ {
		joined = append(joined, roster.Member{Name: n.Outposts[slot].Name, Incarnation: n.Outposts[slot].Incarnation})
	}
	return n.Names()[:n.Founders()], joined
}

// firstNames lists the outposts that the ledger has at its genesis.
func (c *Config) firstNames() []string {
	names := slices.Clip(c.Names)
	for _, m := range c.Joined {
		names = append(names, m.Name)
	}
	return names
}

// foundRoster lists those outposts, as format 5 begins.
func (l *Ledger) foundRoster() (err error) {
	*l.Roster, err = roster.Of(l.config.Names)
	for _, m := range l.config.Joined {
		l.Roster.Stage, err = roster.Knocking, cmp.Or(err, l.Roster.Add(m))
	}
	return err
}

// changeRoster applies a command of the roster. It ends the step under way, since the ledger may have to make room for an outpost.
func (l *Ledger) changeRoster(index uint64, c *Control) (answer, err error) {
	if err := l.install(); err != nil {
		return nil, err
	}
	l.accounts.Complete()
	l.step.Store(nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.publish(index) // under the lock, so that no reader finds more streams than the summary has
	defer l.recordRise(l.order.Reading)
	if l.tokenEnded(c) {
		return ErrRevoked, nil
	}
	before := *l.Roster
	if refusal := l.clerk.Apply(c.Roster); refusal != nil {
		return fmt.Errorf("%w: %w", ErrControl, refusal), nil
	}
	if m := c.Roster.Move; m != nil && l.Roster.Site(m.Slot).Edition != before.Site(m.Slot).Edition {
		l.forgetContacts(m.Slot)
	}
	if len(l.Roster.Members) > l.Outposts {
		l.widen(l.Roster.Names())
	}
	return nil, nil
}

// widen gives each package an empty stream for each new slot. It needs the lock, and no background work may be running.
func (l *Ledger) widen(names []string) {
	n, ss := len(names), l.streams
	l.order.Heard = entry.Fit(l.order.Heard, n)
	for slot := l.Outposts; slot < n; slot++ {
		l.order.Heard[slot].Usable = entry.OpeningsEnd(l.Genesis)
	}
	for _, m := range []*streams.Membership{&l.Membership, &ss.Membership, &l.recovery.Membership, &l.ingester.Membership, &l.adviser.Membership, &l.restorer.Membership} {
		m.Outposts, m.Names = n, names
	}
	ss.Store.Widen(n)
	ss.View = ss.Store.View()
	ss.Archive, ss.Tip = ss.Archive.Widen(ss.Tip, n)
	ss.StartFinalizer(l.accounts)
	l.recovery.Widen(n)
	l.keeper.Widen(n)
	l.clearer.State.Widen(n)
	l.adviser.Author.Widen(n)
}
