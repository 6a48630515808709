package habit

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/lookup"
)

// rankList is the ranks of one side's accounts. They have a channel of their own, so that a
// decoder can look all of them up before it starts, and wait for memory only once.
type rankList struct {
	entropy.Channel
	all, left []lookup.Rank // when decoding
	touched   entry.Account
}

// decode reports whether data is a list of ranks among the accounts.
func (l *rankList) decode(data []byte, accounts []entry.Account) bool {
	l.StartDecoding(1, data)
	l.all = l.all[:0]
	for range min(len(l.Columns[0].Symbols), maxRows) {
		l.all = append(l.all, lookup.Rank(l.Index(l.Number(0, 0)+1, len(accounts))))
	}
	var touched entry.Account
	for _, r := range l.all {
		touched += accounts[r]
	}
	l.left, l.touched = l.all, touched
	return l.Finished()
}

// code works in both directions, like a channel's methods.
func (l *rankList) code(r lookup.Rank) lookup.Rank {
	switch {
	case !l.Decoding:
		l.Number(0, uint64(r-1))
	case len(l.left) == 0:
		l.Failed = true
	default:
		r, l.left = l.left[0], l.left[1:]
	}
	return r
}

func (l *rankList) usedUp() bool { return !l.Failed && len(l.left) == 0 }
