package service

import (
	"cmp"
	"encoding/base64"
	"fmt"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
)

// labelTag begins a cursor that has a label. No place of the ledger's begins with it.
const labelTag = 'n'

// A cursor, or page token, is a place in the streams and a label that says which read it belongs
// to. In any other read the same place would skip entries. docs/formats/ledger.md has the encoding.
type cursor struct {
	label
	// place is nil at the start of a read.
	place []byte
	// bare means that it came with no label.
	bare bool
}

// label has all that gives a place its meaning. A part that doesn't apply is zero.
type label struct {
	network uint64
	// outpost is one more than the outpost whose holdings the pages are cut from.
	// A feed has none, since it waits for whatever an outpost lacks.
	outpost uint64
	account entry.Account
	search  uint64
	period  ledger.Period
}

func (s *wording) feedLabel(account entry.Account) label {
	return label{network: xxh3.HashString(s.net().ID), account: account}
}

func (s *wording) pageLabel(account entry.Account) label {
	l := s.feedLabel(account)
	l.outpost = uint64(s.home) + 1
	return l
}

// encode gives "" if there is no place.
func (c cursor) encode() string {
	var buf []byte
	if len(c.place) > 0 {
		buf = wire.Uint(wire.Uint(wire.Uint(wire.Uint([]byte{labelTag}, c.network), c.outpost), c.account), c.search)
		for _, b := range []ledger.Bound{c.period.Since, c.period.Until} {
			buf = wire.Uint(wire.Uint(wire.Uint(buf, uint64(b.Position)), uint64(b.Stamp)), uint64(b.Accepted))
		}
	}
	return base64.RawURLEncoding.EncodeToString(append(buf, c.place...))
}

// resume gives the cursor from which a read goes on. A bound that the read leaves
// open is taken from the text's label. Text with no label can't be checked, so the read must call trusted.
func resume(text string, read label) (cursor, error) {
	if text == "" {
		return cursor{label: read}, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) == 0 {
		return cursor{}, ledger.ErrBadCursor
	}
	if data[0] != labelTag {
		return cursor{read, data, true}, nil
	}
	r := wire.Reader{Rest: data[1:]}
	bound := func() ledger.Bound {
		return ledger.Bound{Position: entry.Position(r.Uint()), Stamp: entry.Stamp(r.Below(1 << 63)), Accepted: entry.Time(r.Below(1 << 63))}
	}
	found := label{r.Uint(), r.Uint(), entry.Account(r.Below(1 << 32)), r.Uint(), ledger.Period{Since: bound(), Until: bound()}}
	if len(r.Rest) == 0 { // as after any failure
		return cursor{}, ledger.ErrBadCursor
	}
	read.period = ledger.Period{Since: cmp.Or(read.period.Since, found.period.Since), Until: cmp.Or(read.period.Until, found.period.Until)}
	if found != read {
		return cursor{}, fmt.Errorf("%w: it belongs to another %s; use it there, or start again without it", ledger.ErrBadCursor, found.difference(read))
	}
	return cursor{label: found, place: r.Rest}, nil
}

// trusted refuses a cursor that may be another read's. The first two releases wrote no labels.
// The error has the same place with this read's label, for a caller who is sure.
func (c cursor) trusted() error {
	if !c.bare {
		return nil
	}
	return fmt.Errorf("%w: an earlier release made it, so it doesn't say which account or read it belongs to; if you are sure that it is this one's, use %s in its place",
		ledger.ErrBadCursor, c.encode())
}

// labelled is trusted for a read that no release has made without labels.
func (c cursor) labelled() error {
	if c.bare {
		return ledger.ErrBadCursor
	}
	return nil
}

func (l label) difference(other label) string {
	switch {
	case l.network != other.network:
		return "network"
	case (l.outpost == 0) != (other.outpost == 0), (l.search == 0) != (other.search == 0):
		return "kind of call"
	case l.outpost != other.outpost:
		return "outpost"
	case l.search != other.search:
		return "search or set of accounts"
	case l.account != other.account:
		return "account"
	}
	return "period"
}

// pageAfterToken goes on with the list of tokens. An id's 16 digits are valid base64, and are read as
// that, so a page with no label is just the id.
func (s *wording) pageAfterToken(id string) string {
	place, _ := base64.RawURLEncoding.DecodeString(id)
	return cursor{label: s.pageLabel(0), place: place}.encode()
}

// tokenBeforePage undoes pageAfterToken. It gives 0 for the first page.
func (s *wording) tokenBeforePage(page string) (token.ID, error) {
	at, err := resume(page, s.pageLabel(0))
	if at.place == nil {
		return 0, err
	}
	id, err := token.ParseID(base64.RawURLEncoding.EncodeToString(at.place))
	if err != nil {
		return 0, ledger.ErrBadCursor
	}
	return id, nil
}
