package holding

import (
	"cmp"
	"encoding/binary"
	"iter"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/calendar"
)

// A request to pay counts against its sender until it has expired and is a day old, so that neither a short expiry nor a
// decline makes room for another. These decide answers, so they are part of the format.
const (
	// MostUnpaid is how many that count one account can have with another, besides those that are known to be paid.
	MostUnpaid = 20
	// MostRequests includes the paid ones, since each new request looks them all up while other payments wait.
	MostRequests = 100
	countsFor    = 24 * time.Hour
)

// pairOf stands for two accounts where placeOf takes one.
func pairOf(from, to entry.Account) entry.Account {
	return entry.Account(xxh3.Hash(binary.LittleEndian.AppendUint64(nil, uint64(from)<<32|uint64(to))))
}

// Ask drafts the entry of a new request to pay.
func (r Records) Ask(q *request.Request, now entry.Time) (_ entry.Entry, refusal request.Reason, _ error) {
	until, refusal := q.Release.From(now)
	flooded, err := r.Floods(q.From, q.To, now)
	if flooded {
		refusal = cmp.Or(refusal, request.TooManyRequests)
	}
	return entry.Entry{Kind: entry.Ask, From: q.From, To: q.To, Memo: q.Memo, Extras: entry.Extra{Sum: q.Amount, Until: until}.Pack()}, refusal, err
}

// Floods reports whether an own account has too many requests to pay with another to make one more.
func (r Records) Floods(from, to entry.Account, now entry.Time) (bool, error) {
	var counted []entry.Number
	for record, err := range r.unexpired(byPair, pairOf(from, to), now, calendar.Place{}) {
		if err != nil {
			return false, err
		} else if record.Time == entry.Time(from) && record.Account == to {
			counted = append(counted, entry.Number(record.Amount))
		}
	}
	if len(counted) >= MostRequests {
		return true, nil
	}
	list, unpaid := answers, 0
	if to.Home() == from.Home() {
		list = sequels
	}
	// The newest are the likeliest to be unpaid, so a refusal takes few look-ups.
	for i := len(counted) - 1; unpaid < MostUnpaid && unpaid+i+1 >= MostUnpaid; i-- {
		paid := false
		if err := r.naming(list, r.Closings.Name(from.Home(), counted[i]), func(answer *calendar.Record, _ entry.ID) { paid = paid || answer.Amount > 0 }); err != nil {
			return false, err
		} else if !paid {
			unpaid++
		}
	}
	return unpaid >= MostUnpaid, nil
}

// Answer drafts the payment or the Decline of a request to pay, given its sequels.
func Answer(q *request.Request, ask *entry.Entry, earlier Sequels, now entry.Time) (_ entry.Entry, refusal request.Reason) {
	terms, kind := ask.Extras.Fields(), entry.Decline
	if q.Kind == request.Honour {
		kind = entry.Payment
	}
	switch {
	case ask.Kind != entry.Ask || ask.From != q.To || ask.To != q.From || kind == entry.Payment && q.Amount != terms.Sum:
		refusal = request.UnknownRequest
	case earlier.Count > 0:
		refusal = request.RequestAnswered
	case now >= terms.Until:
		refusal = request.RequestExpired
	}
	return entry.Entry{Kind: kind, From: q.From, To: q.To, Amount: q.Amount, Memo: q.Memo, Extras: entry.Extra{Other: *q.Of, Until: terms.Until}.Pack()}, refusal
}

func requestRecord(id entry.Account, ask *entry.Entry) calendar.Record {
	return calendar.Record{List: requests, Place: calendar.Place{At: placeOf(id, ask.Extras.Fields().Until), Stamp: ask.Stamp}, Stream: ask.From.Home(), Account: ask.To}
}

// everyAccount has each request that any account here has, so that a feed of many accounts finds their expiries in one place.
const everyAccount entry.Account = 0

// fileRequest lists a request for those of its accounts that are here.
func (k *Keeper) fileRequest(ask *entry.Entry) {
	for _, id := range []entry.Account{ask.From, ask.To} {
		if id.Home() == k.Home {
			k.Dated.File(requestRecord(id, ask))
		}
	}
	k.Dated.File(requestRecord(everyAccount, ask))
}

func (k *Keeper) bookRequest(n entry.Number, ask *entry.Entry) {
	k.fileRequest(ask)
	lapses := max(ask.Extras.Fields().Until, ask.AcceptedAt.Add(countsFor))
	at := calendar.Place{At: placeOf(pairOf(ask.From, ask.To), lapses), Stamp: ask.Stamp}
	k.Dated.File(calendar.Record{List: byPair, Place: at, Stream: k.Home, Time: entry.Time(ask.From), Account: ask.To, Amount: entry.Amount(n)})
}

// Hear follows another outpost's request to an account here, its answer to one from here, or its return that has no details, once that entry is held.
//
// The calendar drops another stream's records only if they were final, so a record can outlast its entry. Reads
// therefore check each against the stream. Such a record can only let a sender make one more request.
func (k *Keeper) Hear(e *entry.Entry) {
	if e.Kind == entry.Ask {
		k.fileRequest(e)
	} else {
		k.Dated.File(sequelRecord(answers, e))
	}
}

// Requests lists the requests to pay from or to an own account that expire in the tick of a time or later, soonest first, after a place.
func (r Records) Requests(id entry.Account, from entry.Time, after calendar.Place) iter.Seq2[*calendar.Record, error] {
	return r.unexpired(requests, id, from, after)
}

// Expiring lists the requests to pay of an own account, or of all if it is none, between two places such as ExpiryPlace gives.
func (r Records) Expiring(id entry.Account, after, upTo calendar.Place) iter.Seq2[*calendar.Record, error] {
	after.At, upTo.At = placeOf(id, 0)|after.At, placeOf(id, 0)|upTo.At
	return r.Calendar.Scan(calendar.Query{List: requests, After: after, UpTo: upTo})
}

// ExpiryPlace is the place of a request's record among the expiries, which is the same for every account.
func ExpiryPlace(record *calendar.Record) calendar.Place {
	return calendar.Place{At: record.At % Ticks, Stamp: record.Stamp}
}

// BeforeExpiry is the place before the requests that expire in the tick of a time.
func BeforeExpiry(t entry.Time) calendar.Place { return calendar.Place{At: placeOf(everyAccount, t)} }

// OtherHome gives the outpost besides this one at which a record's request has an account, or else this one.
func OtherHome(record *calendar.Record, home entry.Outpost) entry.Outpost {
	if record.Stream != home {
		return record.Stream
	}
	return record.Account.Home()
}

// Lists reports whether a record that Requests or Expiring gave for an account is that of an entry.
func Lists(record *calendar.Record, id entry.Account, e *entry.Entry) bool {
	return e.Kind == entry.Ask && (e.From == id || e.To == id || id == everyAccount) && *record == requestRecord(id, e)
}

// AnswerFromAfar gives the number of the entry by which the payer's outpost, which is another, has answered an own request to pay, or 0.
func (r Records) AnswerFromAfar(id entry.ID) (entry.Number, error) {
	found, err := r.namers(answers, id)
	if len(found) == 0 {
		return 0, err
	}
	return found[len(found)-1], err
}
