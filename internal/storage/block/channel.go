package block

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/wire"
)

// channel carries symbols and numbers, each in a context. The symbols of a context form a column,
// which is entropy coded by itself.
//
// It works in both directions, so that one piece of code can be both encoder and decoder, and the
// two can't drift apart. A method such as symbol takes the value to encode and returns it. When
// decoding, it ignores its argument and returns the value that it read.
type channel struct {
	decoding bool
	columns  []contextColumn

	extra, out bitWriter
	coded      []byte
	encoder    columnEncoder

	bitReader // its failed serves both directions
	decoder   columnDecoder
}

// context is the index of a column.
type context = int

type contextColumn struct {
	symbols []byte
	read    int
	counts  *[alphabet]uint32 // of the symbols so far, when encoding
}

// maxSymbols bounds a channel's symbols, and so what decoding allocates.
const maxSymbols = maxMemoTotal

func (c *channel) start(contexts int, decoding bool) {
	if c.columns == nil {
		c.columns = make([]contextColumn, contexts)
	}
	c.decoding, c.failed = decoding, false
	c.extra.reset()
}

// startEncoding empties the channel.
func (c *channel) startEncoding(contexts int) {
	c.start(contexts, false)
	for i := range c.columns {
		col := &c.columns[i]
		if col.symbols = col.symbols[:0]; col.counts == nil {
			col.counts = new([alphabet]uint32)
		}
		clear(col.counts[:])
	}
}

// appendTo appends all that was encoded, behind its length.
func (c *channel) appendTo(dst []byte) []byte {
	c.out.reset()
	for i := range c.columns {
		symbols := c.columns[i].symbols
		if c.out.putBool(len(symbols) > 0); len(symbols) > 0 {
			c.out.put(uint64(bucketWidth(len(symbols))), lengthBits)
			c.out.put(uint64(len(symbols))-1<<bucketWidth(len(symbols)), bucketWidth(len(symbols)))
		}
		for part := range slices.Chunk(symbols, Size) {
			c.encoder.encode(&c.out, part)
		}
	}
	c.out.putAll(&c.extra)
	c.coded = c.out.appendTo(c.coded[:0])
	return wire.Bytes(dst, c.coded)
}

// A column's length is sent as the place of its highest bit, and the bits below that.
const lengthBits = 5

func bucketWidth(n int) uint { return uint(log2(uint64(n)) >> 8) }

// startDecoding reads the columns of what appendTo wrote.
func (c *channel) startDecoding(contexts int, data []byte) {
	c.start(contexts, true)
	c.reset(data)
	room := maxSymbols
	for i := range c.columns {
		col, n := &c.columns[i], 0
		if c.takeBool() {
			width := uint(c.take(lengthBits))
			n = 1<<width + int(c.take(width))
		}
		if room -= n; room < 0 || c.failed {
			c.failed, n = true, 0
		}
		col.symbols, col.read = slices.Grow(col.symbols[:0], n)[:n], 0
		for part := range slices.Chunk(col.symbols, Size) {
			c.decoder.decode(&c.bitReader, part)
		}
	}
}

// finished reports whether decoding was valid, and used up all of the channel.
func (c *channel) finished() bool {
	return c.done() && !slices.ContainsFunc(c.columns, func(col contextColumn) bool { return col.read != len(col.symbols) })
}

// symbol gives zeros once a column is used up, and finished then fails.
func (c *channel) symbol(in context, s byte) byte {
	col := &c.columns[in]
	if !c.decoding {
		col.symbols = append(col.symbols, s)
		col.counts[s]++
		return s
	}
	if col.read++; col.read <= len(col.symbols) {
		return col.symbols[col.read-1]
	}
	return 0
}

// number codes v's bucket as a symbol, and its low bits as they are.
func (c *channel) number(in context, v uint64) uint64 {
	bucket, _ := bucketOf(v)
	return c.lowBits(c.symbol(in, bucket), v)
}

// lowBits codes the rest of a number whose bucket is known.
func (c *channel) lowBits(bucket byte, v uint64) uint64 {
	if !c.decoding {
		c.extra.putNumber(v)
		return v
	}
	if s := spanOf(bucket); s.bits <= shortBits {
		return s.first + c.take(s.bits)
	}
	return c.takeNumber(bucket)
}

// below codes one of limit values that are equally likely.
func (c *channel) below(v, limit uint64) uint64 {
	if c.decoding {
		return c.takeBelow(limit)
	}
	c.extra.putBelow(v, limit)
	return v
}

// index checks that a number is below limit, and gives 0 if it is not.
func (c *channel) index(v uint64, limit int) int {
	if v >= uint64(limit) {
		c.failed = true
		return 0
	}
	return int(v)
}

// A price estimates what something would cost to encode, in 256ths of a bit. It goes by the
// symbols so far, so an encoder comes to prefer the ways that suit a block.
type price = int64

const (
	bit     price = 256
	tooDear price = math.MaxInt32
)

func (c *channel) priceOfSymbol(in context, s byte) price {
	col := &c.columns[in]
	return log2(uint64(2*len(col.symbols)+16)) - log2(uint64(2*col.counts[s]+1))
}

func (c *channel) priceOfNumber(in context, v uint64) price {
	bucket, low := bucketOf(v)
	return c.priceOfSymbol(in, bucket) + price(low)*bit
}

// choice is the cheapest way found so far to code a field.
type choice struct {
	in     context // of the way
	way    byte
	number uint64 // what else the way needs
	price  price
}

// offer takes a way if it is cheaper. rest is the price of all that follows its symbol.
func (c *channel) offer(best *choice, way byte, number uint64, rest price) {
	if p := rest + c.priceOfSymbol(best.in, way); p < best.price {
		best.way, best.number, best.price = way, number, p
	}
}

// offerNumber offers a way that is followed by one number.
func (c *channel) offerNumber(best *choice, way byte, in context, number uint64) {
	c.offer(best, way, number, c.priceOfNumber(in, number))
}
