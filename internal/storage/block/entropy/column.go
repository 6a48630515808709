package entropy

import (
	"encoding/binary"
	"math/bits"
)

// A column is one byte symbol for each entry, coded with tabled asymmetric
// numeral systems (tANS) against the column's own histogram. It shares the
// block's bit stream and has no framing, which keeps short runs tight.

const (
	// MaxColumn is the most symbols in a column.
	MaxColumn = 4096
	// Alphabet is how many different symbols there are.
	Alphabet    = 256
	maxTableLog = 10
	maxWays     = 2
	maxLevel    = 64 // the square root of MaxColumn
)

// ColumnEncoder is scratch space.
type ColumnEncoder struct {
	histogram
	states [1 << maxTableLog]uint16 // grouped by symbol
	output [MaxColumn]struct{ value, bits uint16 }
}

// Encode writes from 1 to MaxColumn symbols, but not their count.
func (c *ColumnEncoder) Encode(w *Writer, column []byte) {
	c.measure(column)
	c.write(w)
	if len(c.symbols) == 1 {
		return
	}
	log := c.assignStates(len(column))
	size := uint32(1) << log

	// From a state in [size, 2*size), a symbol sheds bits until the state is in
	// [share, 2*share): (state+shed)>>16 of them. What is left picks the next state.
	var rules [Alphabet]struct{ shed, offset uint32 }
	var fill [Alphabet]uint32
	start := uint32(0)
	for _, s := range c.symbols {
		share := uint32(c.shares[s])
		most := uint32(log) + 1 - uint32(bits.Len32(share))
		rules[s].shed, rules[s].offset = most<<16-share<<most, start-share
		fill[s], start = start, start+share
	}
	for i, s := range c.spread[:size] {
		c.states[fill[s]] = uint16(size) + uint16(i)
		fill[s]++
	}

	// tANS is last in, first out, so code backwards and write forwards.
	ways, output := waysFor(len(column)), c.output[:len(column)]
	state, other := size, size
	for i := len(column) - 1; i >= 0; i-- {
		if ways == maxWays {
			state, other = other, state
		}
		rule := &rules[column[i]]
		n := (state + rule.shed) >> 16 & 15
		kept := state >> n
		output[i].value, output[i].bits = uint16(state-kept<<n), uint16(n)
		state = uint32(c.states[kept+rule.offset])
	}
	w.Put(uint64(state-size), log)
	if ways == maxWays {
		w.Put(uint64(other-size), log)
	}
	// No state follows the last symbol of each way.
	for output = output[:len(output)-ways]; len(output) >= 4; output = output[4:] {
		a, b, c, d := output[0], output[1], output[2], output[3]
		low, high := uint64(a.value)|uint64(b.value)<<(a.bits&15), uint64(c.value)|uint64(d.value)<<(c.bits&15)
		w.Put(low|high<<((a.bits+b.bits)&31), uint(a.bits+b.bits+c.bits+d.bits))
	}
	for _, o := range output {
		w.Put(uint64(o.value), uint(o.bits))
	}
}

// waysFor is how many states take turns in a column of n. Two let a CPU
// overlap their table look-ups, but the second costs about a byte.
func waysFor(n int) int {
	if n < 128 {
		return 1
	}
	return maxWays
}

// transition is what a decoder does in one state: it gives a symbol, and reads bits that it
// adds to the next state. It is packed into one word, because the compiler would load a
// struct's fields one by one.
type transition uint32

func (t transition) bits() uint   { return uint(t) & 63 }
func (t transition) symbol() byte { return byte(t >> 8) }

func (t transition) next(word uint64) uint64 { return uint64(t>>16) + word&lowBits[t&15] }

var lowBits = func() (masks [16]uint64) {
	for n := range masks {
		masks[n] = 1<<n - 1
	}
	return masks
}()

// transitions has all of a transition but its symbol, by the table's log and then by how far the
// symbol's count of states has got. That count runs from its share to twice its share.
var transitions = func() (all [maxTableLog + 1][2 << maxTableLog]transition) {
	for log := range all {
		for state := 1; state < 2<<log; state++ {
			n := log + 1 - bits.Len(uint(state))
			all[log][state] = transition(n | (state<<n-1<<log)<<16)
		}
	}
	return all
}()

// ColumnDecoder is scratch space.
type ColumnDecoder struct {
	histogram
	table [1 << maxTableLog]transition
}

// Decode fills column with what Encode wrote.
func (c *ColumnDecoder) Decode(r *Reader, column []byte) {
	if !c.read(r) {
		r.Failed = true
		return
	}
	if len(c.symbols) == 1 {
		column[0] = c.symbols[0]
		for n := 1; n < len(column); n *= 2 {
			copy(column[n:], column[:n])
		}
		return
	}
	log := c.assignStates(len(column))
	known := &transitions[log]
	for i, s := range c.spread[:1<<log] {
		state := c.shares[s]
		c.shares[s] = state + 1
		c.table[i] = known[state%(2<<maxTableLog)] | transition(s)<<8
	}

	ways := waysFor(len(column))
	var turns [maxWays]transition
	for way := range ways {
		turns[way] = c.table[r.Take(log)]
	}
	i := 0
	if ways == maxWays {
		i = (len(column) - ways) &^ (round - 1)
		c.decodeRounds(r, column[c.roundsQuickly(r, column[:i], &turns):i], &turns)
	}
	for ; i < len(column); i++ {
		t := &turns[i&(ways-1)%maxWays]
		if column[i] = t.symbol(); i < len(column)-ways {
			*t = c.table[t.next(r.Take(t.bits()))]
		}
	}
}

// round is how many symbols are decoded from one load of bits.
const round = 4

// decodeRounds is the loop above, unrolled for two ways and whole rounds.
func (c *ColumnDecoder) decodeRounds(r *Reader, column []byte, turns *[maxWays]transition) {
	table, even, odd := &c.table, turns[0], turns[1]
	for i := 0; i < len(column); i += round {
		word, out := r.peekShort(), (*[round]byte)(column[i:i+round])
		out[0], out[1] = even.symbol(), odd.symbol()
		used := even + odd
		even, odd = table[even.next(word)], table[odd.next(word>>even.bits())]
		word >>= used.bits()
		out[2], out[3] = even.symbol(), odd.symbol()
		r.at += (used + even + odd).bits()
		even, odd = table[even.next(word)], table[odd.next(word>>even.bits())]
	}
	turns[0], turns[1] = even, odd
}

// PlacesFrom lists where a column has symbols from least on. least is from 1 to 128. Such symbols
// are few as a rule, so it looks at 64 at a time.
func PlacesFrom(space *[MaxColumn]uint16, column []byte, least byte) []uint16 {
	const each, tops = 0x0101_0101_0101_0101, 0x8080_8080_8080_8080
	places, i, bias := space[:0], 0, uint64(128-least)*each
	for ; i+64 <= len(column); i += 64 {
		var found uint64
		for j, some := 0, (*[64]byte)(column[i:]); j < 64; j += 8 {
			eight := binary.LittleEndian.Uint64(some[j&56:])
			// The product gathers the top bit of each byte.
			found = found>>8 | (eight&^tops+bias|eight)&tops*0x0002_0408_1020_4081&(255<<56)
		}
		for ; found != 0; found &= found - 1 {
			places = append(places, uint16(i+bits.TrailingZeros64(found)))
		}
	}
	for ; i < len(column); i++ {
		if column[i] >= least {
			places = append(places, uint16(i))
		}
	}
	return places
}
