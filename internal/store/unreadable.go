package store

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/block"
	"meridian.example/meridian/internal/entry"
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

func (r *Readable) checkVersion(p block.Piece) error {
	if v := block.Version(p.Data); r != nil && v > r.BlockVersion {
		return &Unreadable{p.Stream, p.First, fmt.Sprintf("a block of version %d", v)}
	}
	return nil
}

func (r *Readable) checkKinds(p block.Piece, entries []entry.Entry) error {
	for i := 0; r != nil && i < len(entries); i++ {
		if kind := entries[i].Kind; kind > r.LastKind {
			return &Unreadable{p.Stream, p.First + entry.Number(i), fmt.Sprintf("an entry of kind %d", kind)}
		}
	}
	return nil
}

// skip reports whether err is an Unreadable, and notes the stream's first.
func (in *intake) skip(err error) bool {
	u, ok := errors.AsType[*Unreadable](err)
	if ok && in.Unreadable == nil {
		in.Unreadable = []Unreadable{*u}
	}
	return ok
}

// drop forgets a candidate that was next in turn.
func (in *intake) drop(c *candidate) {
	if c.from != nil {
		pop(c.from)
		return
	}
	in.incoming = slices.DeleteFunc(in.incoming, func(p block.Piece) bool {
		return p.Range() == c.Range() && slices.Equal(p.Data, c.Data)
	})
}
