package calendar

import (
	"iter"
	"math"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
)

// The ends of every list.
var (
	Start = Place{math.MinInt64, math.MinInt64}
	End   = Place{math.MaxInt64, math.MaxInt64}
)

// View is the calendar at one moment. It is safe for concurrent use, and later changes leave it alone.
type View struct {
	runs []*run
	// fresh has the records that are in no run yet, as they came. It is only appended to.
	fresh []Record
	// decoded, if set, counts the bytes that Scan goes through.
	decoded *int
}

// Counting gives a View for one goroutine, whose scans add the bytes that they go through to a count.
func (v View) Counting(decoded *int) View {
	v.decoded = decoded
	return v
}

// Query asks for the records of a list after one place, and up to another.
type Query struct {
	List        List
	After, UpTo Place
	// StampedAfter leaves out the records with that stamp or a lower one, and spares reading most of them.
	StampedAfter entry.Stamp
	// Skip, if set, is shown the pages whose first Due after DueAfter is known. The records of those that it chooses are left out.
	Skip     func(Outline) bool
	DueAfter Place
}

func (q *Query) has(r *Record) bool {
	return r.List == q.List && r.after(q.After) && !r.after(q.UpTo) && r.Stamp > q.StampedAfter
}

// pagesOf gives the pages whose places overlap the query's.
func (q *Query) pagesOf(r *run) []page {
	pages := r.pages[sort.Search(len(r.pages), func(i int) bool {
		p := &r.pages[i]
		return p.list > q.List || p.list == q.List && p.last.after(q.After)
	}):]
	return pages[:sort.Search(len(pages), func(i int) bool { return pages[i].list > q.List || pages[i].first.after(q.UpTo) })]
}

// Scan gives the records that q asks for, in order. Each is valid until the next. It ends at an error.
func (v View) Scan(q Query) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		var fresh []Record
		for i := range v.fresh {
			if q.has(&v.fresh[i]) {
				fresh = append(fresh, v.fresh[i])
			}
		}
		m := merge{query: &q, decoded: len(v.fresh)} // passing a fresh record over costs about as much as decoding a byte
		if v.decoded != nil {
			defer func() { *v.decoded += m.decoded }()
		}
		for _, r := range append(slices.Clip(v.runs), sortedRun(fresh)) {
			m.include(r, q.pagesOf(r))
		}
		for {
			r, err := m.next()
			if err != nil {
				yield(nil, err)
			}
			if r == nil || q.has(r) && !yield(r, nil) {
				return
			}
		}
	}
}

// merge gives the records of some runs' pages in order, and each only once.
type merge struct {
	cursors []cursor
	query   *Query // or nil for every record
	last    Record
	buf     []byte
	decoded int
}

type cursor struct {
	run         *run
	pages       []page
	left, space []Record
}

func (m *merge) include(r *run, pages []page) {
	if len(pages) > 0 {
		m.cursors = append(m.cursors, cursor{run: r, pages: pages})
	}
}

// next gives nil at the end, and with an error.
func (m *merge) next() (_ *Record, err error) {
	for {
		var least *cursor
		for i := range m.cursors {
			c := &m.cursors[i]
			for ; len(c.left) == 0 && len(c.pages) > 0; c.pages = c.pages[1:] {
				if m.query.skips(&c.pages[0]) {
					continue
				}
				if c.space, err = c.run.read(&c.pages[0], m.query, c.space[:0], &m.buf); err != nil {
					return nil, err
				}
				c.left, m.decoded = c.space, m.decoded+len(c.pages[0].data)+int(c.pages[0].span.Size)
			}
			if len(c.left) > 0 && (least == nil || compare(c.left[0], least.left[0]) < 0) {
				least = c
			}
		}
		if least == nil {
			return nil, nil
		}
		r := least.left[0]
		if least.left = least.left[1:]; r != m.last {
			m.last = r
			return &m.last, nil
		}
	}
}

// copyTo gives b up to limit more records, and reports whether that was all.
func (m *merge) copyTo(b *builder, limit int) (done bool, err error) {
	for ; limit > 0 && err == nil; limit-- {
		var r *Record
		if r, err = m.next(); r == nil {
			return err == nil, err
		}
		err = b.add(r)
	}
	return false, err
}
