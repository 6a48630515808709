package ledger

import (
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
)

// account holds running totals, so that a balance costs the same however many
// entries are pending (R6). It fills one cache line.
type account struct {
	// available is kept for this outpost's own accounts only.
	available entry.Amount
	final     entry.Amount
	in, out   entry.Total
	// opened is the stamp of the account's opening, or 0 if that isn't held.
	opened entry.Stamp
	name   uint32
	frozen bool
	// changing says that the account is left out of the sum for now. Otherwise check is the end of its hash.
	changing bool
	check    uint16
}

// accounts is every account that a held entry mentions, at any outpost.
type accounts struct {
	table.Table[account]
	home  entry.Outpost
	names []string // append-only
	// sum is that of the hashes of all accounts but those that changed lists, by index.
	sum     uint64
	changed []int32
	// namedUpTo only saves searching: every number of the home outpost up to it has a row.
	namedUpTo uint32
	// warmed keeps the compiler from dropping the loads in warm.
	warmed entry.Stamp
}

// warmRows is how many rows' accounts are warmed at a time.
const warmRows = 64

// warm brings the rows' accounts into the processor's cache. In a loop this
// tight the misses overlap, where authorizing would take them one by one.
func (as *accounts) warm(rows []order) {
	var sum entry.Stamp
	for i := range rows {
		if a := as.Find(rows[i].From); a != nil {
			sum += a.opened
		}
		if a := as.Find(rows[i].To); a != nil {
			sum += a.opened
		}
	}
	as.warmed = sum
}

// known gives an account whose opening is held, or nil.
func (as *accounts) known(id entry.Account) *account {
	if a := as.Find(id); a != nil && a.opened != 0 {
		return a
	}
	return nil
}

func (as *accounts) open(e *entry.Entry) {
	a := as.At(e.To)
	a.opened, a.name = e.Stamp, uint32(len(as.names))
	as.names = append(as.names, strings.Clone(e.Memo))
}

// pend counts an entry of any stream as pending.
func (as *accounts) pend(e *entry.Entry) {
	if !e.From.None() {
		as.At(e.From).out.Add(e.Amount)
	}
	if !e.To.None() {
		as.At(e.To).in.Add(e.Amount)
	}
}

// pendAll is pend for entries that were summed beforehand.
func (as *accounts) pendAll(flows []history.Flow) {
	for i := range flows {
		a := as.At(flows[i].Account)
		a.in, a.out = a.in.Plus(flows[i].In), a.out.Plus(flows[i].Out)
	}
}

// unpend undoes pend, for an entry that is lost before it was ever held.
func (as *accounts) unpend(e *entry.Entry) {
	if !e.From.None() {
		as.At(e.From).out.Sub(e.Amount)
	}
	if !e.To.None() {
		as.At(e.To).in.Sub(e.Amount)
	}
}

// spend moves available money for an entry of the outpost's own stream. A
// credit from the same stream can be spent at once, as it sorts earlier.
func (as *accounts) spend(from, to entry.Account, amount entry.Amount) {
	if !from.None() {
		as.At(from).available -= amount
	}
	if !to.None() && to.Home() == as.home {
		as.At(to).available += amount
	}
}

// settle turns pending money final. Only now can a credit from another outpost be spent.
func (as *accounts) settle(flows []history.Flow) {
	for i := range flows {
		f := &flows[i]
		a := as.At(f.Account)
		a.final += f.Net()
		a.in, a.out = a.in.Minus(f.In), a.out.Minus(f.Out)
		if f.Account.Home() == as.home {
			a.available += f.RemoteIn
		}
	}
}

// finalBalances lists the final balances that aren't zero.
func (as *accounts) finalBalances(yield func(entry.Account, entry.Amount) bool) {
	for id, a := range as.All() {
		if a.final != 0 && !yield(id, a.final) {
			return
		}
	}
}
