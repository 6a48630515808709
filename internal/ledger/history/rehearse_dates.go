package history

import (
	"cmp"
	"math"
	"slices"
	"sort"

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
	var late []walk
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
		if late == nil && e.Stamp > p.ByDate && p.allByDate(home) {
			late = p.takeBackAfter(e.AcceptedAt, walks, home)
		}
		for i := range late {
			p.recount(&late[i], e.AcceptedAt, home, +1)
		}
		p.apply(e, home, int(max(own.passed+1, own.count)-own.count))
	}
	p.short = append(others, p.short...)
	for _, w := range slices.Concat(walks, late) {
		if w.err != nil {
			return w.err
		}
	}
	return nil
}

// An outpost that spends a lost credit as final or advised has dated the debit after all that is final anywhere.
// One that spends it on arrival may not have. So there even a final credit can be dated after the debit, and must not hide the loss.

func (r *Rehearsal) allByDate(home entry.Outpost) bool {
	return r.ByDate != 0 && r.OnArrival&(1<<home) != 0
}

// noteFinalDates allows for the credits that such an outpost has before the rehearsal begins.
func (p *play) noteFinalDates(streams Streams, from Point) error {
	for s, count := range from.Counts {
		if count == 0 || p.OnArrival == 0 {
			continue
		}
		last, err := streams.Read(entry.Outpost(s), count)
		if err != nil {
			return err
		}
		for home := range entry.Outpost(len(from.Counts)) {
			if int(home) != s && p.allByDate(home) {
				p.newest[home] = max(p.newest[home], last[0].AcceptedAt)
			}
		}
	}
	return nil
}

// takeBackAfter takes back the credits that the walks have passed, and that are dated after date. It gives a walk through those of each stream.
func (p *play) takeBackAfter(date entry.Time, walks []walk, home entry.Outpost) []walk {
	late := make([]walk, len(walks))
	for s, passed := range walks {
		if passed.stream == home {
			continue
		}
		w := walk{streams: passed.streams, stream: passed.stream, count: min(passed.passed, passed.count)}
		w.passed = entry.Number(sort.Search(int(w.count), func(i int) bool {
			run, err := w.streams.Read(w.stream, entry.Number(i+1))
			w.err = cmp.Or(w.err, err)
			return err != nil || run[0].AcceptedAt > date
		}))
		late[s] = w
		p.recount(&w, math.MaxInt64, home, -1)
		late[s].err = w.err
	}
	return late
}

// recount adds the credits of such a walk that are dated up to date, or with a sign of -1 takes them back.
func (p *play) recount(w *walk, date entry.Time, home entry.Outpost, sign entry.Amount) {
	for c := w.head(); c != nil && c.AcceptedAt <= date; c = w.next() {
		if c.Kind == entry.Payment && c.To.Home() == home && !c.Dated() && c.Stamp <= p.Spendable[home] {
			p.accounts.At(c.To).money += sign * c.Amount
		}
	}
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
