package check

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// rosterReplay follows the outposts that join and leave in one history (R22).
type rosterReplay struct {
	joined, leaving, windingUp, left entry.Outposts

	sponsor entry.Outpost
	// start is each newcomer's first watermark, and money the sum of each outpost's balances.
	start [entry.MaxOutposts]entry.Stamp
	money [entry.MaxOutposts]entry.Amount
	// unpaid has, by outpost, the leavers that it has said farewell to.
	unpaid [entry.MaxOutposts]entry.Outposts
	// early counts the dated credits that a leaver has released ahead of their time, and has yet to pay on with their dates.
	early map[earlyCredit]int
}

type earlyCredit struct {
	account entry.Account
	amount  entry.Amount
	release entry.Time
}

func newRosterReplay(n *network.Network) rosterReplay {
	return rosterReplay{joined: entry.FirstOutposts(n.Founders()), early: map[earlyCredit]int{}}
}

// followRoster checks an entry against the joins and leaves before it.
func (r *replay) followRoster(e *record) {
	s, payee := &r.roster, e.to.Home()
	if !s.joined.Has(e.stream) || s.left.Has(e.stream) || s.start[e.stream] != 0 && e.stamp <= s.start[e.stream] {
		r.fail(RuleRoster, "%s lies before its outpost's first watermark, or after its last entry", r.id(e))
	}
	if !e.from.None() {
		s.money[e.from.Home()] -= e.amount
	}
	if !e.to.None() {
		s.money[payee] += e.amount
		if e.amount > 0 && s.left.Has(payee) || e.kind == entry.Payment && s.unpaid[e.stream].Has(payee) {
			r.fail(RuleRoster, "%s pays %s, whose outpost no longer waits for that", r.id(e), r.network.FormatAccount(e.to))
		}
	}
	if s.windingUp.Has(e.stream) && e.kind == entry.Payment && r.accounts.at(e.from).watched && r.unasked(e) {
		r.recordRelease(e.from, r.streams[e.stream].count, -e.amount)
	}
	switch {
	case e.kind == entry.Roster:
		r.followMotion(e)
	case e.kind == entry.Open && s.leaving.Has(e.stream) && string(e.memo) != entry.UnclaimedName:
		r.fail(RuleRoster, "%s opens an account at an outpost that is leaving", r.id(e))
	case len(s.early) > 0:
		if paid := (earlyCredit{e.from, e.amount, e.release()}); s.early[paid] > 1 {
			s.early[paid]--
		} else {
			delete(s.early, paid)
		}
	}
}

func (r *replay) followMotion(e *record) {
	s := &r.roster
	m, ok := entry.ParseMotion(string(e.memo))
	if !ok || !e.from.None() || !e.to.None() || e.amount != 0 || m.Name != r.network.Name(m.Of) {
		r.fail(RuleFormat, "%s is a %s", r.id(e), r.describe(e.fields()))
		return
	}
	// A restore may have dropped the entry that handed the duty on, and kept what the next sponsor wrote.
	if sponsors := m.Act == entry.Join || m.Act == entry.Duty; sponsors && e.stream != s.sponsor && r.Closings.Current(s.sponsor) == 0 {
		r.fail(RuleRoster, "%s says %q, and only %s may", r.id(e), e.memo, r.network.Name(s.sponsor))
	}
	switch m.Act {
	case entry.Join:
		s.joined, s.start[m.Of] = s.joined|1<<m.Of, max(m.Start, e.stamp)
		if r.streams[m.Of].count > 0 {
			r.fail(RuleRoster, "%s gives out the slot of %s, which is in use", r.id(e), m.Name)
		}
	case entry.Duty:
		s.sponsor = m.Of
	case entry.Leave:
		s.leaving |= 1 << e.stream
	case entry.Farewell:
		if !r.Closings.Lost(m.After) {
			s.unpaid[e.stream] |= 1 << m.Of
		}
	case entry.WindUp:
		s.windingUp |= s.leaving & (1 << e.stream)
	case entry.Last:
		r.checkLast(e)
	}
}

func (r *replay) checkLast(e *record) {
	s := &r.roster
	if s.left |= 1 << e.stream; s.money[e.stream] != 0 || s.sponsor == e.stream || !s.windingUp.Has(e.stream) {
		r.fail(RuleRoster, "%s ends its stream with %d left in its accounts, or as the sponsor, or unannounced", r.id(e), s.money[e.stream])
	}
	for credit := range s.early {
		if credit.account.Home() == e.stream {
			r.fail(RuleRelease, "%s has left, and a dated credit of %s went on without its date", r.network.Name(e.stream), r.network.FormatAccount(credit.account))
		}
	}
}
