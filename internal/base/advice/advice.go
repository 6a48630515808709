// Package advice holds the credit advice (R15) in the form in which it crosses links and enters a log.
//
// An advice is a prefix of the history, with one number for each account of the outpost that
// receives it: all that other outposts have paid that account up to a stamp. It travels in
// chunks. Each has the whole header and its own accounts, so it can be used without the others.
//
// An advice leaves out the accounts that were not paid after its base, which is a stamp that the receiver has confirmed.
package advice

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// ChunkAccounts is the most accounts in a chunk. It makes a chunk about as large as a datagram.
const ChunkAccounts = 256

// maxChunks is enough for every account number.
const maxChunks = entry.MaxAccountNumber/ChunkAccounts + 1

// baseMark begins a chunk that has a base. Other chunks begin with their author, whose number is lower.
const baseMark = entry.MaxOutposts

// chainsMark likewise begins a header that has chains.
const chainsMark = baseMark + 1

// grownMark begins a header that states its number of outposts.
const grownMark = chainsMark + 1

// Chain is the start of a stream's chained hash. It only has to tell apart branches that arose by accident, and every chunk repeats it.
type Chain [4]byte

// Header says which prefix of which history an advice sums up. It is never changed.
type Header struct {
	Author, Receiver entry.Outpost
	// LastClosing is the ID of the closings that the author knew of.
	LastClosing uint64 `json:"Lineage,omitempty"`
	// Through is the stamp at which the prefix ends.
	Through entry.Stamp
	// Counts is by stream: its entries up to Through. It is 0 for the receiver's own.
	Counts []entry.Number
	// Chains is by stream too: its chain after those entries. It must be nil until every outpost reads format 5.
	Chains []Chain `json:",omitempty"`
	// Grown says that Counts has more outposts than founded the network.
	Grown bool `json:",omitempty"`
}

// Count is that of a stream. An outpost that the author didn't know of has no entry up to Through (R22).
func (h *Header) Count(s entry.Outpost) entry.Number {
	if int(s) >= len(h.Counts) {
		return 0
	}
	return h.Counts[s]
}

// Equal reports whether two headers, of which either may be nil, say the same.
func (h *Header) Equal(o *Header) bool {
	if h == o || h == nil || o == nil {
		return h == o
	}
	return h.Through == o.Through && h.Author == o.Author && h.Receiver == o.Receiver && h.LastClosing == o.LastClosing && h.Grown == o.Grown &&
		slices.Equal(h.Counts, o.Counts) && slices.Equal(h.Chains, o.Chains)
}

// Append encodes the header.
func (h *Header) Append(dst []byte) []byte {
	if h.Grown {
		dst = append(dst, grownMark, byte(len(h.Counts)))
	}
	if h.Chains != nil {
		dst = append(dst, chainsMark)
	}
	dst = wire.Int(wire.Uint(wire.Uint(wire.Uint(dst, h.Author), h.Receiver), h.LastClosing), h.Through)
	for s, count := range h.Counts {
		if dst = wire.Uint(dst, count); h.Chains != nil && count != 0 {
			dst = append(dst, h.Chains[s][:]...)
		}
	}
	return dst
}

// ReadHeader decodes a header. The caller checks r for errors.
func ReadHeader(r *wire.Reader, founders int) *Header {
	h, outposts := new(Header), founders
	if h.Grown = skipMark(r, grownMark); h.Grown {
		outposts = int(r.Below(entry.MaxOutposts + 1))
	}
	if skipMark(r, chainsMark) {
		h.Chains = make([]Chain, outposts)
	}
	h.Author, h.Receiver = entry.Outpost(r.Below(uint64(outposts))), entry.Outpost(r.Below(uint64(outposts)))
	h.LastClosing, h.Through = r.Uint(), entry.Stamp(r.Int())
	for s := range outposts {
		if h.Counts = append(h.Counts, entry.Number(r.Below(math.MaxInt64))); h.Chains != nil && h.Counts[s] != 0 {
			h.Chains[s] = Chain{r.Byte(), r.Byte(), r.Byte(), r.Byte()}
		}
	}
	return h
}

// skipMark reports whether a mark comes next, and reads past it.
func skipMark(r *wire.Reader, mark byte) bool {
	return len(r.Rest) > 0 && r.Rest[0] == mark && r.Byte() == mark
}

// Credit is all that other outposts have paid to one account.
type Credit struct {
	Account entry.Account
	Total   entry.Total
}

