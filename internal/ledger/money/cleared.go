package money

import (
	"maps"
	"reflect"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/spill"
)

// cleared is what advices have said of the outpost's own accounts, until the final history has passed them (R15).
type cleared struct {
	rows    spill.Table[advisedRow]
	headers headers
	sum     uint64 // of the rows' hashes
	// coverage speaks for the accounts that advices have left out too.
	coverage advice.Coverage
	// These two only save searching. No advice ends before oldest, which is 0 if there is none. No advice is left to withdraw unless standing is set.
	oldest   entry.Stamp
	standing bool
}

// advisedRow is an advised in the form that can go to disk.
type advisedRow struct {
	total, later entry.Total
	// These three name its header.
	through entry.Stamp
	serial  uint32
	variant uint16

	withdrawn bool
}

// Rank implements spill.Row. It puts first the advices that the final history will pass first.
func (r advisedRow) Rank() int64 { return int64(r.through) }

// headers has the rows' headers. Every chunk brings its own, and may be news to only one account, so equal ones are kept once.
// But until the step ends a row has the very header that it was given, since AddLater tells chunks apart by that.
type headers struct {
	byStamp map[entry.Stamp][]*advice.Header
	// recent has those of this step, whose serials begin at first. named has a row that names each.
	recent []*advice.Header
	first  uint32
	named  map[*advice.Header]advisedRow
}

func (hs *headers) pack(c advised) advisedRow {
	h := c.advice
	r, found := hs.named[h]
	if !found {
		if hs.byStamp == nil {
			hs.byStamp = map[entry.Stamp][]*advice.Header{}
		}
		if hs.named == nil {
			hs.named = map[*advice.Header]advisedRow{}
		}
		variants := hs.byStamp[h.Through]
		variant := slices.IndexFunc(variants, func(kept *advice.Header) bool { return reflect.DeepEqual(kept, h) })
		if variant < 0 {
			variant, hs.byStamp[h.Through] = len(variants), append(variants, h)
		}
		r = advisedRow{through: h.Through, serial: hs.first + uint32(len(hs.recent)), variant: uint16(variant)}
		hs.named[h], hs.recent = r, append(hs.recent, h)
	}
	r.total, r.later, r.withdrawn = c.total, c.later, c.withdrawn
	return r
}

func (hs *headers) unpack(r advisedRow) advised {
	c := advised{total: r.total, later: r.later, withdrawn: r.withdrawn}
	if i := r.serial - hs.first; i < uint32(len(hs.recent)) && hs.recent[i].Through == r.through { // serials may wrap around
		c.advice = hs.recent[i]
	} else {
		c.advice = hs.byStamp[r.through][r.variant]
	}
	return c
}

// MergeHeaders has all accounts with equal advices share one. It must not come between StandingAdvice or Clear, and the AddLater that follows.
func (as *Accounts) MergeHeaders() {
	hs := &as.cleared.headers
	hs.first, hs.recent, hs.named = hs.first+uint32(len(hs.recent)), nil, nil
}

// SpillTo has the advised credits of new Accounts kept in a store.
func (as *Accounts) SpillTo(s *spill.Store) { as.cleared.rows.Store = s }

// AdvisedErr is the first failure to read an account's advised credits. A reader must check it after it has read them.
func (as *Accounts) AdvisedErr() error { return as.cleared.rows.Store.Err() }

// get gives an account's advised credits, which may be void.
func (cl *cleared) get(id entry.Account) advised {
	if r, found := cl.rows.Get(id); found {
		return cl.headers.unpack(r)
	}
	return advised{}
}

// all goes through the accounts that have an advice. The caller may set those that it has been given.
func (cl *cleared) all(yield func(entry.Account, advised) bool) {
	for id, r := range cl.rows.All() {
		if !yield(id, cl.headers.unpack(r)) {
			return
		}
	}
}

// replace changes an account's advised credits, which the caller has just read.
func (cl *cleared) replace(id entry.Account, old, to advised) {
	if cl.sum += to.hash(id) - old.hash(id); to.advice == nil {
		cl.rows.Delete(id)
		return
	}
	cl.rows.Set(id, cl.headers.pack(to))
	if cl.standing = cl.standing || !to.withdrawn; cl.oldest == 0 || to.advice.Through < cl.oldest {
		cl.oldest = to.advice.Through
	}
}

// totalWithLater is an account's advised credits with the arrived ones beyond them, or zero if it has no advice.
func (cl *cleared) totalWithLater(id entry.Account) entry.Total {
	r, _ := cl.rows.Get(id)
	return r.total.Plus(r.later)
}

// trim follows the removal of the oldest advices.
func (cl *cleared) trim() {
	if cl.rows.Len() == 0 {
		cl.reset()
		return
	}
	cl.oldest, cl.headers.named = entry.Stamp(cl.rows.Lowest()), nil
	maps.DeleteFunc(cl.headers.byStamp, func(through entry.Stamp, _ []*advice.Header) bool { return through < cl.oldest })
}

// reset leaves only the coverage.
func (cl *cleared) reset() {
	cl.rows.Clear()
	cl.headers, cl.sum, cl.oldest, cl.standing = headers{}, 0, 0, false
}
