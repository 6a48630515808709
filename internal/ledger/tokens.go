package ledger

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Limits on an outpost's tokens that are revoked or have not expired.
const (
	MaxTokens = 1_000_000
	// MaxTokenBytes holds from Format2 on. A token takes about 45 bytes and its label.
	MaxTokenBytes = 64 << 20
)

// TokenID names a token. It is random, and never 0.
type TokenID uint64

// Token is what the ledger remembers of a token that was issued or revoked.
type Token struct {
	ID       TokenID
	Role     string
	Account  entry.Account
	ReadOnly bool
	Label    string
	Issued   time.Time // wall time
	Expires  time.Time // wall time; zero for a token known only by its revocation
	Revoked  bool
	// Burst and PerSecond are the share that an operator set, if any. They need Format2.
	Burst, PerSecond uint64 `json:",omitempty"`
}

// Tokens gives the records of the tokens whose ids are above after, in order of id. It takes no lock.
func (l *Ledger) Tokens(after TokenID) iter.Seq[Token] { return l.state.Tokens.after(after) }

// Token gives the record of one token, if there is one. It takes no lock.
func (l *Ledger) Token(id TokenID) (Token, bool) { return l.state.Tokens.get(id) }

// Revoked reports whether a token has been revoked. It takes no lock.
func (l *Ledger) Revoked(id TokenID) bool { return l.state.revoked(id) }

func (s *state) revoked(id TokenID) bool {
	record, _ := s.Tokens.bucket(id).Load().find(id)
	return record != nil && record.revoked()
}

func (s *state) revoke(id TokenID) {
	t, _ := s.Tokens.get(id)
	t.ID, t.Revoked = id, true
	s.Tokens.put(&t)
}

func (s *state) issue(t *Token) error {
	if _, known := s.Tokens.get(t.ID); known {
		return nil
	}
	full := func() bool {
		return s.Tokens.count >= MaxTokens || s.Format >= Format2 && s.Tokens.bytes >= MaxTokenBytes
	}
	if full() {
		s.Tokens.dropExpired(t.Issued)
	}
	if full() {
		return refuse("this outpost has %d tokens already, in %d MiB with their labels; wait for some to expire", s.Tokens.count, s.Tokens.bytes>>20)
	}
	s.Tokens.put(t)
	return nil
}

// tokenRecord is an encoded token: 8 bytes of id, a byte of flags, and then the other fields behind their length.
type tokenRecord []byte

const (
	tokenHeader   = 9
	tokenRevoked  = 1 << 0
	tokenReadOnly = 1 << 1
)

func encodeToken(t *Token) tokenRecord {
	var flags byte
	if t.Revoked {
		flags |= tokenRevoked
	}
	if t.ReadOnly {
		flags |= tokenReadOnly
	}
	var fields []byte
	for _, at := range [...]time.Time{t.Expires, t.Issued} {
		fields = wire.Uint(wire.Int(fields, at.Unix()), at.Nanosecond())
	}
	fields = wire.Uint(wire.Uint(wire.Uint(fields, t.Account), t.Burst), t.PerSecond)
	fields = wire.Bytes(wire.Bytes(fields, t.Role), t.Label)
	return wire.Bytes(append(binary.LittleEndian.AppendUint64(nil, uint64(t.ID)), flags), fields)
}

// cutToken takes the first record off data. It gives nil if there is no whole one.
func cutToken(data []byte) (_ tokenRecord, rest []byte) {
	if len(data) <= tokenHeader {
		return nil, data
	}
	size, n := binary.Uvarint(data[tokenHeader:])
	if n <= 0 || size > uint64(len(data)-tokenHeader-n) {
		return nil, data
	}
	end := tokenHeader + n + int(size)
	return data[:end], data[end:]
}

func (r tokenRecord) id() TokenID   { return TokenID(binary.LittleEndian.Uint64(r)) }
func (r tokenRecord) revoked() bool { return r[8]&tokenRevoked != 0 }

func (r tokenRecord) fields() wire.Reader {
	outer := wire.Reader{Rest: r[tokenHeader:]}
	return wire.Reader{Rest: outer.Bytes()}
}

func readTime(in *wire.Reader) time.Time { return time.Unix(in.Int(), int64(in.Uint())).UTC() }

func (r tokenRecord) expires() time.Time {
	in := r.fields()
	return readTime(&in)
}

func (r tokenRecord) decode() Token {
	in := r.fields()
	return Token{
		ID: r.id(), Revoked: r.revoked(), ReadOnly: r[8]&tokenReadOnly != 0, Expires: readTime(&in), Issued: readTime(&in),
		Account: entry.Account(in.Uint()), Burst: in.Uint(), PerSecond: in.Uint(), Role: string(in.Bytes()), Label: string(in.Bytes()),
	}
}

// tokenBucket is the records whose ids start alike, in order. It never changes, and nil is empty.
type tokenBucket struct {
	records []byte
	count   int
	// expires is when the first of those that aren't revoked does, if expiring.
	expires  time.Time
	expiring bool
}

func newTokenBucket(records []byte) *tokenBucket {
	b := &tokenBucket{records: records}
	for r := range b.all {
		if b.count++; !r.revoked() && (!b.expiring || r.expires().Before(b.expires)) {
			b.expires, b.expiring = r.expires(), true
		}
	}
	return b
}

