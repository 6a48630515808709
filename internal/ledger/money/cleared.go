package money

import (
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// advisedSums is the part of the own accounts' rows that says what advices have told them, until the final history
// has passed those (R15). It takes 12 bytes for an account that has an advice, and nothing for any other.
type advisedSums struct {
	// rows are ranked by the stamps of their advices.
	rows    *table.Paged[advisedRow]
	extras  *table.Paged[advisedExtra]
	headers []*advice.Header
}

func newAdvisedSums() advisedSums {
	return advisedSums{rows: new(table.Paged[advisedRow]), extras: new(table.Paged[advisedExtra])}
}

// freeze gives the sums as they are now, until they are passed to thaw.
func (s *advisedSums) freeze() advisedSums {
	return advisedSums{s.rows.Freeze(), s.extras.Freeze(), slices.Clone(s.headers)}
}

func (s *advisedSums) thaw(frozen *advisedSums) {
	s.rows.Thaw(frozen.rows)
	s.extras.Thaw(frozen.extras)
}

type advisedRow struct {
	// total has the low 64 bits in halves, since whole words would pad the row.
	total [2]uint32
	// header is a place in headers, above these flags.
	header uint32
}

const (
	isWithdrawn = 1 << iota
	hasExtra
	advisedFlagBits = iota
)

// advisedExtra is what few advised accounts need.
type advisedExtra struct {
	high  uint64
	later entry.Total
}

func (s *advisedSums) unpack(n uint32, r advisedRow) advised {
	c := advised{
		total:  entry.Total{Lo: uint64(r.total[1])<<32 | uint64(r.total[0])},
		advice: s.headers[r.header>>advisedFlagBits], withdrawn: r.header&isWithdrawn != 0,
	}
	if r.header&hasExtra != 0 {
		extra, _ := s.extras.Get(n)
		c.total.Hi, c.later = extra.high, extra.later
	}
	return c
}

// get gives the advised credits of an own account's number, which may be void.
func (s *advisedSums) get(n uint32) advised {
	if r, found := s.rows.Get(n); found {
		return s.unpack(n, r)
	}
	return advised{}
}

// set changes them. header is the place of to's advice.
func (s *advisedSums) set(n uint32, to advised, header uint32, when table.When) {
	r := advisedRow{[2]uint32{uint32(to.total.Lo), uint32(to.total.Lo >> 32)}, header << advisedFlagBits}
	if to.withdrawn {
		r.header |= isWithdrawn
	}
	if extra := (advisedExtra{to.total.Hi, to.later}); extra != (advisedExtra{}) {
		r.header |= hasExtra
		s.extras.Set(n, extra, int64(to.advice.Through), when)
	} else {
		s.extras.Delete(n, when)
	}
	if to.advice != nil {
		s.rows.Set(n, r, int64(to.advice.Through), when)
	} else {
		s.rows.Delete(n, when)
	}
}

// all goes through the numbers that have an advice. The caller may set those that it has been given.
func (s *advisedSums) all(yield func(uint32, advised) bool) {
	for n, r := range s.rows.All() {
		if !yield(n, s.unpack(n, r)) {
			return
		}
	}
}

// cleared is the advices that are in force.
type cleared struct {
	advisedSums
	// places finds the headers. Every chunk brings its own, and may be news to only one account, so equal ones are kept once.
	places map[entry.Stamp][]uint32
	// free has the places that are empty. last is the header that was looked for last, which has the place lastPlace.
	free      []uint32
	last      *advice.Header
	lastPlace uint32
	// coverage speaks for the accounts that advices have left out too.
	coverage advice.Coverage
	// These two only save searching. No advice ends before oldest, which is 0 if there is none. No advice is left to withdraw unless standing is set.
	oldest   entry.Stamp
	standing bool
}

// admit must come before any account is given an advice. It gives the place of its header.
func (cl *cleared) admit(h *advice.Header, withdrawn bool) uint32 {
	if h == nil {
		return 0
	}
	if cl.standing = cl.standing || !withdrawn; cl.oldest == 0 || h.Through < cl.oldest {
		cl.oldest = h.Through
	}
	if h != cl.last {
		cl.last, cl.lastPlace = h, cl.placeOf(h)
	}
	return cl.lastPlace
}

func (cl *cleared) placeOf(h *advice.Header) uint32 {
	for _, place := range cl.places[h.Through] {
		if cl.headers[place].Equal(h) {
			return place
		}
	}
	if len(cl.free) == 0 {
		cl.free, cl.headers = append(cl.free, uint32(len(cl.headers))), append(cl.headers, nil)
	}
	if cl.places == nil {
		cl.places = map[entry.Stamp][]uint32{}
	}
	place := cl.free[len(cl.free)-1]
	cl.headers[place], cl.places[h.Through], cl.free = h, append(cl.places[h.Through], place), cl.free[:len(cl.free)-1]
	return place
}

// trim follows the end of every advice before oldest.
func (cl *cleared) trim(oldest entry.Stamp) {
	cl.oldest, cl.last = oldest, nil
	maps.DeleteFunc(cl.places, func(through entry.Stamp, places []uint32) bool {
		for i := 0; i < len(places) && through < oldest; i++ {
			cl.headers[places[i]], cl.free = nil, append(cl.free, places[i])
		}
		return through < oldest
	})
}

// reset leaves only the coverage.
func (cl *cleared) reset() {
	cl.rows.Clear()
	cl.extras.Clear()
	cl.headers, cl.places, cl.free, cl.last, cl.oldest, cl.standing = nil, nil, nil, nil, 0, false
}
