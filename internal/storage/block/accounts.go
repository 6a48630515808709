package block

import (
	"math/bits"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/lookup"
)

// The symbols of the payer and payee columns. The first two kinds need a model. An account
// that no other kind fits is a literal, which is written out in full.
const (
	accountRegular = 0                            // plus a place among the payer's regular payees
	accountRanked  = accountRegular + maxRegulars // plus a bucket, of the rank in the model, less one
	accountSame    = accountRanked + 32           // as the entry before
	accountNext    = accountSame + 1              // one more than the entry before
	accountRepeat  = accountNext + 1              // plus a bucket, of the place among the block's literal accounts
	accountLiteral = accountRepeat + 26           // plus the home; the number follows
	accountEnd     = accountLiteral + entry.MaxOutposts
)

// A literal account's number is below a limit for its home. The limit is sent, as a small
// float, before the block's first literal of that home.
const (
	limitShiftBits    = 5
	limitMantissaBits = 4
)

// popular is the rank up to which an account is cheap to name by its rank.
const popular = 64

func (e *encoder) putAccounts(entries []entry.Entry, m *Model) {
	e.literals.Reset(2 * len(entries))
	e.highest, e.limits = [entry.MaxOutposts]uint32{}, homeLimits{}
	payers, payees := e.accounts[0][:len(entries)], e.accounts[1][:len(entries)]
	for i := range entries {
		from, to := entries[i].From, entries[i].To
		payers[i], payees[i] = from, to
		e.highest[from.Home()] = max(e.highest[from.Home()], from.Number())
		e.highest[to.Home()] = max(e.highest[to.Home()], to.Number())
	}
	payerRanks, payeeRanks := e.ranks[0][:len(entries)], e.ranks[1][:len(entries)]
	m.payers.FindAll(payerRanks, payers)
	m.payees.FindAll(payeeRanks, payees)

	column := e.columns[payerColumn][:len(entries)]
	for i := range column {
		column[i] = accountRanked
	}
	e.putAccountColumn(column, payers, payerRanks)

	// The decoder knows a payer's regulars only if it was named by rank, or is the same again.
	var list regularList
	for i, symbol := range column {
		if symbol < accountSame {
			list = m.regularsOf(payerRanks[i])
		} else if symbol != accountSame {
			list = regularList{}
		}
		e.lists[i] = list
	}
	m.findRegulars(e.columns[payeeColumn][:len(entries)], e.lists[:len(entries)], payeeRanks)
	e.putAccountColumn(e.columns[payeeColumn][:len(entries)], payees, payeeRanks)
}

// putAccountColumn completes a column in which regular payees already have their symbols and
// all other rows have accountRanked. It writes all ranks before other extra bits, so that the
// decoder can read them in one tight loop.
func (e *encoder) putAccountColumn(column []byte, accounts []entry.Account, ranks []lookup.Rank) {
	unranked := e.unranked[:0]
	var last, lastStep entry.Account
	for i, a := range accounts {
		step, place := a-last, ranks[i]-1
		switch {
		case step <= 1 && (step == lastStep || place >= popular):
			// Popular accounts often follow each other by chance, and a second way to write
			// them would waste bits. So they use these symbols only when the step repeats.
			column[i] = accountSame + byte(step)
		case ranks[i] == 0:
			unranked = append(unranked, uint16(i))
		default:
			// A regular payee's number is zero, which has no low bits and the bucket zero.
			column[i] += e.extra.PutNumber(uint64(place) * uint64(column[i]/accountRanked))
		}
		last, lastStep = a, step
	}
	for _, i := range unranked {
		column[i] = e.putUnranked(accounts[i])
	}
}

func (e *encoder) putUnranked(a entry.Account) (symbol byte) {
	if place, known := e.literals.Add(a); known {
		return accountRepeat + e.extra.PutNumber(uint64(place-1))
	}
	home := a.Home()
	if e.limits[home] == 0 {
		shift := uint(max(bits.Len32(e.highest[home])-limitMantissaBits, 0))
		mantissa := uint64(e.highest[home]) >> shift
		e.extra.Put(uint64(shift)|mantissa<<limitShiftBits, limitShiftBits+limitMantissaBits)
		e.limits[home] = (mantissa + 1) << shift
	}
	e.extra.PutBelow(uint64(a.Number()), e.limits[home])
	return accountLiteral + byte(home)
}

