package history

import (
	"iter"
	"math/bits"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// Lister turns a step's entries into Moves, in the background.
//
// In a network whose accounts fit in the cache, a step names each of them many times, so it sums them first in rows of its own.
// Those take a quarter of a cache line. The entries of any other accounts are listed as they come.
type Lister struct {
	// index also has rows for "no account", which are left out of every result.
	index rowIndex
	// These four are by row.
	sums     []sums
	remoteIn []uint64
	// began is what sums.in was after the last Take.
	began   []uint64
	touched table.Bits
	// carries has the high words of the sums that have passed 64 bits since the last Take.
	carries map[uint32]highWords

	// lists take turns: one is being filled, while the other reaches the accounts.
	lists [2]Moves
	turn  int
	// filling says that the list whose turn it is has been cleared.
	filling bool
	// nones has a bit for each outpost whose "no account" has been named, and has no row.
	nones    uint64
	scratch  []*scratch
	parallel func(n int, f func(i int))
}

// sums has the low 64 bits of an account's totals. in starts from the net of all earlier flows, so
// in a Finalizer, which adds every entry, in less out is the account's balance.
type sums struct{ in, out uint64 }

type highWords struct{ in, out, remoteIn uint64 }

// Balances is the accounts' final balances, with every step settled but the one that is running.
type Balances interface {
	// These may be called from any goroutine.

	Count() int
	// FinalBalances lists those that aren't zero.
	FinalBalances(yield func(entry.Account, entry.Amount) bool)
	ReadFinal(accounts []entry.Account, into []entry.Amount)
}

// Begin sets the starting balances of a new Lister. parallel, unless it is nil, shares work among threads.
func (l *Lister) Begin(balances Balances, parallel func(n int, f func(i int))) {
	if l.parallel, l.index.closed = parallel, balances.Count() > mostRows; l.index.closed {
		return
	}
	for account, balance := range balances.FinalBalances {
		if row := l.row(account); row != 0 {
			l.sums[row].in, l.began[row] = uint64(balance), uint64(balance)
		}
	}
}

// row gives the account's row, or 0 if it can't have one.
func (l *Lister) row(a entry.Account) uint32 {
	if row := l.index.find(a); row != 0 || l.index.closed || !l.index.grow(a) {
		return row
	}
	more := l.index.rows() - len(l.sums)
	l.sums = append(l.sums, make([]sums, more)...)
	l.remoteIn = append(l.remoteIn, make([]uint64, more)...)
	l.began = append(l.began, make([]uint64, more)...)
	l.touched.Extend(l.index.rows())
	return l.index.find(a)
}

// moves gives the list that is being filled.
func (l *Lister) moves() *Moves {
	if !l.filling {
		l.lists[l.turn].clear()
		l.filling = true
	}
	return &l.lists[l.turn]
}

// Add counts entries.
func (l *Lister) Add(entries entry.Packed) {
	for {
		if entries = entries[l.addPayments(entries, nil, 0):]; len(entries) == 0 {
			return
		}
		l.add(entries)
		entries = entries[entries.First().Size():]
	}
}

// addPayments is add for the ordinary entries that come first, and gives their size. Given
// streams and their gross sums, it is Finalizer.settle for such entries that are sound payments.
func (l *Lister) addPayments(entries entry.Packed, gross []entry.Total, streams int) (size int) {
	if l.rowless() {
		return l.moves().addPayments(entries, gross, streams)
	}
	return sumQuickly(l, entries, gross, streams)
}

// rowless reports whether no account has a row.
func (l *Lister) rowless() bool { return l.index.closed && len(l.sums) == 0 }

// add counts the first entry. It reports whether that overdraws a payer that has a row, once the money has left and before it arrives.
func (l *Lister) add(entries entry.Packed) (overdraws bool) {
	h := entries.First()
	payer, payee, amount := h.From(), h.To(), uint64(h.Amount())
	kind := creditKind(h.Kind(), payer, payee, h.Stream(), entries.FirstHasRelease() && h.Kind() == entry.Payment)
	fromRow, toRow := l.row(payer), l.row(payee)
	if fromRow == 0 {
		l.list(payer, Debit, amount)
	} else {
		overdraws = l.debit(fromRow, amount) < 0 && !payer.None()
	}
	if toRow == 0 {
		l.list(payee, kind, amount)
	} else {
		l.credit(toRow, amount, kind == RemoteCredit)
	}
	return overdraws
}

func (l *Lister) list(a entry.Account, kind MoveKind, amount uint64) {
	if a.None() {
		l.nones |= 1 << a.Home()
	} else {
		l.moves().add(a, kind, entry.Total{Lo: amount})
	}
}

func (l *Lister) debit(row uint32, amount uint64) (balance entry.Amount) {
	l.touched[row/pageRows] |= 1 << (row % pageRows)
	s := &l.sums[row]
	if s.out += amount; s.out < amount {
		l.carry(row, highWords{out: 1})
	}
	return entry.Amount(s.in - s.out)
}

func (l *Lister) credit(row uint32, amount uint64, remote bool) {
	l.touched[row/pageRows] |= 1 << (row % pageRows)
	if l.sums[row].in += amount; l.sums[row].in < amount {
		l.carry(row, highWords{in: 1})
	}
	if !remote {
		return
	}
	if l.remoteIn[row] += amount; l.remoteIn[row] < amount {
		l.carry(row, highWords{remoteIn: 1})
	}
}

func (l *Lister) carry(row uint32, more highWords) {
	if l.carries == nil {
		l.carries = map[uint32]highWords{}
	}
	high := l.carries[row]
	l.carries[row] = highWords{high.in + more.in, high.out + more.out, high.remoteIn + more.remoteIn}
}

// Take gives the moves since the last call. They stay as they are until entries are added after the next Take, so that they can reach
// the accounts while the next step is listed.
func (l *Lister) Take() *Moves {
	moves := l.moves()
	for row := range l.touched.All {
		var high highWords
		if l.carries != nil {
			high = l.carries[uint32(row)]
		}
		s := &l.sums[row]
		if account := l.index.owner(row); !account.None() {
			in := entry.Total{Hi: high.in, Lo: s.in}.Minus(entry.Total{Lo: l.began[row]})
			moves.addFlow(&Flow{account, in, entry.Total{Hi: high.out, Lo: s.out}, entry.Total{Hi: high.remoteIn, Lo: l.remoteIn[row]}})
		}
		*s = sums{in: s.in - s.out}
		l.began[row], l.remoteIn[row] = s.in, 0
	}
	clear(l.touched)
	l.turn, l.filling, l.carries, l.nones = 1-l.turn, false, nil, 0
	return moves
}

// namesAtMost reports whether the entries since the last Take have named no more than so many accounts, with "no account".
func (l *Lister) namesAtMost(most int) bool {
	moves, named := l.moves(), l.touched.Count()+bits.OnesCount64(l.nones)
	for shard := 0; shard < Shards && named <= most && moves.len > 0; shard++ {
		named += l.scratchFor(1)[0].accounts(moves.shards[shard])
	}
	return named <= most
}

// balances lists the balances that aren't zero, given those at the last Take.
func (l *Lister) balances(before Balances) iter.Seq2[entry.Account, entry.Amount] {
	return func(yield func(entry.Account, entry.Amount) bool) {
		var net table.Table[entry.Amount]
		for row := range l.touched.All {
			*net.At(l.index.owner(row)) = entry.Amount(l.sums[row].in - l.sums[row].out - l.began[row])
		}
		for account, m := range l.moves().All {
			*net.At(account) += m.Net()
		}
		for account, balance := range before.FinalBalances {
			if more := net.Find(account); more != nil {
				balance, *more = balance+*more, 0
			}
			if balance != 0 && !yield(account, balance) {
				return
			}
		}
		for account, balance := range net.All() {
			if *balance != 0 && !account.None() && !yield(account, *balance) {
				return
			}
		}
	}
}
