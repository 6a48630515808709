package holding

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Keeper gives holds their effect on accounts.
type Keeper struct {
	*State
	Home     entry.Outpost
	Accounts *money.Accounts
	Dated    *dating.State
	// Decoded counts the bytes of the calendar that commands have gone through since the ledger last added them to its work.
	Decoded int
}

// Book follows own entry n. It comes before the accounts' booking, so that a capture spends what it frees.
func (k *Keeper) Book(n entry.Number, e *entry.Entry) {
	if more := e.Reserves(); more != 0 {
		k.Reserve(e.From, more)
	}
	switch x := e.Extras.Fields(); {
	case e.Kind == entry.Hold:
		at := calendar.Place{At: int64(x.Until), Stamp: e.Stamp}
		k.Dated.File(calendar.Record{List: expiries, Place: at, Stream: k.Home, Time: x.Until, Account: e.To, Amount: entry.Amount(n)})
		k.Dated.File(calendar.Record{List: expiringSums, Place: at, Stream: k.Home, Time: x.Until, Account: e.From, Amount: x.Sum})
		for i, id := range [...]entry.Account{e.From, e.To} {
			if i == 0 || id.Home() == k.Home && id != e.From {
				at.At = placeOf(id, x.Until)
				k.Dated.File(calendar.Record{List: byAccount, Place: at, Stream: k.Home, Time: x.Until, Amount: entry.Amount(n)})
			}
		}
		k.expireAgain(x.Until)
	case e.Kind == entry.Ask:
		k.bookRequest(n, e)
	case x.Other != entry.ID{}:
		k.Dated.File(sequelRecord(sequels, e))
	}
}

// Reserve adds to what an account has on hold. Even 0 gives it a row, which tells a rewind that it has had holds.
func (k *Keeper) Reserve(id entry.Account, more entry.Amount) {
	if k.held.Set(id, k.held.Get(id)+sum(more)); id.Home() == k.Home {
		k.Accounts.Reserve(id, more)
	}
}

// expireAgain allows for an open hold with that expiry, which a restore can bring about after the time has passed.
func (k *Keeper) expireAgain(until entry.Time) {
	if int64(until) <= k.expired.At {
		k.expired = calendar.Place{At: int64(until)}
	}
}

// Rewind undoes a stream's entries after kept, while they are still held. The calendar drops its records by itself.
func (k *Keeper) Rewind(held *streamstore.View, stream entry.Outpost, kept entry.Number) error {
	if k.unused() {
		return nil
	}
	return eachChange(held, stream, kept, func(e *entry.Entry) {
		if k.Reserve(e.From, -e.Reserves()); stream == k.Home {
			k.expireAgain(e.Extras.Fields().Until)
		}
	})
}

// eachChange visits the entries after a number that place or end a hold.
func eachChange(held *streamstore.View, stream entry.Outpost, after entry.Number, visit func(*entry.Entry)) error {
	return held.Scan(stream, entry.Range{First: after + 1, Last: held.Count(stream)}, func(entries []entry.Entry) {
		for i := range entries {
			if entries[i].Reserves() != 0 {
				visit(&entries[i])
			}
		}
	})
}

// HeldAfter captures what each account had on hold after the first counts entries of the streams. A rehearsal must
// leave that money out, or it would hide a spent credit that was lost. The result must be called, and needs no lock.
func (s *State) HeldAfter(held *streamstore.View, counts []entry.Number) func() (*table.Table[entry.Amount], error) {
	now := s.held.Frozen(s.Lock)
	return func() (_ *table.Table[entry.Amount], err error) {
		then := new(table.Table[entry.Amount])
		for id, amount := range now {
			*then.At(id) = entry.Amount(*amount)
		}
		for stream := 0; stream < len(counts) && then.Len() > 0 && err == nil; stream++ {
			err = eachChange(held, entry.Outpost(stream), counts[stream], func(e *entry.Entry) { *then.At(e.From) -= e.Reserves() })
		}
		return then, err
	}
}
