package streamstore

import (
	"math"
	"math/bits"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// KeepLevel has later Offers spend their budget on the entries with the lowest stamps. The history's merge wants those
// next, and so finds them still decoded (journal/overlap.md). They also take in fewer openings at a time. Earlier formats take in other entries, so all replicas
// must make this call at the same point (R13). No Offer may be running, and no checkpoint keeps the setting.
func (s *Store) KeepLevel() { s.level = true }

// Waiting counts the parked entries that lie behind no gap, and so wait only for an Offer's budget. It stops counting at most.
func (v *View) Waiting(most int) (entries int) {
	for _, st := range v.streams {
		n := st.count
		for r := range st.ahead() {
			if r.First > n+1 || entries+int(n-st.count) >= most {
				break
			}
			n = max(n, r.Last)
		}
		entries += int(n - st.count)
	}
	return min(entries, most)
}

// shareBudget lowers each stream's limit to its part of the budget, which is at least least.
func (s *Store) shareBudget(work []*streamOffer, available float64, budget, least int) error {
	share := float64(budget) / available
	if !(share < 1) {
		return nil
	}
	part := func(i int) entry.Number { return entry.Number(math.Ceil(float64(work[i].limit-work[i].start) * share)) }
	if s.level {
		slopes := make([]slope, len(work))
		for i, o := range work {
			var err error
			if slopes[i], err = o.slope(entry.Number(budget)); err != nil {
				return err
			}
		}
		level, left := levelFor(slopes, entry.Number(budget)), entry.Number(budget)
		part = func(i int) entry.Number {
			n := min(slopes[i].upTo(level), left) // many entries may claim one stamp
			left -= n
			return n
		}
	}
	for i, o := range work {
		o.limit = min(o.limit, o.start+max(entry.Number(least), part(i)))
	}
	return nil
}

// slope stands for a stream's next entries, as if their stamps were evenly spaced. It uses only integers, since it decides replicated state.
type slope struct {
	after, last entry.Stamp
	count       entry.Number
}

// upTo is how many of the entries are stamped at or below level.
func (sl slope) upTo(level entry.Stamp) entry.Number {
	switch {
	case level >= sl.last:
		return sl.count
	case level <= sl.after:
		return 0
	}
	hi, lo := bits.Mul64(uint64(level-sl.after), uint64(sl.count))
	n, _ := bits.Div64(hi, lo, uint64(sl.last-sl.after))
	return entry.Number(n)
}

// levelFor is the lowest stamp up to which the streams have so many entries in all.
func levelFor(slopes []slope, budget entry.Number) entry.Stamp {
	var low, high entry.Stamp = 0, math.MaxInt64
	for low < high {
		middle, sum := low+(high-low)/2, entry.Number(0)
		for _, sl := range slopes {
			sum += sl.upTo(middle)
		}
		if sum >= budget {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// slope looks ahead by up to a whole budget. The stamp that it finds there is not verified. A piece that
// has none to give counts as having the stream's last.
func (o *streamOffer) slope(budget entry.Number) (slope, error) {
	n := min(o.limit, o.start+budget)
	sl := slope{after: o.last, last: o.last, count: n - o.start}
	if sl.count == 0 {
		return sl, nil
	}
	s := getScratch()
	defer s.release()
	p, err := o.pieceWith(n, &s.bytes)
	if last, ok := block.LastStamp(p.Data); ok {
		sl.last = max(sl.after, last)
	}
	return sl, err
}

// pieceWith gives a parked or incoming piece that has entry n, which is reachable.
func (o *streamOffer) pieceWith(n entry.Number, buf *[]byte) (block.Piece, error) {
	for _, list := range o.parked {
		if i, j := overlapping(list, entry.Range{First: n, Last: n}); i < j {
			return o.parkedPiece(list[i], buf)
		}
	}
	for i := sort.Search(len(o.incoming), func(i int) bool { return o.incoming[i].First > n }) - 1; i >= 0; i-- {
		if p := o.incoming[i]; wellFormed(p) && p.Last() >= n {
			return p, nil
		}
	}
	return block.Piece{}, nil
}
