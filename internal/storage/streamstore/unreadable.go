package streamstore

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Readable is the newest data that Offer takes in. It is the caller's to say, as
// replicas of different releases must leave out the same pieces (R13).
type Readable struct {
	BlockVersion byte
	LastKind     entry.Kind
}

// Unreadable is a piece that only a later format can make sense of. It is no
// Fork: Offer drops it, and carries on as if it had never come.
type Unreadable struct {
	Stream entry.Outpost
	Number entry.Number
	What   string
}

func (u *Unreadable) Error() string {
	return fmt.Sprintf("stream %d has %s at entry %d", u.Stream, u.What, u.Number)
}

// SetReadable applies to later Offers. None may be running. With nil, as at
// first, a block of an unknown version is a Fork, and any kind of entry is taken.
func (s *Store) SetReadable(r *Readable) { s.readable = r }

// check needs nothing from the stream, so a piece is checked before it is
// parked or compared with any other.
func (r *Readable) check(p block.Piece) error {
	if r == nil || len(p.Data) == 0 {
		return nil
	}
	if v := block.Version(p.Data); v == 0 || v > r.BlockVersion {
		return &Unreadable{p.Stream, p.First, fmt.Sprintf("a block of version %d", v)}
	}
	if i, kind, found := block.FirstKindAbove(p.Data, r.LastKind); found {
		return &Unreadable{p.Stream, p.First + entry.Number(i), fmt.Sprintf("an entry of kind %d", kind)}
	}
	return nil
}

// skip reports whether err is an Unreadable, and notes the stream's first.
func (o *streamOffer) skip(err error) bool {
	u, ok := errors.AsType[*Unreadable](err)
	if ok && o.Unreadable == nil {
		o.Unreadable = []Unreadable{*u}
	}
	return ok
}