// Chunk is a part of an advice.
type Chunk struct {
	*Header
	// Index is its place in the advice.
	Index int
	// It speaks for the account numbers above After and up to UpTo. Those that it leaves out were not paid after
	// the stamp Base. That must be 0 until every outpost reads format 5.
	After, UpTo uint32
	Base        entry.Stamp
	// Encoded is the whole chunk, as Read takes it.
	Encoded []byte
}

// Supersedes reports whether c is from a better advice than old: a later one, or else a shorter one.
func (c Chunk) Supersedes(old Chunk) bool {
	return cmp.Or(cmp.Compare(c.Through, old.Through), cmp.Compare(c.Base, old.Base), cmp.Compare(old.Author, c.Author)) > 0
}

// Cut encodes an advice that has no base. The credits must be of the receiver's accounts, in order.
func Cut(h *Header, credits []Credit) []Chunk {
	return CutSince(h, 0, slices.Values(credits))
}

// CutSince is Cut with a base. An advice with a base has a chunk even if nobody was paid, since that is news too.
func CutSince(h *Header, base entry.Stamp, credits iter.Seq[Credit]) (chunks []Chunk) {
	var buf []byte
	part, after := make([]Credit, 0, ChunkAccounts), uint32(0)
	end := func(upTo uint32) {
		if buf = buf[:0]; base != 0 {
			buf = wire.Int(append(buf, baseMark), base)
		}
		buf = appendCredits(wire.Uint(wire.Uint(wire.Uint(h.Append(buf), len(chunks)), after), upTo-after), after, part)
		chunks = append(chunks, Chunk{Header: h, Index: len(chunks), After: after, UpTo: upTo, Base: base, Encoded: slices.Clone(buf)})
		part, after = part[:0], upTo
	}
	for credit := range credits {
		if len(part) == ChunkAccounts {
			end(part[len(part)-1].Account.Number())
		}
		part = append(part, credit)
	}
	if len(part) > 0 || base != 0 {
		end(entry.MaxAccountNumber)
	}
	return chunks
}

// appendCredits writes runs of consecutive accounts, so that dense numbers cost nothing. A total
// that passes 64 bits has a run to itself, which starts with a zero length and its high word.
func appendCredits(dst []byte, last uint32, credits []Credit) []byte {
	for len(credits) > 0 {
		first, n := credits[0], 1
		dst = wire.Uint(dst, first.Account.Number()-last-1)
		if first.Total.Hi != 0 {
			dst = wire.Uint(wire.Uint(dst, 0), first.Total.Hi)
		} else {
			for n < len(credits) && credits[n].Account == first.Account+entry.Account(n) && credits[n].Total.Hi == 0 {
				n++
			}
			dst = wire.Uint(dst, n)
		}
		for _, c := range credits[:n] {
			dst = wire.Uint(dst, c.Total.Lo)
		}
		last, credits = credits[n-1].Account.Number(), credits[n:]
	}
	return dst
}

// HeaderOf decodes only the header of a chunk.
func HeaderOf(data []byte, founders int) (*Header, error) {
	r := wire.Reader{Rest: data}
	_, h := readStart(&r, founders)
	return h, r.Err()
}

func readStart(r *wire.Reader, founders int) (base entry.Stamp, _ *Header) {
	if skipMark(r, baseMark) {
		base = entry.Stamp(r.Int())
	}
	return base, ReadHeader(r, founders)
}

// Read decodes a chunk, which keeps data. It is safe on any input.
func Read(data []byte, founders int) (Chunk, []Credit, error) {
	r := wire.Reader{Rest: data}
	base, h := readStart(&r, founders)
	c := Chunk{Header: h, Base: base, Index: int(r.Below(maxChunks)), After: uint32(r.Below(entry.MaxAccountNumber)), Encoded: data}
	c.UpTo = c.After + uint32(r.Below(uint64(entry.MaxAccountNumber-c.After)+1))
	credits := make([]Credit, 0, ChunkAccounts)
	for last := uint64(c.After); len(r.Rest) > 0; {
		last += r.Below(entry.MaxAccountNumber)
		n, high := r.Below(ChunkAccounts+1), uint64(0)
		if n == 0 {
			n, high = 1, r.Uint()
		}
		if last+n > uint64(c.UpTo) || len(credits)+int(n) > ChunkAccounts {
			r.Fail()
			break
		}
		for range n {
			last++
			credits = append(credits, Credit{entry.NewAccount(h.Receiver, uint32(last)), entry.Total{Hi: high, Lo: r.Uint()}})
		}
	}
	return c, credits, r.Err()
}
