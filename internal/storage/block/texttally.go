package block

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// textLimits bound a textTally, and what a model takes from it. They are part of the format.
type textLimits struct {
	seen, longest int // how many different texts are counted, and how long each may be
	kept, bytes   int // how many a model has, and their total length
}

var (
	templateLimits = [...]textLimits{
		Format1: {seen: 4096, longest: entry.MaxMemoBytes, kept: 96, bytes: 96 * entry.MaxMemoBytes},
		Format2: {seen: 16384, longest: 255, kept: 4096, bytes: 128 << 10},
	}
	wordLimits = textLimits{seen: 32768, longest: 32, kept: 8192, bytes: 128 << 10}
)

// textTally counts the first different texts that it meets.
type textTally struct {
	textLimits
	counts map[string]*int
}

func newTextTally(l textLimits) textTally { return textTally{l, map[string]*int{}} }

// add gives how often the text has been counted, which is 0 if there is no room for it.
func (t *textTally) add(text []byte) int {
	if len(text) > t.longest {
		return 0
	}
	count := t.counts[string(text)]
	if count == nil {
		if len(t.counts) == t.seen {
			return 0
		}
		count = new(int)
		t.counts[string(text)] = count
	}
	*count++
	return *count
}

// common lists the texts that were met more than once, most used first.
func (t *textTally) common() (texts [][]byte) {
	maps.DeleteFunc(t.counts, func(_ string, count *int) bool { return *count < 2 })
	room := t.bytes
	for _, text := range slices.SortedFunc(maps.Keys(t.counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(*t.counts[b], *t.counts[a]), cmp.Compare(a, b))
	}) {
		if room -= len(text); room < 0 || len(texts) == t.kept {
			break
		}
		texts = append(texts, []byte(text))
	}
	return texts
}
