package entry

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
)

// CanonicalHeader is the size of an entry's canonical encoding before its memo.
const CanonicalHeader = 36

// Extended is added to the kind of an entry that has extra fields.
const Extended = 0x80

// Header is an entry's canonical encoding before its memo. That encoding is what hashes are
// computed over. All integers are little-endian:
//
//	stamp:8 accepted_at:8 amount:8 from:4 to:4 outpost:1 kind:1 memo_bytes:2 memo
//
// Extra fields come before the memo, and memo_bytes then counts both.
type Header [CanonicalHeader]byte

// Set fills the header.
func (h *Header) Set(stamp Stamp, acceptedAt Time, amount Amount, from, to Account, stream Outpost, kind Kind, memoBytes int) {
	binary.LittleEndian.PutUint64(h[0:], uint64(stamp))
	binary.LittleEndian.PutUint64(h[8:], uint64(acceptedAt))
	binary.LittleEndian.PutUint64(h[16:], uint64(amount))
	binary.LittleEndian.PutUint32(h[24:], uint32(from))
	binary.LittleEndian.PutUint32(h[28:], uint32(to))
	h.setKind(stream, kind, memoBytes)
}

func (h *Header) setKind(stream Outpost, kind Kind, memoBytes int) {
	binary.LittleEndian.PutUint32(h[32:], uint32(stream)|uint32(kind)<<8|uint32(memoBytes)<<16)
}

// Stamp is the entry's stamp.
func (h *Header) Stamp() Stamp { return Stamp(binary.LittleEndian.Uint64(h[0:])) }

// AcceptedAt is when the entry was accepted.
func (h *Header) AcceptedAt() Time { return Time(binary.LittleEndian.Uint64(h[8:])) }

// Amount is the entry's amount.
func (h *Header) Amount() Amount { return Amount(binary.LittleEndian.Uint64(h[16:])) }

// From is the entry's payer.
func (h *Header) From() Account { return Account(binary.LittleEndian.Uint32(h[24:])) }

// To is the entry's payee.
func (h *Header) To() Account { return Account(binary.LittleEndian.Uint32(h[28:])) }

// Stream is the outpost that made the entry.
func (h *Header) Stream() Outpost { return Outpost(h[32]) }

// Kind is the entry's kind.
func (h *Header) Kind() Kind { return Kind(h[33] &^ Extended) }

// Extended reports whether the entry has extra fields.
func (h *Header) Extended() bool { return h[33]&Extended != 0 }

// Size is the length of the whole encoding, with the memo.
func (h *Header) Size() int { return CanonicalHeader + int(binary.LittleEndian.Uint16(h[34:])) }

// AppendCanonical appends the entry's canonical encoding.
func (e *Entry) AppendCanonical(dst []byte, stream Outpost) []byte {
	n := len(dst)
	dst = append(dst, make([]byte, CanonicalHeader)...)
	dst = append(e.Extras.Append(dst), e.Memo...)
	(*Header)(dst[n:]).Set(e.Stamp, e.AcceptedAt, e.Amount, e.From, e.To, stream, e.KindByte(), len(dst)-n-CanonicalHeader)
	return dst
}

// KindByte is the entry's kind as it is encoded.
func (e *Entry) KindByte() Kind {
	if e.Extras.None() {
		return e.Kind
	}
	return e.Kind | Extended
}

// Parts splits what follows the header of an entry's whole encoding. It reports false if the extra fields can't be read.
func Parts(record []byte) (_ Extras, memo []byte, ok bool) {
	if !(*Header)(record).Extended() {
		return Extras{}, record[CanonicalHeader:], true
	}
	if rest := record[CanonicalHeader:]; len(rest) > 0 && rest[0] != 0 && ExtraFlags(rest[0]).OnlyMarks() {
		return ExtraFlags(rest[0]).PackMarks(), rest[1:], true
	}
	x, memo, ok := readExtra(record[CanonicalHeader:])
	return x.Pack(), memo, ok
}

// Packed is whole entries in their canonical encoding, back to back. A backlog moves through a
// replica in this form, which takes under two thirds of the memory of a slice of Entry, has no pointers,
// and can be hashed as it is (journal/finalizing.md). Its methods panic on other bytes, so check
// any that come from outside.
type Packed []byte

// Append appends entries of a stream.
func (p Packed) Append(stream Outpost, entries []Entry) Packed {
	at := len(p)
	p = slices.Grow(p, len(entries)*CanonicalHeader)
	p = p[:cap(p)]
	for i := range entries {
		e := &entries[i]
		(*Header)(p[at:]).Set(e.Stamp, e.AcceptedAt, e.Amount, e.From, e.To, stream, e.Kind, len(e.Memo))
		if at += CanonicalHeader; e.Memo != "" || !e.Extras.None() {
			if e.Extras.None() {
				p = append(p[:at], e.Memo...)
			} else {
				p = append(e.Extras.Append(p[:at]), e.Memo...)
				(*Header)(p[at-CanonicalHeader:]).setKind(stream, e.Kind|Extended, len(p)-at)
			}
			at = len(p)
			p = slices.Grow(p, (len(entries)-1-i)*CanonicalHeader)
			p = p[:cap(p)]
		}
	}
	return p[:at]
}

// First is the header of the first entry.
func (p Packed) First() *Header { return (*Header)(p) }

// FirstFlags says which extra fields the first entry has.
func (p Packed) FirstFlags() ExtraFlags {
	if !p.First().Extended() {
		return 0
	}
	return ExtraFlags(p[CanonicalHeader])
}

// Headers goes through the entries' headers.
func (p Packed) Headers() iter.Seq[*Header] {
	return func(yield func(*Header) bool) {
		for at := 0; at < len(p); {
			h := (*Header)(p[at:])
			if at += h.Size(); !yield(h) {
				return
			}
		}
	}
}

// Cut gives the first n entries, or all if there are fewer, and the rest.
func (p Packed) Cut(n int) (first, rest Packed) {
	at := 0
	for ; n > 0 && at < len(p); n-- {
		at += p[at:].First().Size()
	}
	return p[:at:at], p[at:]
}

// Unpack appends the entries to dst. They share no memory with p, but their memos may be parts of
// one string, so clone a memo that is kept for long.
func (p Packed) Unpack(dst []Entry) []Entry {
	var memos strings.Builder
	for len(p) > 0 {
		h := p.First()
		e := Entry{Stamp: h.Stamp(), AcceptedAt: h.AcceptedAt(), Amount: h.Amount(), From: h.From(), To: h.To(), Kind: h.Kind()}
		memo := p[CanonicalHeader:h.Size()]
		if h.Extended() {
			e.Extras, memo, _ = Parts(p[:h.Size()])
		}
		if len(memo) > 0 {
			if memos.Cap()-memos.Len() < len(memo) { // growing would copy the memos that are in use
				memos.Reset()
				memos.Grow(max(len(memo), min(len(p), memoStringBytes)))
			}
			memos.Write(memo)
			e.Memo = memos.String()[memos.Len()-len(memo):]
		}
		dst, p = append(dst, e), p[h.Size():]
	}
	return dst
}

// memoStringBytes is the size of the strings that unpacked memos share.
const memoStringBytes = 4 << 10
