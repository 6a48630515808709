package history

import (
	"cmp"
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/block"
)

// Shortfall is the money that an account has spent of credits which are missing. It needs it at or before the stamp By.
type Shortfall struct {
	Account entry.Account
	Amount  entry.Amount
	By      entry.Stamp
	// Spent is when the first entry that needs it was accepted. InTail is that entry's place in the Tail, from 1, or 0.
	Spent  entry.Time
	InTail int
	// tooLate counts the stamps up to By that are too close to a tail's debit for its credit to have had. The closer keeps no
	// room for such a debit's cover, so it must not go to a host that has only those stamps.
	tooLate entry.Stamp
}

// Rehearsal is a history that is yet to be made final.
type Rehearsal struct {
	// Counts is how many entries it has of each stream. Those of Tail follow in the stream Home.
	Counts []entry.Number
	Tail   []entry.Entry
	Home   entry.Outpost
	// Spendable is by outpost: the highest stamp of a credit from elsewhere that its entries can have spent.
	// A later credit makes up for nothing, since its home would count that money twice.
	Spendable []entry.Stamp
	// What an account needs of each host, what it needs of none, and what the Tail needs are separate shortfalls.
	Hosts Hosts
	// Unless ByDate is 0, a credit from elsewhere that is stamped after it counts only for debits that are dated no earlier.
	ByDate entry.Stamp
	// OnArrival has a bit for each outpost whose debits after ByDate count the earlier credits by their dates too.
	OnArrival uint64
	// Releaser is needed if any payment is dated.
	Releaser Releaser
	// Covers, if set, is raised to the memory that the shortfalls and their covers will take. The caller gives that back.
	Covers *memory.Share
}

const (
	// RehearsalBytesPerAccount is a row, its place in a list, and the index of scattered numbers.
	RehearsalBytesPerAccount = 56
	// bytesPerCover is a shortfall of 48 bytes and an entry of 72. The closer has up to three copies of each as it lays them out.
	bytesPerCover = 3 * (48 + 72)
)

// Play lists the shortfalls, those of each outpost in order. It goes forward from a point, at which the accounts have those balances.
func (r Rehearsal) Play(streams Streams, from Point, balances iter.Seq2[entry.Account, entry.Amount]) ([]Shortfall, error) {
	p := play{Rehearsal: r}
	for id, balance := range balances {
		a := p.accounts.At(id)
		a.money, a.began = balance, balance
	}
	if err := p.noteFinalDates(streams, from); err != nil {
		return nil, err
	}
	merge, err := NewMerge(streams, from.Counts, func(func()) bool { return false })
	if err != nil {
		return nil, err
	}
	for !merge.reached(r.Counts) {
		items, err := merge.Items(Endless, block.Size)
		if err != nil {
			return nil, err
		} else if len(items) == 0 {
			break
		}
		for _, it := range slices.DeleteFunc(items, func(it Item) bool { return it.Number > r.Counts[it.Outpost] }) {
			p.tailBefore(it.Stamp, it.Outpost)
			p.apply(it.Entry, it.Outpost, 0)
		}
	}
	p.tailBefore(Endless, 0)
	for home := range entry.Outpost(len(r.Counts)) {
		if p.outrun[home] {
			if err := p.playByDate(streams, from, home); err != nil {
				return nil, err
			}
		}
	}
	return p.short, nil
}

// play is a Rehearsal under way, which has applied so much of its Tail.
type play struct {
	Rehearsal
	applied  int
	short    []Shortfall
	accounts table.Table[struct {
		money, began entry.Amount
		short        int // the place of its latest shortfall, from 1
	}]
	// These are by outpost: the newest date of a credit that counts by its date, and whether a later debit is dated before that.
	newest [entry.MaxOutposts]entry.Time
	outrun [entry.MaxOutposts]bool
}

// tailBefore applies the entries of the Tail that sort before a stream's stamp.
func (p *play) tailBefore(stamp entry.Stamp, stream entry.Outpost) {
	for p.applied < len(p.Tail) && cmp.Or(cmp.Compare(p.Tail[p.applied].Stamp, stamp), cmp.Compare(p.Home, stream)) < 0 {
		p.applied++
		p.apply(&p.Tail[p.applied-1], p.Home, p.applied)
	}
}

func (p *play) apply(e *entry.Entry, stream entry.Outpost, inTail int) {
	payer := p.accounts.At(e.From)
	if payer.money -= e.Amount + e.Reserves(); payer.money < 0 && !e.From.None() {
		s := Shortfall{Account: e.From, By: min(e.Stamp-1, p.Spendable[stream]), Spent: e.AcceptedAt, InTail: inTail}
		if inTail != 0 && p.ByDate != 0 {
			s.tooLate = max(s.By-(e.Stamp-order.RoomForCovers), 0)
		}
		if i := payer.short - 1; i < 0 || p.Hosts.Of(&p.short[i]) != p.Hosts.Of(&s) || p.short[i].InTail == 0 && inTail != 0 {
			if needed := int64(len(p.short)+1) * bytesPerCover; p.Covers != nil && needed > p.Covers.Held() {
				p.Covers.Hold(needed)
			}
			p.short = append(p.short, s)
			payer.short = len(p.short)
		}
		p.short[payer.short-1].Amount -= payer.money
		payer.money = 0
	}
	p.outrun[stream] = p.outrun[stream] || !e.From.None() && e.AcceptedAt < p.newest[stream]
	p.credit(e, stream)
}

func (p *play) credit(e *entry.Entry, stream entry.Outpost) {
	if e.Dated() || e.Kind == entry.Release {
		p.creditDated(e, stream)
	} else if home := e.To.Home(); home == stream || int(home) < len(p.Spendable) && e.Stamp <= p.Spendable[home] {
		if p.accounts.At(e.To).money += e.Amount; home != stream && (p.byDate(e) || p.allByDate(home)) {
			p.newest[home] = max(p.newest[home], e.AcceptedAt)
		}
	}
}

// reached reports whether the merge has passed that many entries of every stream.
func (m *Merge) reached(counts []entry.Number) bool {
	for s, count := range counts {
		if m.cursors[s].count < count {
			return false
		}
	}
	return true
}
