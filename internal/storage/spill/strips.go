package spill

import (
	"math/bits"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
)

// Payments and a step's credits ask for rows all over a table, one or two to a page. To load those pages would
// push out others and leave them all as garbage. So such a row is read by itself (journal/catch-up-small-steps.md).

// strips lets a page in the file be read an eighth at a time. A strip is the rows of one word of the page's bits.
type strips struct {
	held [heldWords]uint64
	sums [heldWords]uint32
	// missedAt is the store's misses at this page's last one, and streak counts this page's misses that came close together.
	missedAt, streak uint32
}

const (
	// leastStriped is the words from which a page has strips. They take a fifth of a byte for each row of a full page.
	leastStriped = 256
	// A page is loaded at its loadAfter-th miss in a row, if no more than closeMisses of other pages lie between each two.
	// That allows for a few threads that each go through the 24 or so pages of one shard of accounts.
	loadAfter, closeMisses = 4, 128
)

// stripsOf describes a page's words, or gives nil if they are few.
func stripsOf(words []uint64) *strips {
	if len(words) < leastStriped {
		return nil
	}
	st, rows := &strips{held: [heldWords]uint64(words)}, 0
	for _, word := range st.held {
		rows += bits.OnesCount64(word)
	}
	rest, size := words[heldWords:], (len(words)-heldWords)/rows
	for i, word := range st.held {
		if n := size * bits.OnesCount64(word); n > 0 {
			st.sums[i], rest = disk.Sum(bytesOf(rest[:n])), rest[n:]
		}
	}
	return st
}

// worthLoading is asked each time that a row is wanted from a page that has strips and is not in memory.
func (s *Store) worthLoading(st *strips) bool {
	if s.misses++; s.misses-st.missedAt > closeMisses {
		st.streak = 0
	}
	st.missedAt, st.streak = s.misses, st.streak+1
	return st.streak >= loadAfter
}

// readRow reads one row of a page that has strips. If that fails it finds none, as in Store.read.
func readRow[T Row](s *Store, p *page, id entry.Account) (row T, found bool) {
	held, strip := p.strips.held[:], id%pageSize/64
	at, found := place[T](held, id)
	if !found {
		return row, false
	}
	first, _ := place[T](held, id&^63)
	length := wordsOf[T]() * bits.OnesCount64(held[strip])
	if cap(s.strip) < length {
		s.strip = make([]uint64, length)
	}
	words := s.strip[:length]
	if !s.readInto(words, p.offset+int64(first)*wordBytes, p.strips.sums[strip]) {
		return row, false
	}
	return *rowAt[T](words, at-first), true
}
