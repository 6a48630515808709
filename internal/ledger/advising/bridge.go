package advising

import (
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Bridge lets a receiver carry an advice on by itself. An author waits a light time for every watermark, and its
// advice then takes another. New entries and watermarks reach the receiver in one, behind the gap of the
// backlog. Where those entries follow an advice's counts without a break, the two together are a longer prefix
// of the history. That is an advice like any other, and the receiver is each new entry's second holder.
//
// Its fields are part of the stored format.
type Bridge struct {
	// From is the latest prefix that has cleared for every account. Awaited is a later one that has cleared for some.
	From    *advice.Header `json:",omitempty"`
	Awaited *advice.Header `json:",omitempty"`
}

// hear follows a chunk that has cleared. Every account has now cleared up to the stamp all.
func (b *Bridge) hear(h *advice.Header, all entry.Stamp) {
	awaited := b.Awaited
	b.Awaited = nil
	for _, h := range []*advice.Header{h, awaited} {
		switch {
		case h == nil || b.From != nil && h.Through <= b.From.Through:
		case h.Through <= all:
			b.From = h
		case b.Awaited == nil || h.Through < b.Awaited.Through:
			b.Awaited = h
		}
	}
}

// overtake forgets the prefixes that are final.
func (b *Bridge) overtake(final entry.Stamp) {
	if b.From != nil && b.From.Through <= final {
		b.From = nil
	}
	if b.Awaited != nil && b.Awaited.Through <= final {
		b.Awaited = nil
	}
}

// leastExtension spares decoding each stream's newest pieces at every step. Credits wait up to that much longer.
const leastExtension = entry.Stamp(5 * time.Second)

// extension is the credits between two prefixes of the history. It is void if to is nil.
type extension struct {
	from, to *advice.Header
	credits  []credit
}

type credit struct {
	to     entry.Account
	stamp  entry.Stamp
	amount entry.Amount
}

// extend finds the longest prefix that follows from a shorter one by about limit entries, up to the stamp latest.
func extend(from *advice.Header, view *streamstore.View, heard []order.Heard, latest entry.Stamp, limit int) (extension, error) {
	to := &advice.Header{Author: from.Receiver, Receiver: from.Receiver, LastClosing: from.LastClosing, Through: latest, Counts: make([]entry.Number, len(heard))}
	readable := make([]entry.Range, len(heard))
	for s := range entry.Outpost(len(heard)) {
		if readable[s] = (entry.Range{First: from.Counts[s] + 1}); s == to.Receiver {
			continue
		}
		readable[s].Last = min(view.ReadableAfter(s, from.Counts[s]), from.Counts[s]+entry.Number(limit/len(heard)))
		watermark, err := watermarkOf(view, s, readable[s], heard[s])
		if to.Through = min(to.Through, watermark); err != nil || to.Through < from.Through+leastExtension {
			return extension{}, err
		}
	}
	x := extension{from: from, to: to}
	for s := range entry.Outpost(len(heard)) {
		to.Counts[s] = from.Counts[s]
		err := view.ScanReadable(s, readable[s], func(e *entry.Entry) bool {
			if e.Stamp > to.Through {
				return false
			}
			if to.Counts[s]++; credits(e, to.Receiver) {
				x.credits = append(x.credits, credit{e.To, e.Stamp, e.Amount})
			}
			return true
		})
		if err != nil {
			return extension{}, err
		}
	}
	return x, nil
}

// watermarkOf gives a stamp up to which a stream has no entry beyond the readable ones.
func watermarkOf(view *streamstore.View, s entry.Outpost, readable entry.Range, heard order.Heard) (stamp entry.Stamp, err error) {
	for _, w := range append([]entry.Watermark{{Count: view.Count(s), Time: heard.Usable}}, heard.Waiting...) {
		if w.Count <= readable.Last {
			stamp = max(stamp, w.Time)
		}
	}
	if readable.First > readable.Last {
		return stamp, nil
	}
	last, _, err := view.Get(s, readable.Last)
	if !last.Extras.More() {
		stamp = max(stamp, last.Stamp)
	}
	return stamp, err
}

// totals adds the credits to what each account has cleared, which may include some of them already. It
// reports false if that isn't known of an account, because a restore has left it only what it had spent.
func (x *extension) totals(accounts *money.Accounts) (list []advice.Credit, known bool) {
	var sums table.Table[entry.Total]
	for _, c := range x.credits {
		through := accounts.Ahead(c.to).Through
		if through < x.from.Through {
			return nil, false
		}
		if c.stamp > through {
			sums.At(c.to).Add(c.amount)
		}
	}
	for id, sum := range sums.All() {
		list = append(list, advice.Credit{Account: id, Total: accounts.Credited(id).Plus(*sum)})
	}
	return list, true
}
