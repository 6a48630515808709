package entropy

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/wire"
)

// Channel carries symbols and numbers, each in a context. The symbols of a context form a column,
// which is entropy coded by itself.
//
// It works in both directions, so that one piece of code can be both encoder and decoder, and the
// two can't drift apart. A method such as Symbol takes the value to encode and returns it. When
// decoding, it ignores its argument and returns the value that it read.
type Channel struct {
	Decoding bool
	Columns  []contextColumn

	extra, out Writer
	coded      []byte
	encoder    ColumnEncoder

	Reader  // its failed serves both directions
	decoder ColumnDecoder
}

// Context is the index of a column.
type Context = int

type contextColumn struct {
	Symbols []byte
	read    int
	counts  *[Alphabet]uint32 // of the symbols so far, when encoding
}

// maxSymbols bounds a channel's symbols, and so what decoding allocates.
const maxSymbols = 4 << 20

func (c *Channel) start(contexts int, decoding bool) {
	if c.Columns == nil {
		c.Columns = make([]contextColumn, contexts)
		c.encoder.coarse, c.decoder.coarse = true, true
	}
	c.Decoding, c.Failed = decoding, false
	c.extra.Reset()
}

// StartEncoding empties the channel.
func (c *Channel) StartEncoding(contexts int) {
	c.start(contexts, false)
	for i := range c.Columns {
		col := &c.Columns[i]
		if col.Symbols = col.Symbols[:0]; col.counts == nil {
			col.counts = new([Alphabet]uint32)
		}
		clear(col.counts[:])
	}
}

// AppendTo appends all that was encoded, behind its length.
func (c *Channel) AppendTo(dst []byte) []byte {
	c.out.Reset()
	for i := range c.Columns {
		symbols := c.Columns[i].Symbols
		if c.out.PutBool(len(symbols) > 0); len(symbols) > 0 {
			c.out.Put(uint64(bucketWidth(len(symbols))), lengthBits)
			c.out.Put(uint64(len(symbols))-1<<bucketWidth(len(symbols)), bucketWidth(len(symbols)))
		}
		for part := range slices.Chunk(symbols, MaxColumn) {
			c.encoder.Encode(&c.out, part)
		}
	}
	c.out.PutAll(&c.extra)
	c.coded = c.out.AppendTo(c.coded[:0])
	return wire.Bytes(dst, c.coded)
}

// A column's length is sent as the place of its highest bit, and the bits below that.
const lengthBits = 5

func bucketWidth(n int) uint { return uint(Log2(uint64(n)) >> 8) }

// StartDecoding reads the columns of what AppendTo wrote.
func (c *Channel) StartDecoding(contexts int, data []byte) {
	c.start(contexts, true)
	c.Reset(data)
	room := maxSymbols
	for i := range c.Columns {
		col, n := &c.Columns[i], 0
		if c.TakeBool() {
			width := uint(c.Take(lengthBits))
			n = 1<<width + int(c.Take(width))
		}
		if room -= n; room < 0 || c.Failed {
			c.Failed, n = true, 0
		}
		col.Symbols, col.read = slices.Grow(col.Symbols[:0], n)[:n], 0
		for part := range slices.Chunk(col.Symbols, MaxColumn) {
			c.decoder.Decode(&c.Reader, part)
		}
	}
}

// Finished reports whether decoding was valid, and used up all of the channel.
func (c *Channel) Finished() bool {
	return c.Done() && !slices.ContainsFunc(c.Columns, func(col contextColumn) bool { return col.read != len(col.Symbols) })
}

// Symbol gives zeros once a column is used up, and Finished then fails.
func (c *Channel) Symbol(in Context, s byte) byte {
	col := &c.Columns[in]
	if !c.Decoding {
		col.Symbols = append(col.Symbols, s)
		col.counts[s]++
		return s
	}
	if col.read++; col.read <= len(col.Symbols) {
		return col.Symbols[col.read-1]
	}
	return 0
}

// Number codes v's bucket as a symbol, and its low bits as they are.
func (c *Channel) Number(in Context, v uint64) uint64 {
	if !c.Decoding {
		c.Symbol(in, c.extra.PutNumber(v))
		return v
	}
	bucket := c.Symbol(in, 0)
	if s := &bucketSpans[bucket]; s.bits <= shortBits {
		v = s.first + c.peekShort()&s.mask
		c.at += s.bits
		return v
	}
	return c.TakeNumber(bucket)
}

var bucketSpans = new(SpanTable).With(0, Alphabet, 0)

// LowBits codes the rest of a number whose bucket is known.
func (c *Channel) LowBits(bucket byte, v uint64) uint64 {
	if !c.Decoding {
		c.extra.PutNumber(v)
		return v
	}
	if s := &bucketSpans[bucket]; s.bits <= shortBits {
		return s.first + c.Take(s.bits)
	}
	return c.TakeNumber(bucket)
}

// Below codes one of limit values that are equally likely.
func (c *Channel) Below(v, limit uint64) uint64 {
	if c.Decoding {
		return c.TakeBelow(limit)
	}
	c.extra.PutBelow(v, limit)
	return v
}

// Index checks that a number is below limit, and gives 0 if it is not.
func (c *Channel) Index(v uint64, limit int) int {
	if v >= uint64(limit) {
		c.Failed = true
		return 0
	}
	return int(v)
}

// Price estimates what something would cost to encode, in 256ths of a bit. It goes by the
// symbols so far, so an encoder comes to prefer the ways that suit a block.
type Price = int64

// The price of one bit, and of what is impossible.
const (
	Bit     Price = 256
	TooDear Price = math.MaxInt32
)

// PriceOfSymbol is what Symbol would cost.
func (c *Channel) PriceOfSymbol(in Context, s byte) Price {
	col := &c.Columns[in]
	return Log2(uint64(2*len(col.Symbols)+16)) - Log2(uint64(2*col.counts[s]+1))
}

// PriceOfNumber is what Number would cost.
func (c *Channel) PriceOfNumber(in Context, v uint64) Price {
	bucket, low := BucketOf(v)
	return c.PriceOfSymbol(in, bucket) + Price(low)*Bit
}

// Choice is the cheapest way found so far to code a field.
type Choice struct {
	In     Context // of the way
	Way    byte
	Number uint64 // what else the way needs
	Price  Price
}

// Offer takes a way if it is cheaper. rest is the price of all that follows its symbol.
func (c *Channel) Offer(best *Choice, way byte, number uint64, rest Price) {
	if p := rest + c.PriceOfSymbol(best.In, way); p < best.Price {
		best.Way, best.Number, best.Price = way, number, p
	}
}

// OfferNumber offers a way that is followed by one number.
func (c *Channel) OfferNumber(best *Choice, way byte, in Context, number uint64) {
	c.Offer(best, way, number, c.PriceOfNumber(in, number))
}
