package history

import (
	"iter"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// Flow is what some entries moved into and out of one account.
type Flow struct {
	Account entry.Account
	In, Out entry.Total
	// RemoteIn is the part of In that other outposts paid. It may overflow partway through a step,
	// as may a balance. Only the sum of the whole step has to fit.
	RemoteIn entry.Amount
}

// Net is the change to the account's balance.
func (f *Flow) Net() entry.Amount { return entry.Amount(f.In.Lo - f.Out.Lo) }

// Flows sums entries by account. That is done in the background, so that giving
// a step its effect costs one update for each account, not two for each entry.
//
// Most of the time goes on cache misses. So an account's sums take half a cache line, and are
// updated in a loop that knows every address beforehand, which lets the misses overlap.
type Flows struct {
	// sums also has a row for "no account", which saves a branch for each entry.
	sums    table.Table[sums]
	touched []uint64 // a bit for each index in sums
	list    []Flow
	moves   [movesAtOnce]move
}

type sums struct {
	// in and out are the low 64 bits of the totals. A carry is appended to Flows.list as a flow of
	// its own.
	in, out  uint64
	remoteIn entry.Amount
	// balance is the sum of all that was ever added. It is the account's real balance only in a
	// Finalizer, which adds every entry.
	balance entry.Amount
}

// move is an entry whose accounts have been looked up.
type move struct {
	from, to         uint32
	amount, remoteIn entry.Amount
}

const movesAtOnce = 256

// Begin sets the accounts' starting balances. Take lists accounts in the order in which they were
// first seen, so pass them in the order of the table that the flows will update.
func (fs *Flows) Begin(balances iter.Seq2[entry.Account, entry.Amount]) {
	for account, balance := range balances {
		fs.sums.At(account).balance = balance
	}
}

// Add counts entries.
func (fs *Flows) Add(entries []entry.Entry) {
	for part := range slices.Chunk(entries, movesAtOnce) {
		for i := range part {
			fs.moves[i] = fs.lookUp(&part[i])
		}
		fs.apply(len(part))
	}
}

// addItems is Add, and gives the first item that leaves its payer's balance negative, or nil.
func (fs *Flows) addItems(items []Item) *Item {
	for part := range slices.Chunk(items, movesAtOnce) {
		for i := range part {
			fs.moves[i] = fs.lookUp(part[i].Entry)
		}
		if i := fs.apply(len(part)); i < len(part) {
			return &part[i]
		}
	}
	return nil
}

func (fs *Flows) lookUp(e *entry.Entry) move {
	from, to := fs.sums.Index(e.From), fs.sums.Index(e.To)
	m := move{from: uint32(from), to: uint32(to), amount: e.Amount}
	if !e.From.None() {
		// The mask is all ones if the homes differ.
		m.remoteIn = e.Amount & (-entry.Amount(e.From.Home()^e.To.Home()) >> 63)
	}
	return m
}

// apply makes the first n moves, and gives the first that overdraws an account, or n.
func (fs *Flows) apply(n int) (overdraft int) {
	accounts, all := fs.sums.Slices()
	for len(fs.touched)<<6 < len(all) {
		fs.touched = append(fs.touched, 0)
	}
	overdraft, touched := n, fs.touched
	for i, m := range fs.moves[:n] {
		from, to := &all[m.from], &all[m.to]
		touched[m.from>>6] |= 1 << (m.from & 63)
		touched[m.to>>6] |= 1 << (m.to & 63)
		if from.balance -= m.amount; i < overdraft && from.balance < 0 && !accounts[m.from].None() {
			overdraft = i
		}
		if from.out += uint64(m.amount); from.out < uint64(m.amount) {
			fs.list = append(fs.list, Flow{Account: accounts[m.from], Out: entry.Total{Hi: 1}})
		}
		to.balance += m.amount
		to.remoteIn += m.remoteIn
		if to.in += uint64(m.amount); to.in < uint64(m.amount) {
			fs.list = append(fs.list, Flow{Account: accounts[m.to], In: entry.Total{Hi: 1}})
		}
	}
	return overdraft
}

// Take gives the flows since the last call. They are valid until the next Add or Take.
func (fs *Flows) Take() []Flow {
	list := fs.list
	accounts, all := fs.sums.Slices()
	for word, set := range fs.touched {
		for ; set != 0; set &= set - 1 {
			i := word<<6 + bits.TrailingZeros64(set)
			s := &all[i]
			list = append(list, Flow{accounts[i], entry.Total{Lo: s.in}, entry.Total{Lo: s.out}, s.remoteIn})
			*s = sums{balance: s.balance}
		}
	}
	clear(fs.touched)
	fs.list = list[:0]
	return slices.DeleteFunc(list, func(f Flow) bool { return f.Account.None() })
}

func (fs *Flows) balances() iter.Seq2[entry.Account, entry.Amount] {
	return func(yield func(entry.Account, entry.Amount) bool) {
		for account, s := range fs.sums.All() {
			if !account.None() && !yield(account, s.balance) {
				return
			}
		}
	}
}