func (b *tokenBucket) data() []byte {
	if b == nil {
		return nil
	}
	return b.records
}

func (b *tokenBucket) all(yield func(tokenRecord) bool) {
	for r, rest := cutToken(b.data()); r != nil; r, rest = cutToken(rest) {
		if !yield(r) {
			return
		}
	}
}

// find gives a token's record or nil, and the offset at which it is or would be.
func (b *tokenBucket) find(id TokenID) (_ tokenRecord, at int) {
	for r := range b.all {
		if r.id() == id {
			return r, at
		} else if r.id() > id {
			break
		}
		at += len(r)
	}
	return nil, at
}

// tokenBucketBits gives a million tokens about 120 to a bucket, which a look-up scans and a change copies.
const tokenBucketBits = 13

// tokenTable holds the tokens encoded, which takes a fifth of the memory of a map
// and gives the collector nothing to trace. A change replaces one bucket, so
// readers need no lock, and a snapshot copies only the pointers. Only Apply changes it.
type tokenTable struct {
	buckets      [1 << tokenBucketBits]atomic.Pointer[tokenBucket]
	count, bytes int
}

func tokenBucketOf(id TokenID) int { return int(id >> (64 - tokenBucketBits)) }

func (ts *tokenTable) bucket(id TokenID) *atomic.Pointer[tokenBucket] {
	return &ts.buckets[tokenBucketOf(id)]
}

func (ts *tokenTable) get(id TokenID) (Token, bool) {
	if record, _ := ts.bucket(id).Load().find(id); record != nil {
		return record.decode(), true
	}
	return Token{}, false
}

func (ts *tokenTable) put(t *Token) {
	place := ts.bucket(t.ID)
	old, at := place.Load().find(t.ID)
	records := place.Load().data()
	ts.replace(place, slices.Concat(records[:at], encodeToken(t), records[at+len(old):]))
}

func (ts *tokenTable) replace(place *atomic.Pointer[tokenBucket], records []byte) {
	b := newTokenBucket(records)
	ts.count, ts.bytes = ts.count+b.count, ts.bytes+len(records)
	if old := place.Swap(b); old != nil {
		ts.count, ts.bytes = ts.count-old.count, ts.bytes-len(old.records)
	}
}

// dropExpired forgets the tokens that expired before now. A revoked one stays, in case a clock was wrong.
func (ts *tokenTable) dropExpired(now time.Time) {
	for i := range ts.buckets {
		if b := ts.buckets[i].Load(); b != nil && b.expiring && b.expires.Before(now) {
			ts.drop(i, func(r tokenRecord) bool { return r.expires().Before(now) })
		}
	}
}

// drop forgets the tokens of one bucket that match and aren't revoked.
func (ts *tokenTable) drop(bucket int, matches func(tokenRecord) bool) {
	b := ts.buckets[bucket].Load()
	var kept []byte
	for r := range b.all {
		if r.revoked() || !matches(r) {
			kept = append(kept, r...)
		}
	}
	if len(kept) < len(b.data()) {
		ts.replace(&ts.buckets[bucket], kept)
	}
}

func (ts *tokenTable) after(id TokenID) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for i := tokenBucketOf(id); i < len(ts.buckets); i++ {
			for r := range ts.buckets[i].Load().all {
				if r.id() > id && !yield(r.decode()) {
					return
				}
			}
		}
	}
}

func (ts *tokenTable) clone() *tokenTable {
	clone := &tokenTable{count: ts.count, bytes: ts.bytes}
	for i := range ts.buckets {
		clone.buckets[i].Store(ts.buckets[i].Load())
	}
	return clone
}

// append writes every record, in order of id, behind their total length.
func (ts *tokenTable) append(dst []byte) []byte {
	dst = wire.Uint(dst, ts.bytes)
	for i := range ts.buckets {
		dst = append(dst, ts.buckets[i].Load().data()...)
	}
	return dst
}

// readTokenTable reads what append wrote, and keeps no reference to it.
func readTokenTable(in *wire.Reader) *tokenTable {
	ts := new(tokenTable)
	for data := in.Bytes(); len(data) > 0; {
		first, _ := cutToken(data)
		if first == nil {
			in.Fail()
			break
		}
		size := 0
		for r, rest := cutToken(data); r != nil && ts.bucket(r.id()) == ts.bucket(first.id()); r, rest = cutToken(rest) {
			size += len(r)
		}
		ts.replace(ts.bucket(first.id()), slices.Clone(data[:size]))
		data = data[size:]
	}
	return ts
}

// MarshalJSON gives the form that a version 1 snapshot has: an object of tokens by id.
func (ts *tokenTable) MarshalJSON() ([]byte, error) {
	out := []byte{'{'}
	for i := range ts.buckets {
		for r := range ts.buckets[i].Load().all {
			text, err := json.Marshal(r.decode())
			if err != nil {
				return nil, err
			}
			if len(out) > 1 {
				out = append(out, ',')
			}
			out = append(append(strconv.AppendUint(append(out, '"'), uint64(r.id()), 10), `":`...), text...)
		}
	}
	return append(out, '}'), nil
}

// UnmarshalJSON undoes MarshalJSON.
func (ts *tokenTable) UnmarshalJSON(text []byte) error {
	var tokens map[TokenID]*Token
	err := json.Unmarshal(text, &tokens)
	for _, t := range tokens {
		if t != nil {
			ts.put(t)
		}
	}
	return err
}
