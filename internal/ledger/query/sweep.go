package query

import (
	"math"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/storage/block"
)

// A read about many accounts would gain nothing from the index by account, since nearly every block has one of them. So it sweeps the streams.

const (
	// sweptPerPage ends a page that finds few entries after about 20 ms of decoding, so that other reads get their turn.
	sweptPerPage = 1 << 19
	// mostSweptBlocks is how many the store decodes side by side.
	mostSweptBlocks = 8
)

// sweep merges the entries that name any of some accounts of the outpost, in order of time and outpost.
type sweep struct {
	moment
	accounts     entry.AccountRanges
	byAcceptance bool
	// swept counts the entries that it has looked at.
	swept int
}

// sweptStream is a sweep's place in one stream.
type sweptStream struct {
	// found has the entries up to seen that are yet to be given, from next on.
	found []sweptEntry
	next  int
	seen  entry.Number
	// time is that of the next of those. If there is none, no entry that is yet to be found is earlier.
	time   int64
	blocks entry.Number
	// seenTime is the time of entry seen.
	seenTime int64
}

type sweptEntry struct {
	number entry.Number
	entry.Entry
}

func (w *sweep) has(a entry.Account) bool { return a.Home() == w.home && w.accounts.Has(a.Number()) }

func (w *sweep) timeOf(e *entry.Entry) int64 {
	if w.byAcceptance {
		return int64(e.AcceptedAt)
	}
	return int64(e.Stamp)
}

// fill adds the wanted entries between two cuts to a page, and moves done past them. It reports whether it got to the end.
func (w *sweep) fill(page *Page, limit int, done, end cut, wanted func(entry.Outpost, *sweptEntry) bool) (finished bool, _ error) {
	streams := make([]sweptStream, len(done))
	for s := range streams {
		streams[s] = sweptStream{seen: done[s], time: math.MinInt64, blocks: 1}
	}
	for {
		var st *sweptStream
		var s entry.Outpost
		for i := range streams {
			if done[i] < end[i] && (st == nil || streams[i].time < st.time) {
				st, s = &streams[i], entry.Outpost(i)
			}
		}
		switch {
		case st == nil:
			return true, nil
		case len(page.Rows) == limit, st.next == len(st.found) && w.swept >= sweptPerPage:
			return false, nil
		case st.next == len(st.found):
			if err := w.findMore(s, st, end[s]); err != nil {
				return false, err
			}
		default:
			if e := &st.found[st.next]; wanted(s, e) {
				if len(page.Rows) == cap(page.Rows) && len(page.Rows) >= limit/16 { // the page will probably be full
					page.Rows = append(make([]Row, 0, limit), page.Rows...)
				}
				page.Rows = append(page.Rows, w.row(s, e.number, e.Entry))
			}
			st.next++
		}
		if done[s], st.time = st.seen, st.seenTime; st.next < len(st.found) {
			done[s], st.time = st.found[st.next].number-1, w.timeOf(&st.found[st.next].Entry)
		}
	}
}

// findMore reads a stream's next blocks, and more of them each time while it finds little.
func (w *sweep) findMore(s entry.Outpost, st *sweptStream, last entry.Number) error {
	st.found, st.next = st.found[:0], 0
	err := w.view.Scan(s, entry.Range{First: st.seen + 1, Last: min(last, (st.seen/block.Size+st.blocks)*block.Size)}, func(entries []entry.Entry) {
		if len(st.found) >= block.Size/2 {
			return
		}
		for i := range entries {
			if e := &entries[i]; w.has(e.To) || w.has(e.From) {
				if len(st.found) == cap(st.found) && len(st.found) >= block.Size/64 { // the rest of the block will probably follow
					st.found = slices.Grow(st.found, len(entries)-i)
				}
				st.found = append(st.found, sweptEntry{st.seen + entry.Number(i+1), *e})
				if e.Memo != "" { // it would keep all its block's memos alive
					st.found[len(st.found)-1].Memo = strings.Clone(e.Memo)
				}
			}
		}
		st.seen, st.seenTime, w.swept = st.seen+entry.Number(len(entries)), w.timeOf(&entries[len(entries)-1]), w.swept+len(entries)
	})
	// A holder's sweep stays on its own thread, whose time its token is charged for.
	if st.blocks = min(2*st.blocks, mostSweptBlocks); len(st.found) >= block.Size/8 || w.accounts.Count() == 1 {
		st.blocks = max(st.blocks/4, 1)
	}
	return err
}

// addKeys gives their keys to the rows that the sweep's own accounts have made.
func (w *sweep) addKeys(rows []Row) (err error) {
	finder := banking.KeyFinder{Log: w.keyLog}
	defer finder.Close()
	var all strings.Builder // its strings stay as they are while it grows
	var space [entry.MaxKeyBytes]byte
	for i := range rows {
		row := &rows[i]
		maker := row.From
		if maker.None() {
			maker = row.To
		}
		if row.Outpost != w.home || row.Kind == entry.Cover { // a cover may share its serial with the entry after it
			continue
		}
		key := space[:0]
		if w.has(maker) {
			key, err = finder.AppendKey(key, w.drops.Serial(row.Number), false)
		}
		if err == nil && len(key) == 0 && row.Reserves() < 0 && w.has(row.To) {
			key, err = finder.AppendKey(key, w.drops.Serial(row.Number), true)
		}
		if err != nil {
			return err
		}
		all.Write(key)
		row.Key = all.String()[all.Len()-len(key):]
	}
	return nil
}
