package link

import (
	"math/bits"
	"sort"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
)

// timeline tells how long entries have been held. Whatever it finds at its start counts as old.
type timeline struct {
	moments []moment
	ripe    []entry.Number // by stream
}

type moment struct {
	at     time.Duration
	newest []entry.Number // by stream
}

// note adds what is held now, and forgets the moments from before some time.
func (t *timeline) note(held []spans.Set, now, since time.Duration) {
	m := moment{now, make([]entry.Number, len(held))}
	for stream, set := range held {
		if len(set) > 0 {
			m.newest[stream] = set[len(set)-1].Last
		}
	}
	if t.ripe == nil {
		t.ripe = make([]entry.Number, len(held))
	}
	t.moments = append(t.moments[t.before(since):], m)
}

func (t *timeline) before(when time.Duration) int {
	return max(sort.Search(len(t.moments), func(i int) bool { return t.moments[i].at > when })-1, 0)
}

// newestAt is the last entry of a stream that was held at some time.
func (t *timeline) newestAt(stream entry.Outpost, when time.Duration) entry.Number {
	return t.moments[t.before(when)].newest[stream]
}

// batch is the end of a stream's last batch. A new one is made once an entry that was held at the first time is in none. It ends at
// the roundest number that was held at the second, so that it fills few cells, and whole blocks where it can.
func (t *timeline) batch(stream entry.Outpost, must, may time.Duration) entry.Number {
	if least := t.newestAt(stream, must); least > t.ripe[stream] {
		most := max(t.newestAt(stream, may), least)
		t.ripe[stream] = most &^ (1<<(bits.Len64(uint64(most^(least-1)))-1) - 1)
	}
	return t.ripe[stream]
}
