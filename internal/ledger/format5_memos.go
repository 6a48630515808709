package ledger

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/roster"
)

// Before format 6, a step could take entries in without their memos. The streams are whole, so
// whatever follows from memos is read from them again, once (journal/bugs/lost-memos-repair.md).

// scannedPerWork is how many entries are searched for their kinds in the time that one is taken in.
const scannedPerWork = 16

// mendLostMemos runs as format 6 begins. It needs the lock, and no background work may be running.
func (l *Ledger) mendLostMemos() error {
	frontier, _ := l.recovery.Frontier(l.order)
	m := memoMender{l: l, through: max(frontier, l.streams.Tip.Stamp), nameless: map[entry.Account]bool{}}
	for stream := range entry.Outpost(l.Outposts) {
		kinds := []entry.Kind{entry.Roster, entry.Rename}
		if stream == l.Home {
			if kinds = append(kinds, entry.Limit); l.accounts.Covered > 0 {
				kinds = append(kinds, entry.Cover, entry.Withdrawal)
			}
		}
		if err := l.streams.View.ScanKinds(stream, kinds, func(n entry.Number, e *entry.Entry) error { return m.reread(stream, n, e) }); err != nil {
			return err
		}
		l.work += int(l.streams.View.Count(stream) / scannedPerWork)
	}
	l.accounts.Settled = m.settled
	l.streams.StartFinalizer(l.accounts) // the frontier may have fallen below what the last one had read ahead
	if len(m.nameless) > 0 {
		l.log.Warn("accounts that had lost their new names have them again", "accounts", len(m.nameless))
	}
	return l.followOverlooked()
}

// memoMender gives entries the effects that their memos should have had. It must see each stream's in order.
type memoMender struct {
	l *Ledger
	// through is the stamp up to which the outpost has taken all for final.
	through          entry.Stamp
	nameless         map[entry.Account]bool
	covered, settled entry.Amount
}

func (m *memoMender) reread(stream entry.Outpost, n entry.Number, e *entry.Entry) error {
	switch l := m.l; e.Kind {
	case entry.Roster:
		event, err := roster.EventOf(stream, n, e)
		if err == nil && l.Roster.Mend(event, l.Home, m.through) {
			l.log.Warn("a change of the roster that was missed takes effect", "change", event.Memo())
		}
		return err
	case entry.Rename:
		if a := l.accounts.Known(e.From); a != nil && (m.nameless[e.From] || l.accounts.Name(a) == "") {
			m.nameless[e.From] = true
			l.accounts.Rename(e.From, e.Memo)
		}
	case entry.Limit:
		l.own.Manager.MendLimit(e)
	case entry.Cover:
		m.covered += e.Amount
	case entry.Withdrawal:
		m.settled = min(m.settled+money.Settlement(e), m.covered)
	}
	return nil
}

// followOverlooked ends the wait for each overlooked newcomer whose watermark or first entry shows whether the final
// history is right without it. It must run before anything more becomes final, and needs the lock.
func (l *Ledger) followOverlooked() error {
	for _, o := range l.Roster.Overlooked {
		if int(o.Of) >= l.Outposts { // its site has yet to come
			continue
		}
		if l.streams.View.Count(o.Of) == 0 {
			if l.order.Heard[o.Of].Usable >= o.Through {
				l.Roster.Count(o.Of)
			}
			continue
		}
		first, _, err := l.streams.View.Get(o.Of, 1)
		if err != nil {
			return err
		}
		// A recovering outpost moves its final history back for such entries, which is why a restore is the way out.
		if l.Roster.Count(o.Of); first.Stamp <= o.Through && !l.recovery.Recovering() && !l.recovery.Halted {
			l.recovery.Fork = "" // an earlier reason would blame the outposts whose histories are right
			l.recovery.RaiseFork(fmt.Sprintf("an earlier release missed the join of %s here, so this outpost's final history lacks its entries; "+
				"restore %s from its own data, which keeps every payment; CHANGELOG.md has the steps", l.Names[o.Of], l.Names[l.Home]), l.Home)
		}
	}
	return nil
}
