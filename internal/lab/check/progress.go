package check

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// progressVersion must rise with every change to what a replay keeps, and with every new rule. Earlier progress is then refused.
const progressVersion = 2

// ErrProgress refuses progress that this checker did not write.
var ErrProgress = errors.New("it was saved by another release, or is damaged")

// ErrProgressAhead refuses progress until the checker's network has grown as far.
var ErrProgressAhead = errors.New("the last audit saw an outpost join that is not known here yet")

// Progress is a replay at the end of a history: all that it needs to go on with a longer one. It has the state of the
// history hash, so a history goes on from it only if it comes to its own final hash from there.
// It serves only a Checker that has been told of no answers and no balances, as in an audit.
type Progress struct {
	Position entry.Position
	Hash     entry.Hash
	// Counts is by stream.
	Counts []entry.Number
	data   []byte
}

// Bytes is what Checker.Resume takes.
func (p *Progress) Bytes() []byte { return p.data }

// Resume has Histories go on from earlier progress, with each history that has a Part and is at least as long.
func (c *Checker) Resume(data []byte) (*Progress, error) {
	r := c.newReplay(History{})
	if err := r.load(data); err != nil {
		return nil, err
	}
	c.resumed = r.progressOf(data)
	return c.resumed, nil
}

func (r *replay) load(data []byte) error {
	c := &coder{in: &wire.Reader{Rest: data}}
	if r.code(c); c.ahead {
		return ErrProgressAhead
	} else if c.in.Close() != nil || len(r.marks) == 0 || slices.ContainsFunc(r.marks, func(m mark) bool { return m.resumed() == nil }) {
		return ErrProgress
	}
	return nil
}

func (r *replay) progress() *Progress {
	c := new(coder)
	r.code(c)
	return r.progressOf(c.out)
}

func (r *replay) progressOf(data []byte) *Progress {
	end := &r.marks[len(r.marks)-1]
	return &Progress{end.position, end.hash(), end.counts, data}
}

// code writes the replay's state, or reads it.
func (r *replay) code(c *coder) {
	version := progressVersion
	if number(c, &version); version != progressVersion {
		c.in.Fail()
		return
	}
	list(c, &r.marks, func(m *mark) {
		number(c, &m.position)
		list(c, &m.digest, func(b *byte) { number(c, b) })
		list(c, &m.counts, func(n *entry.Number) { number(c, n) })
	})
	number(c, &r.lastStamp)
	number(c, &r.lastStream)
	number(c, &r.summary.Payments, &r.summary.Accounts)
	number(c, &r.summary.Money)
	list(c, &r.summary.Covers, func(v *Cover) {
		c.text(&v.ID)
		c.text(&v.Account)
		number(c, &v.Amount)
	})
	streams := len(r.streams)
	if number(c, &streams); streams < 0 || streams > len(r.streams) {
		c.ahead = streams > 0
		c.in.Fail()
		return
	}
	for i := range streams {
		number(c, &r.streams[i].count)
		r.streams[i].releasing.code(c)
		number(c, &r.streams[i].days.closed)
		for other := range streams {
			number(c, &r.streams[i].days.booked[other])
		}
	}
	r.accounts.code(c)
	r.terms.code(c)
	r.roster.code(c)
	list(c, &r.banks.assigned, func(a *assignment) {
		number(c, &a.first, &a.last)
		c.text(&a.bank)
	})
	table(c, r.settings.accounts, cmp.Compare, func(id *entry.Account, a *accountSettings) {
		number(c, id)
		number(c, &a.renamed, &a.limited)
		number(c, &a.nameHash)
		number(c, &a.perDay)
	})
}

func (s *releasing) code(c *coder) {
	for _, h := range []*creditHeap{&s.early, &s.notFinal} {
		c.flags(&h.byStamp)
		list(c, &h.credits, func(d *datedCredit) {
			number(c, &d.release)
			number(c, &d.stamp)
			number(c, &d.position)
			number(c, &d.amount)
			number(c, &d.to)
			c.flags(&d.local)
		})
	}
	number(c, &s.last.Release)
	number(c, &s.last.Last, &s.last.Final)
}

