package history

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// With a lead, a credit can be accepted after a debit and still sort before it. The debit can't have spent that credit, since
// an outpost dates nothing before what it holds. So the credit must not hide one that was lost, or the account's balance by
// date would be negative between the two. Keeping such credits aside would take memory for each. Instead an outpost that has any
// is played again by itself, with a cursor in each other stream that goes only as far as the debit's date.

// byDate reports whether a credit from elsewhere counts only for the debits that are dated no earlier. No clock dates a cover.
func (r *Rehearsal) byDate(credit *entry.Entry) bool {
	return r.ByDate != 0 && credit.Stamp > r.ByDate && credit.Kind != entry.Cover
}

// playByDate replaces the shortfalls of one outpost's accounts.
func (p *play) playByDate(streams Streams, from Point, home entry.Outpost) error {
	others := slices.DeleteFunc(p.short, func(s Shortfall) bool { return s.Account.Home() == home })
	p.short = nil
	for _, id := range p.accounts.Accounts() {
		a := p.accounts.At(id)
		a.money, a.short = a.began, 0
	}
	walks := make([]walk, len(p.Counts))
	for s := range entry.Outpost(len(walks)) {
		if walks[s] = (walk{streams: streams, stream: s, passed: from.Counts[s], count: p.Counts[s]}); s == p.Home {
			walks[s].tail = p.Tail
		}
	}
	own := &walks[home]
	for e := own.head(); e != nil; e = own.next() {
		for s := range entry.Outpost(len(walks)) {
			w := &walks[s]
			for c := w.head(); c != nil && s != home; c = w.next() {
				if cmp.Or(cmp.Compare(c.Stamp, e.Stamp), cmp.Compare(s, home)) > 0 || c.AcceptedAt > e.AcceptedAt && p.byDate(c) {
					break
				}
				p.credit(c, s)
			}
		}
		p.apply(e, home, int(max(own.passed+1, own.count)-own.count))
	}
	p.short = append(others, p.short...)
	for i := range walks {
		if walks[i].err != nil {
			return walks[i].err
		}
	}
	return nil
}

// walk goes through a stream's entries up to count, and then through a tail. It ends at an error.
type walk struct {
	streams       Streams
	stream        entry.Outpost
	passed, count entry.Number
	run, tail     []entry.Entry
	err           error
}

// head gives the entry that the walk is at, or nil at its end.
func (w *walk) head() *entry.Entry {
	switch {
	case len(w.run) > 0 || w.err != nil:
	case w.passed < w.count:
		w.run, w.err = w.streams.Read(w.stream, w.passed+1)
		w.run = w.run[:min(entry.Number(len(w.run)), w.count-w.passed)]
	default:
		w.run, w.tail = w.tail, nil
	}
	if len(w.run) == 0 {
		return nil
	}
	return &w.run[0]
}

func (w *walk) next() *entry.Entry {
	w.run, w.passed = w.run[1:], w.passed+1
	return w.head()
}
