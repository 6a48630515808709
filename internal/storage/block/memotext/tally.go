package memotext

import (
	"cmp"
	"maps"
	"slices"
)

// Limits bound a Tally, and what a model takes from it. They are part of the format.
type Limits struct {
	Seen, Longest int // how many different texts are counted, and how long each may be
	Kept, Bytes   int // how many a model has, and their total length
}

// Tally counts the first different texts that it meets.
type Tally struct {
	Limits
	counts map[string]*int
}

// NewTally makes an empty Tally.
func NewTally(l Limits) Tally { return Tally{l, map[string]*int{}} }

// Add gives how often the text has been counted, which is 0 if there is no room for it.
func (t *Tally) Add(text []byte) int {
	if len(text) > t.Longest {
		return 0
	}
	count := t.counts[string(text)]
	if count == nil {
		if len(t.counts) == t.Seen {
			return 0
		}
		count = new(int)
		t.counts[string(text)] = count
	}
	*count++
	return *count
}

// Common lists the texts that were met more than once, most used first.
func (t *Tally) Common() (texts [][]byte) {
	maps.DeleteFunc(t.counts, func(_ string, count *int) bool { return *count < 2 })
	room := t.Bytes
	for _, text := range slices.SortedFunc(maps.Keys(t.counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(*t.counts[b], *t.counts[a]), cmp.Compare(a, b))
	}) {
		if room -= len(text); room < 0 || len(texts) == t.Kept {
			break
		}
		texts = append(texts, []byte(text))
	}
	return texts
}
