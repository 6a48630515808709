package paying

import (
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/booking"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/ledger/request"
)

// Bookkeeper makes the entries that say whose the accounts are (R29), and those that close a day (R30). Its methods need the lock.
type Bookkeeper struct {
	Own         *OwnStream
	Assignments *positions.State
	Days        *booking.State
	// recorded is the assignments' hash when every bank was last found among them, or 0. It only spares a step the search.
	recorded uint64
}

// note follows the own stream's entry n.
func (b *Bookkeeper) note(n entry.Number, e *entry.Entry) error {
	if e.Kind == entry.DayClose {
		return b.Days.Note(n, e)
	}
	a, err := positions.AssignmentOf(b.Own.Streams.Home, n, e)
	if a.ByName = b.Own.Format.Get() >= formats.V8; err == nil {
		b.Assignments.Add(a)
	}
	return err
}

// Cut forgets a stream's entries after kept.
func (b *Bookkeeper) Cut(stream entry.Outpost, kept entry.Number) {
	if b.Assignments.Cut(stream, kept); stream == b.Own.Streams.Home {
		b.Days.Cut(kept)
	}
}

// Upgraded reports whether every outpost is known to read the bookkeeper's entries.
func (b *Bookkeeper) Upgraded() bool { return b.Own.Streams.CommonFormat >= formats.V7 }

func (b *Bookkeeper) mayWrite() bool {
	ss := b.Own.Streams
	return b.Upgraded() && !b.Own.Recovery.Unfit() && !ss.Roster.Left.Has(ss.Home)
}

func (b *Bookkeeper) holdings() positions.Holdings {
	return positions.HoldingsAfter(b.Assignments.Items(), b.Own.Streams.Home, b.Own.Streams.OwnCount())
}

func (b *Bookkeeper) outpost() string { return b.Own.Streams.Names[b.Own.Streams.Home] }

// Assign gives a name those of some accounts that it lacks.
func (b *Bookkeeper) Assign(name string, accounts entry.AccountRanges) {
	b.write(name, accounts.Without(b.holdings()[name]))
}

func (b *Bookkeeper) write(name string, accounts entry.AccountRanges) {
	for r := range accounts.All {
		b.Own.Append(&request.Request{Kind: entry.Assign, Memo: entry.Assignment{Bank: name, AccountRange: r}.Memo()}, entry.Extras{})
	}
	b.Own.Flush()
}

// newName is for a bank that its operator has not named. No other has had it.
func (b *Bookkeeper) newName() string {
	n := 1
	for name := range b.holdings() {
		if strings.HasPrefix(name, strings.TrimSuffix(entry.UnnamedBank(b.outpost(), 1), "1")) {
			n++
		}
	}
	return entry.UnnamedBank(b.outpost(), n)
}

// Charter records the bank that has just been given its accounts, under a name unless that is "". before has the banks as they were.
func (b *Bookkeeper) Charter(name string, accounts entry.AccountRanges, before *banking.State) {
	if !b.mayWrite() {
		return
	}
	if b.Own.Format.Get() < formats.V8 {
		b.charterAsFormat7(name, accounts, before)
		return
	}
	c := before.Plan(name, accounts, b.holdings(), b.outpost())
	b.Own.Banks.Follow(c, before.NextID())
	if c.Name == "" {
		c.Name = b.newName()
	}
	b.Assign(c.Name, accounts)
	b.write(c.Name, c.Taken) // once more, or the stream would show these as an unnamed bank that has been given a name
	b.Assign(entry.NoBank(b.outpost()), c.Freed)
}

// charterAsFormat7 went by the banks' part, and not by the stream.
func (b *Bookkeeper) charterAsFormat7(name string, accounts entry.AccountRanges, before *banking.State) {
	rivals, known := before.Rivals(accounts), accounts // a restore may have lost the bank, and kept its entries
	if grown := before.GrownBy(accounts); grown != nil && b.holdings().NameOf(accounts) == "" {
		known = grown.Accounts
	}
	if name == "" && len(rivals) == 0 {
		name = b.holdings().NameOf(known)
	}
	if name == "" || name == entry.NoBank(b.outpost()) {
		name = b.newName()
	}
	b.Assign(name, accounts)
	for _, rival := range rivals {
		b.Assign(entry.NoBank(b.outpost()), rival.Accounts.Without(accounts))
	}
}

// RecordOldBanks records the banks that the stream says nothing of, since they began before every outpost read such entries.
// It leaves the others alone: after a restore the stream may know more of them than the banks' part does.
func (b *Bookkeeper) RecordOldBanks() {
	if len(b.Own.Banks.Banks) == 0 || !b.mayWrite() || b.recorded != 0 && b.recorded == b.Assignments.Hash() {
		return
	}
	var named []entry.AccountRange
	for name, accounts := range b.holdings() {
		if name != entry.NoBank(b.outpost()) {
			named = slices.AppendSeq(named, accounts.All)
		}
	}
	known := entry.RangesOf(named...)
	for _, bank := range b.Own.Banks.Banks {
		if !bank.Accounts.Overlaps(known) {
			b.Assign(b.newName(), bank.Accounts)
		}
	}
	b.recorded = b.Assignments.Hash()
}

// Closes gives the days that have been closed.
func (b *Bookkeeper) Closes() booking.Days {
	return b.Days.At(b.Own.Streams.Home, b.Own.Recovery.Closings)
}

// CloseDay books all that is held of every stream. If an entry can't be read it sets the own stream's Unread.
func (b *Bookkeeper) CloseDay() {
	ss, days := b.Own.Streams, b.Closes()
	day := days.Last().Day + 1
	before := days.Before(day)
	var books []entry.Booking
	for s := range entry.Outpost(ss.Outposts) {
		var err error
		count := ss.View.Count(s)
		if count > ss.Tip.Counts[s] { // any restore would drop half an atomic batch. One that is final is whole, and may be cold (R28)
			count, _, err = ss.View.Whole(s, count)
		}
		book := entry.Booking{Name: ss.Names[s], UpTo: b.Own.Recovery.Closings.Name(s, count)}
		if err == nil {
			book.Chain, err = ss.View.Chain(s, count)
		}
		if err != nil {
			b.Own.Unread = err
			return
		}
		books = append(books, book)
	}
	for _, earlier := range before.Books { // if this outpost was restored, it may have yet to get those entries again
		if s := earlier.UpTo.Stream; int(s) >= ss.Outposts {
			books = append(books, earlier)
		} else if earlier.UpTo.Number > books[s].UpTo.Number {
			books[s] = earlier
		}
	}
	own := books[ss.Home]
	others := slices.DeleteFunc(books, func(b entry.Booking) bool { return b.UpTo.Stream == ss.Home || b.UpTo.Number == 0 })
	for _, book := range append(others, own) {
		book.Day = day
		b.Own.Append(&request.Request{Kind: entry.DayClose, Memo: book.Memo()}, entry.Extras{})
	}
	b.Own.Flush()
}

// CloseLastDay comes before a leaver's last entry. If the outpost closes days, no entry of its accounts then stays unbooked.
func (b *Bookkeeper) CloseLastDay() {
	if b.Closes().Last().Day > 0 {
		b.CloseDay()
	}
}
