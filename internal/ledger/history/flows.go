package history

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// Flow is what some entries moved into and out of one account.
type Flow struct {
	Account entry.Account
	In, Out entry.Total
	// RemoteIn is the part of In that other outposts paid or covered, but for dated payments.
	RemoteIn entry.Total
}

// Net is the change to the account's balance.
func (f *Flow) Net() entry.Amount { return entry.Amount(f.In.Lo - f.Out.Lo) }

// Flows sums entries by account. That is done in the background, so that giving
// a step its effect costs one update for each account, not two for each entry.
//
// An account's row takes a quarter of a cache line, since misses would otherwise take most of the time.
// There are rows only for a network whose accounts fit in the cache. Any other accounts have moves.
type Flows struct {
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

	moves moves
	// list and earlier are the results of the last two calls of Take.
	list, earlier []Flow
	packed        entry.Packed
	// largest is the most that a Take has needed of the present buffers, and smallTakes counts the last ones that needed far less.
	largest, smallTakes int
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

// Begin sets the starting balances of a new Flows. parallel, unless it is nil, shares work among threads.
func (fs *Flows) Begin(balances Balances, parallel func(n int, f func(i int))) {
	if fs.moves.parallel, fs.index.closed = parallel, balances.Count() > mostRows; fs.index.closed {
		return
	}
	for account, balance := range balances.FinalBalances {
		if row := fs.row(account); row != 0 {
			fs.sums[row].in, fs.began[row] = uint64(balance), uint64(balance)
		}
	}
}

// row gives the account's row, or 0 if it can't have one.
func (fs *Flows) row(a entry.Account) uint32 {
	if row := fs.index.find(a); row != 0 || fs.index.closed || !fs.index.grow(a) {
		return row
	}
	more := fs.index.rows() - len(fs.sums)
	fs.sums = append(fs.sums, make([]sums, more)...)
	fs.remoteIn = append(fs.remoteIn, make([]uint64, more)...)
	fs.began = append(fs.began, make([]uint64, more)...)
	fs.touched.Extend(fs.index.rows())
	return fs.index.find(a)
}

// Add counts entries of a stream.
func (fs *Flows) Add(stream entry.Outpost, entries []entry.Entry) {
	for part := range slices.Chunk(entries, finalAtOnce) {
		fs.packed = fs.packed[:0].Append(stream, part)
		fs.AddPacked(fs.packed)
	}
}

// AddPacked counts entries.
func (fs *Flows) AddPacked(entries entry.Packed) {
	fs.moves.squeeze()
	for {
		if fs.rowless() {
			entries = entries[fs.moves.addPayments(entries, 0):]
		}
		if entries = entries[sumQuickly(fs, entries, nil, 0):]; len(entries) == 0 {
			return
		}
		fs.add(entries, 0)
		entries = entries[entries.First().Size():]
	}
}

// rowless reports whether every account has moves.
func (fs *Flows) rowless() bool { return fs.index.closed && len(fs.sums) == 0 }

// add counts the first entry, which has some place among those with moves. It reports whether
// the entry overdraws a payer that has a row, once the money has left and before it arrives.
func (fs *Flows) add(entries entry.Packed, place uint32) (overdraws bool) {
	h := entries.First()
	payer, payee, amount, kind := h.From(), h.To(), uint64(h.Amount()), uint32(credit)
	dated := entries.FirstHasRelease() && h.Kind() == entry.Payment
	if !payer.None() && payer.Home() != payee.Home() && !dated || h.Kind() == entry.Cover && h.Stream() != payee.Home() {
		kind = remoteCredit
	}
	var fromRow, toRow uint32
	if !fs.rowless() {
		fromRow, toRow = fs.row(payer), fs.row(payee)
	}
	if fs.moves.makeRoom(); fromRow == 0 {
		fs.moves.add(payer, place<<kindBits+debit, amount)
	} else {
		overdraws = fs.debit(fromRow, amount) < 0 && !payer.None()
	}
	if toRow == 0 {
		fs.moves.add(payee, kind, amount)
	} else {
		fs.credit(toRow, amount, kind == remoteCredit)
	}
	return overdraws
}

func (fs *Flows) debit(row uint32, amount uint64) (balance entry.Amount) {
	fs.touched[row/pageRows] |= 1 << (row % pageRows)
	s := &fs.sums[row]
	if s.out += amount; s.out < amount {
		fs.carry(row, highWords{out: 1})
	}
	return entry.Amount(s.in - s.out)
}

func (fs *Flows) credit(row uint32, amount uint64, remote bool) {
	fs.touched[row/pageRows] |= 1 << (row % pageRows)
	if fs.sums[row].in += amount; fs.sums[row].in < amount {
		fs.carry(row, highWords{in: 1})
	}
	if !remote {
		return
	}
	if fs.remoteIn[row] += amount; fs.remoteIn[row] < amount {
		fs.carry(row, highWords{remoteIn: 1})
	}
}

func (fs *Flows) carry(row uint32, more highWords) {
	if fs.carries == nil {
		fs.carries = map[uint32]highWords{}
	}
	high := fs.carries[row]
	fs.carries[row] = highWords{high.in + more.in, high.out + more.out, high.remoteIn + more.remoteIn}
}

// Take gives the flows since the last call, one for each account. They outlast the next Take, so that
// they can be installed while the next step is summed, but not the one after.
func (fs *Flows) Take() []Flow {
	list := fs.earlier[:0]
	for row := range fs.touched.All {
		var high highWords
		if fs.carries != nil {
			high = fs.carries[uint32(row)]
		}
		s := &fs.sums[row]
		if account := fs.index.owner(row); !account.None() {
			in := entry.Total{Hi: high.in, Lo: s.in}.Minus(entry.Total{Lo: fs.began[row]})
			list = append(list, Flow{account, in, entry.Total{Hi: high.out, Lo: s.out}, entry.Total{Hi: high.remoteIn, Lo: fs.remoteIn[row]}})
		}
		*s = sums{in: s.in - s.out}
		fs.began[row], fs.remoteIn[row] = s.in, 0
	}
	clear(fs.touched)
	list = fs.moves.appendFlows(list)
	needed := max(len(list), (len(fs.moves.segments)-1)*segmentMoves)
	fs.list, fs.earlier, fs.carries = list, fs.list, nil
	fs.moves.clear()
	fs.shrinkAfter(needed)
	return list
}

// touchedRows counts the accounts that entries have named since the last Take, with "no account".
func (fs *Flows) touchedRows() int { return fs.touched.Count() + fs.moves.accounts() }

// balances lists the balances that aren't zero, given those at the last Take.
func (fs *Flows) balances(before Balances) iter.Seq2[entry.Account, entry.Amount] {
	return func(yield func(entry.Account, entry.Amount) bool) {
		var net table.Table[entry.Amount]
		for row := range fs.touched.All {
			*net.At(fs.index.owner(row)) = entry.Amount(fs.sums[row].in - fs.sums[row].out - fs.began[row])
		}
		for _, f := range fs.moves.appendFlows(nil) {
			*net.At(f.Account) = f.Net()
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
