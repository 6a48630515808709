package streamstore

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Readable is the newest block version and kind of entry, and the extra fields, that Offer accepts. The caller
// chooses it, because replicas of different releases must skip the same pieces (R13).
type Readable struct {
	BlockVersion block.Format
	LastKind     entry.Kind
	Extras       entry.ExtraFlags
	// Memos has Offer report every held memo but a payment's, and accept no entry whose memo must be understood and can't be.
	// Without it only openings are sure to keep their memos, as in the formats before 6.
	Memos bool
}

func (r *Readable) readsMemos() bool { return r != nil && r.Memos }

// Unreadable is a piece that only a later format can decode. It is not a Fork: Offer drops it,
// and carries on as if it had never arrived.
type Unreadable struct {
	Stream entry.Outpost
	Number entry.Number
	What   string
}

func (u *Unreadable) Error() string {
	return fmt.Sprintf("stream %d has %s at entry %d", u.Stream, u.What, u.Number)
}

// SetReadable sets what later Offers accept. No Offer may be running. With nil, which is the
// default, a block of an unknown version is a Fork and any kind of entry is accepted.
func (s *Store) SetReadable(r *Readable) { s.readable = r }

// check gives an Unreadable if p is too new. It reads nothing from the stream, so a piece can
// be checked before it is parked or compared with any other.
func (r *Readable) check(p block.Piece) error {
	if r == nil || len(p.Data) == 0 {
		return nil
	}
	if v := block.FormatOf(p.Data); v == 0 || v > r.BlockVersion {
		return &Unreadable{p.Stream, p.First, fmt.Sprintf("a block of version %d", v)}
	}
	if i, what := block.FirstUnknown(p.Data, r.LastKind, r.Extras); what != "" {
		return &Unreadable{p.Stream, p.First + entry.Number(i), what}
	}
	return nil
}

// checkMemos gives an Unreadable if a decoded piece has an entry whose content can't be read.
func (r *Readable) checkMemos(run Run) error {
	if !r.readsMemos() || !run.Chooses && !run.Manages {
		return nil
	}
	for rest, n := run.Entries, run.First; len(rest) > 0; rest, n = rest[rest.First().Size():], n+1 {
		if err := rest.CheckFirstMemo(); err != nil {
			return &Unreadable{run.Stream, n, err.Error()}
		}
	}
	return nil
}

// skip reports whether err is an Unreadable, and records the stream's first one.
func (o *streamOffer) skip(err error) bool {
	u, ok := errors.AsType[*Unreadable](err)
	if ok && o.Unreadable == nil {
		o.Unreadable = []Unreadable{*u}
	}
	return ok
}
