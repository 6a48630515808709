package outlook

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// failoverAllowance is the least wall time for which news may be late, since a fast mission clock makes no failover quicker.
const failoverAllowance = 3 * time.Second

// News is the one verdict on whether an outpost is heard here as it should be. Whatever shows that takes it from here.
type News struct {
	// State is one of the api.News constants.
	State string
	// Silence is what is left after delays, gaps and conjunctions. Its Until is set only for a gap.
	contacts.Silence
	// Due is when news is next due, in a gap or a conjunction.
	Due entry.Time
	// Of is the outpost whose conjunction it is, in that state.
	Of entry.Outpost
	// Light is its light time to here, as far as that has been learned.
	Light time.Duration
}

// allNews judges every outpost. This one is judged by what the others' silences have in common.
func (o *Outlook) allNews() []News {
	all := make([]News, len(o.statuses))
	var others []News
	for s := range entry.Outpost(len(all)) {
		if s == o.home {
			continue
		}
		if all[s] = o.news(s); o.members(s, o.home) {
			others = append(others, all[s])
		}
	}
	all[o.home] = o.ownNews(others)
	return all
}

// members reports whether some outposts have all joined and not retired. Only members owe each other news.
func (o *Outlook) members(some ...entry.Outpost) bool {
	if o.roster == nil {
		return true
	}
	current := o.net.Active() &^ o.roster.Vacant &^ o.roster.Retired()
	return !slices.ContainsFunc(some, func(s entry.Outpost) bool { return !current.Has(s) })
}

// memberSince is the date of an outpost's join, or the genesis.
func (o *Outlook) memberSince(s entry.Outpost) entry.Time {
	if o.roster != nil {
		if join := o.roster.First(entry.Join, s); join != nil {
			return join.Date
		}
	}
	return entry.TimeOf(o.net.Genesis)
}

func (o *Outlook) ownNews(others []News) News {
	own := News{State: api.NewsCurrent}
	for i, n := range others {
		// With only one other outpost there is no telling which of the two an outage or a gap belongs to.
		shared := n.State == api.NewsConjunction && n.Of == o.home || len(others) > 1 && (n.State == api.NewsDark || n.State == api.NewsGap)
		if !shared || n.State != others[0].State {
			return News{State: api.NewsCurrent}
		}
		if i == 0 || n.Due < own.Due {
			own = News{State: n.State, Due: n.Due, Of: n.Of}
		}
	}
	return own
}

// margin is how late news may be before that means anything.
func (o *Outlook) margin() time.Duration { return max(overdueAfter, o.net.Mission(failoverAllowance)) }

// news judges another outpost.
func (o *Outlook) news(s entry.Outpost) News {
	margin := o.margin()
	n := News{State: api.NewsCurrent, Silence: o.silence(s, o.lastHeard(s)), Light: o.unplanned(s, o.home, o.Now).Delay}
	if !o.members(s, o.home) {
		n.Silence = contacts.Silence{}
	}
	if n.Until == 0 && n.Missed <= margin {
		return n
	}
	// News is expected by the best route that the relays' conjunctions leave.
	around, quiet := *o, o.Now.Sub(max(o.statuses[s].Arrived, o.lastHeard(s)))
	for _, b := range o.withBlackouts().Blackouts {
		if o.separates(b.Of, s) {
			continue
		}
		around.Blackouts = append(around.Blackouts, b)
		before := n.Missed
		if n.Silence = around.silence(s, o.lastHeard(s)); n.Missed < before && quiet > margin {
			n.State, n.Of = api.NewsConjunction, b.Of
		}
	}
	if n.State == api.NewsConjunction {
		n.Due = cmp.Or(n.Until, around.Route(s, o.home, o.lastHeard(s).Add(n.Late)).Arrival)
	} else if n.Until != 0 {
		n.State, n.Due = api.NewsGap, n.Until
	}
	for of, p := range around.excuses(s, margin) {
		n.Silence = around.Silence(s, o.home, p.End)
		n.Due = cmp.Or(n.Until, around.Route(s, o.home, p.End).Arrival)
		if p.Start <= o.Now {
			n.State, n.Of = api.NewsConjunction, of
			if n.Until != 0 && o.Now >= p.End.Add(n.Light) {
				n.State = api.NewsGap
			}
		}
	}
	switch {
	case n.Missed > margin && quiet > margin:
		n.State, n.Due = api.NewsDark, 0
	case n.Missed-quiet > margin:
		n.State, n.Due = api.NewsLate, 0
	}
	return n
}

// excuses yields the conjunctions that explain the silence of s, in turn, each with the outpost that planned it.
// One does so only up to its end, and only if the silence was not an outage already when it began.
func (o *Outlook) excuses(s entry.Outpost, margin time.Duration) iter.Seq2[entry.Outpost, ledger.Plan] {
	return func(yield func(entry.Outpost, ledger.Plan) bool) {
		for sent, before := o.lastHeard(s), entry.Time(0); sent != before; {
			before = sent
			for of := range entry.Outpost(len(o.statuses)) {
				for p := range o.blackouts(of) {
					then := o.Forecast
					then.Now = o.unplanned(of, o.home, p.Start).Arrival
					if sent >= p.End || then.Silence(s, o.home, sent).Missed > margin || !o.separates(of, s) {
						continue
					}
					if sent = p.End; !yield(of, p) {
						return
					}
				}
			}
		}
	}
}

// separates reports whether a blackout of one outpost leaves s no way to this one.
func (o *Outlook) separates(dark, s entry.Outpost) bool {
	lit := slices.DeleteFunc(slices.Clone(o.Links), func(l network.Link) bool { return l.From == dark || l.To == dark })
	return contacts.Forecast{Links: lit}.Route(s, o.home, o.Now).Arrival == contacts.Forever
}