// homeLimits has zero for a home whose limit has not been sent.
type homeLimits [entry.MaxOutposts]uint64

// stale reports whether the model seems out of date for the entries just coded. The sign is
// that accounts which it ranks as rare keep recurring.
func (e *encoder) stale(entries []entry.Entry) bool {
	const (
		sample = 512
		rare   = accountRanked + 18 // ranks beyond 512
	)
	e.literals.Reset(2 * sample)
	repeats := 0
	count := func(symbol byte, a entry.Account) {
		if symbol >= rare && symbol < accountSame {
			if _, known := e.literals.Add(a); known {
				repeats++
			}
		}
	}
	for i := max(len(entries)-sample, 0); i < len(entries); i++ {
		count(e.columns[payerColumn][i], entries[i].From)
		count(e.columns[payeeColumn][i], entries[i].To)
	}
	return repeats > sample/8
}

var rankSpans = new(entropy.SpanTable).With(accountRanked, accountSame-accountRanked, 1)

// takeAccounts decodes payers and payees. Like lookup.RankTable.FindAll, it works in passes so that
// cache misses overlap.
func (d *decoder) takeAccounts(n int, m *Model) {
	d.literals, d.limits = d.literals[:0], homeLimits{}
	column, regularsAt := d.columns[payerColumn][:n], d.regularsAt[:n]
	ranks := d.TakeNumbers(&d.numbers, column, rankSpans)[:n]
	if !lookUp(d.payers[:n], ranks, m.payers.Accounts) || !lookUp(regularsAt, ranks, m.regularsAt) {
		d.Failed = true
		return
	}
	for _, i := range d.takeAllUnranked(d.payers[:n], column) {
		if column[i] == accountSame && i > 0 {
			regularsAt[i] = regularsAt[i-1]
		}
	}

	column = d.columns[payeeColumn][:n]
	ranks = d.TakeNumbers(&d.numbers, column, rankSpans)[:n]
	regulars := m.regulars
	for i, s := range column {
		isRegular := uint64((int64(s) - accountRanked) >> 63)
		ranks[i] |= uint64(regulars[(regularsAt[i]+uint32(s))&uint32(isRegular)]) & isRegular
	}
	if !lookUp(d.payees[:n], ranks, m.payees.Accounts) {
		d.Failed = true
		return
	}
	d.takeAllUnranked(d.payees[:n], column)
}

// lookUp gives each rank's value, unless one is out of range.
func lookUp[T ~uint32](values []T, ranks []uint64, byRank []T) (ok bool) {
	values = values[:len(ranks)]
	for i, r := range ranks {
		if r >= uint64(len(byRank)) {
			return false
		}
		values[i] = byRank[r]
	}
	return true
}

// takeAllUnranked fills in the accounts that a column doesn't give by rank, and lists their places.
func (d *decoder) takeAllUnranked(accounts []entry.Account, column []byte) []uint16 {
	places := entropy.PlacesFrom(&d.places, column, accountSame)
	for _, i := range places {
		var last entry.Account
		if i > 0 {
			last = accounts[i-1]
		}
		accounts[i] = d.takeUnranked(column[i], last)
	}
	return places
}

func (d *decoder) takeUnranked(symbol byte, last entry.Account) entry.Account {
	switch {
	case symbol < accountRepeat:
		return last + entry.Account(symbol-accountSame)
	case symbol < accountLiteral:
		if place := d.TakeNumber(symbol - accountRepeat); place < uint64(len(d.literals)) {
			return d.literals[place]
		}
	case symbol < accountEnd:
		home := entry.Outpost(symbol - accountLiteral)
		if d.limits[home] == 0 {
			shift := d.Take(limitShiftBits)
			d.limits[home] = (d.Take(limitMantissaBits) + 1) << shift
		}
		if number := d.TakeBelow(d.limits[home]); number <= entry.MaxAccountNumber {
			d.literals = append(d.literals, entry.NewAccount(home, uint32(number)))
			return d.literals[len(d.literals)-1]
		}
	}
	d.Failed = true
	return 0
}