func (t *accounts) code(c *coder) {
	var pages []entry.Account
	for i, page := range t {
		if page != nil && *page != [1 << pageBits]account{} {
			pages = append(pages, entry.Account(i))
		}
	}
	list(c, &pages, func(page *entry.Account) {
		number(c, page)
		for i := range entry.Account(1 << pageBits) {
			a := t.at(*page<<pageBits | i)
			number(c, &a.balance, &a.dated)
			c.flags(&a.open, &a.frozen, &a.byOperator, &a.managed)
		}
	})
}

func (t *terms) code(c *coder) {
	t.requests.code(c)
	table(c, t.holds, compareIDs, func(id *entry.ID, h *openHold) {
		c.id(id)
		number(c, &h.from, &h.to)
		number(c, &h.sum)
		number(c, &h.until, &h.counted)
	})
	table(c, t.held, cmp.Compare, func(id *entry.Account, sum *entry.Amount) {
		number(c, id)
		number(c, sum)
	})
	table(c, t.refunds, compareIDs, func(id *entry.ID, f *refunded) {
		c.id(id)
		number(c, &f.payer, &f.payee)
		number(c, &f.amount)
		number(c, &f.first, &f.last)
	})
	table(c, t.managed, cmp.Compare, func(id *entry.Account, kept **managedAccount) {
		m := cmp.Or(*kept, new(managedAccount))
		*kept = m
		number(c, id, &m.closedInto)
		c.flags(&m.limited)
		number(c, &m.limit, &m.paid)
		number(c, &m.day)
	})
	table(c, t.covers, compareIDs, func(life *entry.ID, numbers *[]entry.Number) {
		c.id(life)
		list(c, numbers, func(n *entry.Number) { number(c, n) })
	})
	table(c, t.reopened, compareIDs, func(life *entry.ID, at *entry.Time) {
		c.id(life)
		number(c, at)
	})
}

func (s *rosterReplay) code(c *coder) {
	number(c, &s.joined, &s.leaving, &s.windingUp, &s.left)
	number(c, &s.sponsor)
	for o := range entry.MaxOutposts {
		number(c, &s.start[o])
		number(c, &s.money[o])
		number(c, &s.unpaid[o])
	}
	order := func(a, b earlyCredit) int {
		return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.amount, b.amount), cmp.Compare(a.release, b.release))
	}
	table(c, s.early, order, func(e *earlyCredit, count *int) {
		number(c, &e.account)
		number(c, &e.amount)
		number(c, &e.release)
		number(c, count)
	})
}

func compareIDs(a, b entry.ID) int {
	return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Incarnation, b.Incarnation))
}

// A coder reads values if it has in, and otherwise writes them. So one function describes both directions.
type coder struct {
	in  *wire.Reader
	out []byte
	// ahead says that in has more streams than the network.
	ahead bool
}

func number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *coder, values ...*T) {
	for _, v := range values {
		if c.in != nil {
			*v = T(c.in.Int())
		} else {
			c.out = wire.Int(c.out, int64(*v))
		}
	}
}

func (c *coder) flags(values ...*bool) {
	var bits int
	for i, v := range values {
		if *v {
			bits |= 1 << i
		}
	}
	number(c, &bits)
	for i, v := range values {
		*v = bits>>i&1 != 0
	}
}

func (c *coder) text(s *string) {
	if c.in != nil {
		*s = string(c.in.Bytes())
	} else {
		c.out = wire.Bytes(c.out, *s)
	}
}

func (c *coder) id(id *entry.ID) {
	number(c, &id.Stream)
	number(c, &id.Number)
	number(c, &id.Incarnation)
}

func (c *coder) count(n int) int {
	if c.in != nil {
		return c.in.Count()
	}
	c.out = wire.Uint(c.out, n)
	return n
}

func list[T any](c *coder, items *[]T, each func(*T)) {
	if n := c.count(len(*items)); c.in != nil {
		*items = make([]T, n)
	}
	for i := 0; i < len(*items) && (c.in == nil || c.in.Err() == nil); i++ {
		each(&(*items)[i])
	}
}

func table[K comparable, V any](c *coder, m map[K]V, order func(a, b K) int, each func(*K, *V)) {
	keys := slices.SortedFunc(maps.Keys(m), order)
	list(c, &keys, func(k *K) {
		v := m[*k]
		if c.in != nil {
			v = *new(V)
		}
		each(k, &v)
		m[*k] = v
	})
}
