package streamstore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

var longestMemo = strings.Repeat("𠮷", entry.MaxMemoRunes)

// streamOf makes stream 1 from entries that need only a kind and a memo.
func streamOf(count int, each func(i int) (entry.Kind, string)) *truth {
	entries := make([]entry.Entry, count)
	for i := range entries {
		at := testStart + entry.Time(i)*1e6
		entries[i] = entry.Entry{Stamp: entry.Stamp(at), AcceptedAt: at, From: entry.NewAccount(1, 1), To: entry.NewAccount(1, 2)}
		entries[i].Kind, entries[i].Memo = each(i)
	}
	return newTruth(1, entries)
}

func openReading(t *testing.T, memos bool) *Store {
	s := open(t, vfs.NewMem(), Options{Streams: 2}, nil)
	s.SetReadable(&Readable{BlockVersion: block.Format2, LastKind: entry.Roster, Memos: memos})
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

// A log of format 5 must replay to the refusals that it gave, so that format goes on blanking.
func TestWhichLongMemosAnOfferReports(t *testing.T) {
	kinds := []entry.Kind{entry.Payment, entry.Open, entry.Rename, entry.Limit, entry.Withdrawal, entry.Payment}
	stream := streamOf(len(kinds), func(i int) (entry.Kind, string) { return kinds[i], longestMemo })
	for _, memos := range []bool{false, true} {
		for _, e := range offer(t, openReading(t, memos), stream.plain(1, stream.count())).Held[0].Entries.Unpack(nil) {
			if want := e.Kind == entry.Open || memos && e.Kind != entry.Payment; want != (e.Memo == longestMemo) {
				t.Errorf("with Memos %t, a %s has a memo of %d bytes", memos, e.Kind, len(e.Memo))
			}
		}
	}
}

func TestAnOfferEndsOnceItKeepsManyBytesOfMemos(t *testing.T) {
	stream := streamOf(9*block.Size, func(i int) (entry.Kind, string) { return []entry.Kind{entry.Open, entry.Rename}[i%2], longestMemo })
	s, seen, held := openReading(t, true), 0, 0
	for pieces, more := stream.blocks, true; more; pieces = nil {
		in, bytes := offer(t, s, pieces...), 0
		for _, run := range in.Seen { // the held runs share their memory
			seen, bytes = seen+run.Count, bytes+len(run.Entries)-run.Count*entry.CanonicalHeader
		}
		before := held
		for _, run := range in.Held {
			held += strings.Count(string(run.Entries), longestMemo)
		}
		if bytes = max(bytes, (held-before)*entry.MaxMemoBytes); bytes > maxKeptBytes+block.Size*entry.MaxMemoBytes {
			t.Fatalf("an Offer kept %d MiB of memos", bytes>>20)
		}
		more = in.More
	}
	if seen != len(stream.entries) || held != len(stream.entries) {
		t.Errorf("of %d entries, %d were seen, and %d held with their memos", len(stream.entries), seen, held)
	}
}

func TestAStreamStopsAtAMemoThatCannotBeRead(t *testing.T) {
	for memo, kind := range map[string]entry.Kind{
		"": entry.Roster, "mars (slot 1) has moved": entry.Roster, "earth (slot 0) has left": entry.Roster, "sometimes": entry.Choice,
	} {
		stream := streamOf(9, func(i int) (entry.Kind, string) {
			if i == 4 {
				return kind, memo
			}
			return entry.Payment, ""
		})
		s := openReading(t, true)
		behindAGap := offer(t, s, stream.plain(4, 6))
		inTurn := offer(t, s, stream.plain(1, 3), stream.plain(4, 6), stream.plain(7, 9))
		for _, in := range []OfferResult{behindAGap, inTurn} {
			if len(in.Unreadable) != 1 || in.Unreadable[0].Number != 5 || in.Forks != nil || in.More {
				t.Errorf("the %s %q gave the unreadable %v, the forks %v and more %t", kind, memo, in.Unreadable, in.Forks, in.More)
			}
		}
		if len(behindAGap.Seen) > 0 || s.View().Count(1) != 3 {
			t.Errorf("the %s %q was taken in", kind, memo)
		}
	}
}
