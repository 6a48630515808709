package history

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Flow is what some entries moved into and out of one account.
type Flow struct {
	Account entry.Account
	In, Out entry.Total
	// RemoteIn is the part of In that other outposts paid.
	RemoteIn entry.Total
}

// Net is the change to the account's balance.
func (f *Flow) Net() entry.Amount { return entry.Amount(f.In.Lo - f.Out.Lo) }

// Flows sums entries by account. That is done in the background, so that giving
// a step its effect costs one update for each account, not two for each entry.
//
// Most of the time goes on cache misses. So an account's row takes a quarter of a cache line, and
// the rows of many entries are fetched before any is used, which lets the misses overlap.
type Flows struct {
	// index also has rows for "no account", which saves a branch for each entry.
	index rowIndex
	// These four are by row.
	sums     []sums
	remoteIn []uint64
	// began is what sums.in was after the last Take.
	began   []uint64
	touched []uint64 // a bit for each
	// carries has the high words of the sums that have passed 64 bits since the last Take.
	carries map[uint32]highWords

	list []Flow
	// The first prepared moves wait for apply.
	moves    [movesAtOnce]move
	prepared int
	packed   entry.Packed
}

// sums has the low 64 bits of an account's totals. in starts from the net of all earlier flows, so
// in a Finalizer, which adds every entry, in less out is the account's balance.
type sums struct{ in, out uint64 }

type highWords struct{ in, out, remoteIn uint64 }

// move is an entry whose accounts have been looked up.
type move struct {
	from, to uint32
	// remote is to if another outpost pays, and otherwise row 0, which belongs to no account.
	remote uint32
	// checked says that there is a payer, who must not be overdrawn.
	checked bool
	amount  entry.Amount
}

const movesAtOnce = 256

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

// Add counts entries.
func (fs *Flows) Add(entries []entry.Entry) {
	for part := range slices.Chunk(entries, movesAtOnce) {
		fs.packed = fs.packed[:0].Append(0, part)
		fs.AddPacked(fs.packed)
	}
}

// AddPacked counts entries.
func (fs *Flows) AddPacked(entries entry.Packed) {
	for len(entries) > 0 {
		entries = fs.prepare(entries)
		fs.apply()
	}
}

// prepare turns up to movesAtOnce entries into moves, starts to fetch their rows, and gives the entries that are left.
func (fs *Flows) prepare(entries entry.Packed) (rest entry.Packed) {
	n, at := 0, 0
	for ; n < movesAtOnce && at < len(entries); n++ {
		h := entries[at:].First()
		at += h.Size()
		payer, payee := h.From(), h.To()
		from, to := fs.index.paged(payer), fs.index.paged(payee)
		if from < pageRows || to < pageRows {
			from, to = fs.row(payer), fs.row(payee)
		}
		m := &fs.moves[n]
		m.from, m.to, m.remote, m.checked, m.amount = from, to, 0, !payer.None(), h.Amount()
		if m.checked {
			// The mask is all ones if the homes differ.
			m.remote = to & uint32(-int32(payer.Home()^payee.Home())>>31)
		}
	}
	fs.prepared = n
	fetch(fs.moves[:n], fs.sums, fs.remoteIn)
	return entries[at:]
}

// apply makes the prepared moves, and gives the first that overdraws an account, or -1.
func (fs *Flows) apply() (overdraft int) {
	moves := fs.moves[:fs.prepared]
	overdraft = -1
	all, remoteIn, touched := fs.sums, fs.remoteIn, fs.touched
	for i := range moves {
		m := &moves[i]
		from, to, amount := &all[m.from], &all[m.to], uint64(m.amount)
		touched[m.from/pageRows] |= 1 << (m.from % pageRows)
		touched[m.to/pageRows] |= 1 << (m.to % pageRows)
		if remoteIn[m.remote] += amount; remoteIn[m.remote] < amount {
			fs.carry(m.remote, highWords{remoteIn: 1})
		}
		if from.out += amount; from.out < amount {
			fs.carry(m.from, highWords{out: 1})
		}
		if int64(from.in-from.out) < 0 && m.checked && overdraft < 0 {
			overdraft = i
		}
		if to.in += amount; to.in < amount {
			fs.carry(m.to, highWords{in: 1})
		}
	}
	return overdraft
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

// accounts counts the rows in use.
func (fs *Flows) accounts() int {
	fs.markTouched()
	return fs.index.used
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
