package money

import (
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// advisedSums is the part of the own accounts' rows that says what advices have told them, until the final history
// has passed those (R15). It takes 8 bytes for an account that has an advice, 4 more for later credits, and nothing for any other.
type advisedSums struct {
	// rows and upper are ranked by the stamps of their advices. upper has the total and the later credits.
	rows    *table.Paged[advisedRow]
	upper   upperDigits
	headers []*advice.Header
}

func newAdvisedSums() advisedSums {
	return advisedSums{rows: new(table.Paged[advisedRow]), upper: newUpperDigits()}
}

// freeze gives the sums as they are now, until they are passed to thaw.
func (s *advisedSums) freeze() advisedSums {
	return advisedSums{s.rows.Freeze(), s.upper.freeze(), slices.Clone(s.headers)}
}

func (s *advisedSums) thaw(frozen *advisedSums) {
	s.rows.Thaw(frozen.rows)
	s.upper.thaw(&frozen.upper)
}

type advisedRow struct {
	// lowest is the low 32 bits of the total.
	lowest uint32
	// header is a place in headers, above these flags.
	header uint32
}

const (
	isWithdrawn = 1 << iota
	// hasMore means in memory that the row has upper digits, and in a checkpoint that it has a high word or later credits.
	hasMore
	advisedFlagBits = iota
)

func (s *advisedSums) totals(n uint32, r advisedRow) (total, later entry.Total) {
	if r.header&hasMore != 0 {
		return s.upper.get(n, r.lowest)
	}
	return entry.Total{Lo: uint64(r.lowest)}, entry.Total{}
}

func (s *advisedSums) unpack(n uint32, r advisedRow) advised {
	total, later := s.totals(n, r)
	return advised{total: total, advice: s.headers[r.header>>advisedFlagBits], later: later, withdrawn: r.header&isWithdrawn != 0}
}

// hash is that of a row's advised credits. It is for passes over millions of rows, which unpacking would slow severalfold.
func (s *advisedSums) hash(id entry.Account, r advisedRow) uint64 {
	if r.header&hasMore != 0 {
		return s.unpack(id.Number(), r).hash(id)
	}
	return hashAdvised(id, hashTotal(id, entry.Total{Lo: uint64(r.lowest)}), s.headers[r.header>>advisedFlagBits].Through, r.header&isWithdrawn != 0)
}

// get gives the advised credits of an own account's number, which may be void.
func (s *advisedSums) get(n uint32) advised {
	if r, found := s.rows.Get(n); found {
		return s.unpack(n, r)
	}
	return advised{}
}

// withLater is that of what get gives. It reads no header, so it may run while one is added.
func (s *advisedSums) withLater(n uint32) entry.Total {
	r, _ := s.rows.Get(n)
	total, later := s.totals(n, r)
	return total.Plus(later)
}

// set changes them. header is the place of to's advice.
func (s *advisedSums) set(n uint32, to advised, header uint32, when table.When) {
	r := advisedRow{uint32(to.total.Lo), header<<advisedFlagBits | uint32(flagIf(to.withdrawn, isWithdrawn)|flagIf(needsUpper(to.total, to.later), hasMore))}
	var rank int64
	old, _ := s.rows.Get(n)
	if to.advice != nil {
		rank = int64(to.advice.Through)
		s.rows.Set(n, r, rank, when)
	} else {
		s.rows.Delete(n, when)
	}
	if (old.header|r.header)&hasMore != 0 {
		s.upper.set(n, to.total, to.later, rank, when)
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
	cl.upper.clear()
	cl.headers, cl.places, cl.free, cl.last, cl.oldest, cl.standing = nil, nil, nil, nil, 0, false
}
