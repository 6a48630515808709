package history

import (
	"iter"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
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
type Flows struct {
	// index also has rows for "no account", which are left out of every result.
	index rowIndex
	// These four are by row.
	sums     []sums
	remoteIn []uint64
	// began is what sums.in was after the last Take.
	began   []uint64
	touched []uint64 // a bit for each
	// carries has the high words of the sums that have passed 64 bits since the last Take.
	carries map[uint32]highWords

	list   []Flow
	packed entry.Packed
}

// sums has the low 64 bits of an account's totals. in starts from the net of all earlier flows, so
// in a Finalizer, which adds every entry, in less out is the account's balance.
type sums struct{ in, out uint64 }

type highWords struct{ in, out, remoteIn uint64 }

// Begin sets the accounts' starting balances.
func (fs *Flows) Begin(balances iter.Seq2[entry.Account, entry.Amount]) {
	for account, balance := range balances {
		row := fs.row(account)
		fs.sums[row].in, fs.began[row] = uint64(balance), uint64(balance)
		fs.index.mark(int(row/pageRows), 1<<(row%pageRows))
	}
}

// row gives the account's row, and makes room for it.
func (fs *Flows) row(a entry.Account) uint32 {
	row := fs.index.row(a)
	if more := fs.index.rows() - len(fs.sums); more > 0 {
		fs.sums = append(fs.sums, make([]sums, more)...)
		fs.remoteIn = append(fs.remoteIn, make([]uint64, more)...)
		fs.began = append(fs.began, make([]uint64, more)...)
		fs.touched = append(fs.touched, make([]uint64, more/pageRows)...)
	}
	return row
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
	for {
		if entries = entries[sumQuickly(fs, entries, nil, 0):]; len(entries) == 0 {
			return
		}
		fs.add(entries)
		entries = entries[entries.First().Size():]
	}
}

// add counts the first entry. It gives the payer's balance once the money has left, and before it arrives.
func (fs *Flows) add(entries entry.Packed) (balance entry.Amount) {
	h := entries.First()
	payer, payee, amount := h.From(), h.To(), uint64(h.Amount())
	fromRow, toRow := fs.row(payer), fs.row(payee)
	fs.touched[fromRow/pageRows] |= 1 << (fromRow % pageRows)
	fs.touched[toRow/pageRows] |= 1 << (toRow % pageRows)
	if !payer.None() && payer.Home() != payee.Home() && !entries.FirstHasRelease() || h.Kind() == entry.Cover && h.Stream() != payee.Home() {
		if fs.remoteIn[toRow] += amount; fs.remoteIn[toRow] < amount {
			fs.carry(toRow, highWords{remoteIn: 1})
		}
	}
	from, to := &fs.sums[fromRow], &fs.sums[toRow]
	if from.out += amount; from.out < amount {
		fs.carry(fromRow, highWords{out: 1})
	}
	balance = entry.Amount(from.in - from.out)
	if to.in += amount; to.in < amount {
		fs.carry(toRow, highWords{in: 1})
	}
	return balance
}

func (fs *Flows) carry(row uint32, more highWords) {
	if fs.carries == nil {
		fs.carries = map[uint32]highWords{}
	}
	high := fs.carries[row]
	fs.carries[row] = highWords{high.in + more.in, high.out + more.out, high.remoteIn + more.remoteIn}
}

// Take gives the flows since the last call, one for each account. They are valid until the next Take.
func (fs *Flows) Take() []Flow {
	list := fs.list[:0]
	for row, account := range fs.index.each(fs.touched) {
		var high highWords
		if fs.carries != nil {
			high = fs.carries[uint32(row)]
		}
		s := &fs.sums[row]
		if !account.None() {
			in := entry.Total{Hi: high.in, Lo: s.in}.Minus(entry.Total{Lo: fs.began[row]})
			list = append(list, Flow{account, in, entry.Total{Hi: high.out, Lo: s.out}, entry.Total{Hi: high.remoteIn, Lo: fs.remoteIn[row]}})
		}
		*s = sums{in: s.in - s.out}
		fs.began[row], fs.remoteIn[row] = s.in, 0
	}
	fs.markTouched()
	clear(fs.touched)
	fs.list, fs.carries = list, nil
	return list
}

// touchedRows counts the accounts that entries have named since the last Take, with "no account".
func (fs *Flows) touchedRows() (n int) {
	for _, set := range fs.touched {
		n += bits.OnesCount64(set)
	}
	return n
}

func (fs *Flows) markTouched() {
	for page, set := range fs.touched {
		if set != 0 {
			fs.index.mark(page, set)
		}
	}
}

func (fs *Flows) balances() iter.Seq2[entry.Account, entry.Amount] {
	return func(yield func(entry.Account, entry.Amount) bool) {
		fs.markTouched()
		for row, account := range fs.index.each(fs.index.inUse) {
			s := fs.sums[row]
			if !account.None() && !yield(account, entry.Amount(s.in-s.out)) {
				return
			}
		}
	}
}
