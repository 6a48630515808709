package tokens

import (
	"cmp"
	"errors"
	"time"
)

// Batch is tokens that one command issues, encoded, in order of id. If their ids lie close together, one page of each file shows which of them are known.
type Batch []byte

// With adds a token, whose id must be the highest.
func (b Batch) With(t *Token) Batch { return append(b, encodeToken(t)...) }

// Issued is when the first token was issued.
func (b Batch) Issued() (at time.Time) {
	if first, _ := cutToken(b); first != nil {
		at = first.decode().Issued
	}
	return at
}

// Span gives the ids of the first and the last token.
func (b Batch) Span() (first, last ID) {
	for r, rest := cutToken(b); r != nil; r, rest = cutToken(rest) {
		first, last = cmp.Or(first, r.id()), r.id()
	}
	return first, last
}

var errBadBatch = errors.New("the batch of tokens is malformed")

// IssueAll records the tokens of a batch that are not known yet, and counts them.
func (ts *Table) IssueAll(b Batch) (int, error) {
	var asked, fresh []record
	for last := ID(0); len(b) > 0 || asked == nil; {
		r, rest := cutToken(b)
		if r == nil || r.id() <= last {
			return 0, errBadBatch
		}
		asked, b, last = append(asked, r), rest, r.id()
	}
	for known := range ts.between(asked[0].id(), asked[len(asked)-1].id()) {
		for ; len(asked) > 0 && asked[0].id() <= known.id(); asked = asked[1:] {
			if asked[0].id() < known.id() {
				fresh = append(fresh, asked[0])
			}
		}
	}
	fresh = append(fresh, asked...)
	ts.put(fresh...)
	return len(fresh), nil
}
