package request

import "meridian.example/meridian/internal/base/entry"

// MaxListedMatches is how many of a request's matches are listed. All are counted.
const MaxListedMatches = 10

// FullyListedRows is how many possible duplicates of one batch have that many listed. The
// rest list only the newest, or a full batch's answer would be twenty times its request.
const FullyListedRows = 16

// Matches is the guarded entries that have a request's fields. Nothing tells which of
// them the request made, if any.
type Matches struct {
	// Count is 0 before Format3, which guards only the newest and so can't count.
	Count int
	// Newest lists them, newest first. It is empty if there are none.
	Newest []Match
}

// Match is one guarded entry.
type Match struct {
	ID         entry.ID
	AcceptedAt entry.Time
}
