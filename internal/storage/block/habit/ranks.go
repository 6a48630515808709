package habit

import (
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/lookup"
)

// rankList is the ranks of one side's accounts. They have a channel of their own, so that a
// decoder can look many of them up ahead of need, and wait for memory only once.
type rankList struct {
	entropy.Channel
	all, left []lookup.Rank // when decoding
	touched   uint64
}

// decode reports whether data is a list of ranks below a limit.
func (l *rankList) decode(data []byte, limit int) bool {
	l.StartDecoding(1, data)
	l.all = l.all[:0]
	for range min(len(l.Columns[0].Symbols), maxRows) {
		l.all = append(l.all, lookup.Rank(l.Index(l.Number(0, 0)+1, limit)))
	}
	l.left = l.all
	return l.Finished()
}

// code works in both directions, like a channel's methods.
func (l *rankList) code(r lookup.Rank, m *Model, side int) lookup.Rank {
	if !l.Decoding {
		l.Number(0, uint64(r-1))
		return r
	}
	if len(l.left) == 0 {
		l.Failed = true
		return 0
	}
	if (len(l.all)-len(l.left))%lookAhead == 0 {
		next, accounts := l.left[:min(len(l.left), lookAhead)], m.Ranked[side].Accounts
		var touched uint64
		for _, r := range next {
			touched += uint64(accounts[r])
		}
		if l.touched = touched; side == payerSide {
			l.touched += m.Habits.touchPairsOf(next)
		}
	}
	r, l.left = l.left[0], l.left[1:]
	return r
}

func (l *rankList) usedUp() bool { return !l.Failed && len(l.left) == 0 }
