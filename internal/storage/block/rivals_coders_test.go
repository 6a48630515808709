package block

import (
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/wire"
)

const rivalColumns = 128

// symbolCoder is the entropy coder under a predictor. One code path serves both directions: when
// decoding, symbol ignores s and returns what was encoded.
type symbolCoder interface {
	begin(decoding bool, data []byte)
	// symbol codes s in a column. Only an adaptive coder can afford the finer context, detail.
	symbol(column int, detail, s byte) byte
	finish(dst []byte) []byte
	clone() symbolCoder
}

// columnCoder gives each column of each block its own tANS table, as version 1 does.
type columnCoder struct {
	decoding bool
	columns  [rivalColumns][]byte
	at       [rivalColumns]int
	encoder  columnEncoder
	decoder  columnDecoder
	w        bitWriter
	r        bitReader
}

func (c *columnCoder) clone() symbolCoder { return new(columnCoder) }

func (c *columnCoder) begin(decoding bool, data []byte) {
	c.decoding, c.at = decoding, [rivalColumns]int{}
	c.r.reset(data)
	for i := range c.columns {
		c.columns[i] = c.columns[i][:0]
		if decoding {
			n := int(c.r.takeSmall(maxMemoTotal))
			c.columns[i] = slices.Grow(c.columns[i], n)[:n]
			for part := range slices.Chunk(c.columns[i], Size) {
				c.decoder.decode(&c.r, part)
			}
		}
	}
}

func (c *columnCoder) symbol(column int, _, s byte) byte {
	if c.decoding {
		c.at[column]++
		return c.columns[column][c.at[column]-1]
	}
	c.columns[column] = append(c.columns[column], s)
	return s
}

func (c *columnCoder) finish(dst []byte) []byte {
	c.w.reset()
	for _, column := range c.columns {
		c.w.putSmall(uint64(len(column)))
		for part := range slices.Chunk(column, Size) {
			c.encoder.encode(&c.w, part)
		}
	}
	return c.w.appendTo(dst)
}

// rangeCoder is a binary arithmetic coder whose probabilities learn from every symbol.
type rangeCoder struct {
	decoding      bool
	low, high, at uint32
	data          []byte
	odds          [rivalColumns][32][]uint32 // a probability in the high 22 bits, and a count
}

var learningRates = func() (r [256]int64) {
	for n := range r {
		r[n] = 65536 * 2 / int64(2*n+3)
	}
	return r
}()

func (c *rangeCoder) clone() symbolCoder {
	other := &rangeCoder{odds: c.odds}
	for i := range other.odds {
		for j := range other.odds[i] {
			other.odds[i][j] = slices.Clone(other.odds[i][j])
		}
	}
	return other
}

func (c *rangeCoder) begin(decoding bool, data []byte) {
	c.decoding, c.low, c.high, c.data = decoding, 0, 1<<32-1, slices.Clip(data)
	if decoding {
		for range 4 {
			c.shiftIn()
		}
	}
}

func (c *rangeCoder) shiftIn() {
	if c.at <<= 8; len(c.data) > 0 {
		c.at, c.data = c.at|uint32(c.data[0]), c.data[1:]
	}
}

func (c *rangeCoder) bit(odds *uint32, bit uint32) uint32 {
	v := *odds ^ 1<<31 // so that zero means even odds
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(v>>16|1)>>16)
	if c.decoding {
		bit = uint32((uint64(c.at) - uint64(middle) - 1) >> 63)
	}
	if bit == 1 {
		c.high = middle
	} else {
		c.low = middle + 1
	}
	p, n := int64(v>>10), v&255
	p += (int64(bit)*(1<<22-1) - p) * learningRates[n] >> 16
	*odds = (uint32(p)<<10 | min(n+1, 255)) ^ 1<<31
	for (c.low^c.high)>>24 == 0 {
		if c.decoding {
			c.shiftIn()
		} else {
			c.data = append(c.data, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|255
	}
	return bit
}

// symbol codes the length of s+1 in unary and then its bits, so that small symbols take few steps.
func (c *rangeCoder) symbol(column int, detail, s byte) byte {
	slot := &c.odds[column][detail&31]
	if *slot == nil {
		*slot = make([]uint32, 512+9)
	}
	odds, v := *slot, uint32(s)+1
	length, n := bits.Len32(v)-1, 0
	for n < 8 && c.bit(&odds[n], uint32(n-length)>>31) == 1 {
		n++
	}
	got := uint32(1)
	for i := n - 1; i >= 0; i-- {
		got = got<<1 | c.bit(&odds[9+1<<n+got], v>>i&1)
	}
	return byte(got - 1)
}

func (c *rangeCoder) finish(dst []byte) []byte {
	return append(append(dst, c.data...), byte(c.high>>24))
}

// learner codes nothing, so that a predictor can be trained without the cost of coding.
type learner struct{}

func (learner) begin(bool, []byte)           {}
func (learner) symbol(_ int, _, s byte) byte { return s }
func (learner) finish(dst []byte) []byte     { return dst }
func (learner) clone() symbolCoder           { return learner{} }

// channel carries a block's symbols and raw bits, in either direction.
type channel struct {
	symbolCoder
	decoding bool
	w        bitWriter
	r        bitReader
}

func (c *channel) open(data []byte) {
	r := wire.Reader{Rest: data}
	if c.decoding = data != nil; c.decoding {
		c.r.reset(r.Bytes())
	}
	c.w.reset()
	c.begin(c.decoding, r.Rest)
}

func (c *channel) close() []byte { return c.finish(wire.Bytes(nil, c.w.appendTo(nil))) }

func (c *channel) raw(v uint64, n uint) uint64 {
	if c.decoding {
		return c.r.takeLong(n)
	}
	c.w.put(v, n)
	return v
}

// lowBits codes the rest of v, whose bucket is known.
func (c *channel) lowBits(bucket byte, v uint64) uint64 {
	s := spanOf(bucket)
	return s.first + c.raw(v&s.mask, s.bits)
}

func bucketOf(v uint64) byte {
	n := uint(bits.Len64(v|2) - 2)
	return byte(2*uint64(n) + v>>n)
}

func (c *channel) number(column int, detail byte, v uint64) uint64 {
	return c.lowBits(c.symbol(column, detail, bucketOf(v)), v)
}
