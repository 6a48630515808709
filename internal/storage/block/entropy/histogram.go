package entropy

import (
	"bytes"
	"math/bits"
)

// histogram describes a column. A symbol's level is the rounded square root of
// its count: that is about as precise as sampling noise, and cheap to send.
type histogram struct {
	symbols []byte // those that occur, rising
	// coarse makes tables a quarter of the size. A channel has so many columns that building theirs took as long as decoding.
	coarse bool
	levels [Alphabet]uint16
	shares [Alphabet]uint16 // of the table's states
	spread [1 << maxTableLog]byte
}

func (h *histogram) measure(column []byte) {
	h.symbols = h.symbols[:0]
	if bytes.Equal(column[1:], column[:len(column)-1]) {
		h.symbols = append(h.symbols, column[0])
		return
	}
	// Two tallies, so that a run of one symbol doesn't wait on one counter.
	var counts [2][Alphabet]uint16
	for i, s := range column {
		counts[i&1][s]++
	}
	for s := range Alphabet {
		if count := counts[0][s] + counts[1][s]; count > 0 {
			level := uint16(1)
			for level*(level+1) < count {
				level++
			}
			h.symbols, h.levels[s] = append(h.symbols, byte(s)), level
		}
	}
}

// write sends the symbols as runs of neighbours, then the changes in level.
func (h *histogram) write(w *Writer) {
	next := 0
	for rest := h.symbols; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run] == rest[run-1]+1 {
			run++
		}
		w.PutSmall(uint64(int(rest[0]) - next))
		w.PutSmall(uint64(run - 1))
		next, rest = int(rest[0])+run+1, rest[run:]
		w.PutBool(len(rest) > 0)
	}
	if len(h.symbols) == 1 {
		return
	}
	last := int64(1)
	for _, s := range h.symbols {
		w.PutSmall(Zigzag(int64(h.levels[s]) - last))
		last = int64(h.levels[s])
	}
}

func (h *histogram) read(r *Reader) (ok bool) {
	h.symbols = h.symbols[:0]
	for next, more := uint64(0), true; more; more = r.TakeBool() {
		first := next + r.TakeSmall(Alphabet)
		last := first + r.TakeSmall(Alphabet)
		if last >= Alphabet {
			return false
		}
		for s := first; s <= last; s++ {
			h.symbols = append(h.symbols, byte(s))
		}
		next = last + 2
	}
	if len(h.symbols) == 1 {
		return true
	}
	level := int64(1)
	for _, s := range h.symbols {
		if level += Unzigzag(r.TakeSmall(2 * maxLevel)); level < 1 || level > maxLevel {
			return false
		}
		h.levels[s] = uint16(level)
	}
	return true
}

// assignStates shares a table's states among the symbols, for a column of n entries, and
// returns the binary logarithm of the table's size.
func (h *histogram) assignStates(n int) uint {
	if h.coarse {
		n /= 4
	}
	log := uint(min(max(bits.Len(uint(n)), bits.Len(uint(len(h.symbols)))+1, 5), maxTableLog))
	weight := func(s byte) int { return int(h.levels[s]) * int(h.levels[s]) }
	total := 0
	for _, s := range h.symbols {
		total += weight(s)
	}
	// Symbols too rare for a state get one anyway, and the others share the rest.
	states, shared := 1<<log, total
	for _, s := range h.symbols {
		if weight(s)<<log < total {
			states, shared = states-1, shared-weight(s)
		}
	}
	left, largest := 1<<log, h.symbols[0]
	for _, s := range h.symbols {
		h.shares[s] = uint16(max(1, (weight(s)*states+shared/2)/shared))
		left -= int(h.shares[s])
		if h.shares[s] > h.shares[largest] {
			largest = s
		}
	}
	h.shares[largest] += uint16(max(left, 0))
	for ; left < 0; left++ {
		for _, s := range h.symbols {
			if h.shares[s] > h.shares[largest] {
				largest = s
			}
		}
		h.shares[largest]--
	}

	// An odd stride near the golden section visits every state and scatters each symbol evenly.
	at, stride, mask := uint(0), uint(40503)>>(16-log)|1, uint(1)<<log-1
	for _, s := range h.symbols {
		for range h.shares[s] {
			h.spread[at&mask%uint(len(h.spread))] = s
			at += stride
		}
	}
	return log
}
