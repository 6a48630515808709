package check

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/warm"
)

// The packed history is records back to back, with little-endian integers:
//
//	stamp:8 accepted_at:8 amount:8 from:4 to:4 outpost:1 kind:1 memo_bytes:2 memo
//
// If the kind has 128 added, extra fields come before the memo, and memo_bytes counts both.
// Its hash at a position is the SHA-256 of the records up to there.
const (
	recordHeader = 36
	// readBuffer holds the largest record that the format can describe.
	readBuffer = 512 << 10
	warmAhead  = 64
)

var errCutShort = errors.New("the history ends inside an entry")

// record is one entry of a history. Its memo is valid until the next is read.
type record struct {
	stamp    entry.Stamp
	accepted entry.Time
	amount   entry.Amount
	from, to entry.Account
	stream   entry.Outpost
	kind     entry.Kind
	memo     []byte
	extras   entry.Extras
	// garbled means that it claims extra fields which can't be read.
	garbled bool
}

func (r *record) fields() Fields {
	return Fields{Kind: r.kind, From: r.from, To: r.to, Amount: r.amount, Memo: string(r.memo), Release: r.release(), Held: r.held()}
}

func (r *record) entry() entry.Entry {
	return entry.Entry{Stamp: r.stamp, AcceptedAt: r.accepted, Kind: r.kind, From: r.from, To: r.to, Amount: r.amount, Memo: string(r.memo), Extras: r.extras}
}

// packedReader parses a packed history, and hashes each buffer while it parses the next.
type packedReader struct {
	source                io.Reader
	digest                hash.Hash
	hashing               sync.WaitGroup
	buffer, spare         []byte
	hashed, parsed, ended int // offsets in buffer
	position              entry.Position
}

func newPackedReader(source io.Reader) *packedReader {
	return &packedReader{source: source, digest: sha256.New(), buffer: make([]byte, readBuffer), spare: make([]byte, readBuffer)}
}

// next reads one record. It returns io.EOF at a clean end.
func (p *packedReader) next(r *record) error {
	for {
		if b := p.buffer[p.parsed:p.ended]; len(b) >= recordHeader {
			if size := recordHeader + int(binary.LittleEndian.Uint16(b[34:])); len(b) >= size {
				r.stamp = entry.Stamp(binary.LittleEndian.Uint64(b))
				r.accepted = entry.Time(binary.LittleEndian.Uint64(b[8:]))
				r.amount = entry.Amount(binary.LittleEndian.Uint64(b[16:]))
				r.from = entry.Account(binary.LittleEndian.Uint32(b[24:]))
				r.to = entry.Account(binary.LittleEndian.Uint32(b[28:]))
				extras, memo, ok := entry.Parts(b[:size])
				r.stream, r.kind, r.memo, r.extras, r.garbled = entry.Outpost(b[32]), entry.Kind(b[33]&^entry.Extended), memo, extras, !ok
				p.parsed += size
				p.position++
				return nil
			}
		}
		if err := p.fill(); err != nil {
			return err
		}
	}
}

// warm starts to fetch the accounts of the next few buffered records. Their cache misses
// then overlap, where a replay would wait for each in turn.
func (p *packedReader) warm(table *accounts) {
	b := p.buffer[p.parsed:p.ended]
	for i := 0; i < warmAhead && len(b) >= recordHeader; i++ {
		from, to := binary.LittleEndian.Uint32(b[24:]), binary.LittleEndian.Uint32(b[28:])
		warm.At(table.at(entry.Account(from)))
		warm.At(table.at(entry.Account(to)))
		b = b[min(len(b), recordHeader+int(binary.LittleEndian.Uint16(b[34:]))):]
	}
}

func (p *packedReader) fill() error {
	p.hashing.Wait()
	unhashed := p.buffer[p.hashed:p.parsed]
	p.hashing.Go(func() { p.digest.Write(unhashed) })
	p.ended = copy(p.spare, p.buffer[p.parsed:p.ended])
	p.buffer, p.spare = p.spare, p.buffer
	p.hashed, p.parsed = 0, 0
	n, err := io.ReadAtLeast(p.source, p.buffer[p.ended:], 1)
	p.ended += n
	if errors.Is(err, io.EOF) && p.ended > 0 {
		return errCutShort
	}
	return err
}

// hash is the history hash at the last record read.
func (p *packedReader) hash() entry.Hash {
	p.hashing.Wait()
	p.digest.Write(p.buffer[p.hashed:p.parsed])
	p.hashed = p.parsed
	return entry.Hash(p.digest.Sum(nil))
}
