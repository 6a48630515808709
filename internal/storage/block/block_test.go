package block

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block/lookup"
)

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// roundTrip checks that entries survive, between prefixes that must too, and returns their encoding.
// It also checks the habits' coding, whether or not the encoder would choose it.
func roundTrip(t failer, entries []entry.Entry, m *Model) []byte {
	t.Helper()
	survives(t, Format1.Encode([]byte{7}, entries, m), entries, m)
	survives(t, byHabits(t, []byte{7}, entries, m), entries, m)
	return survives(t, NewestFormat.Encode([]byte{7}, entries, m), entries, m)
}

func byHabits(t failer, dst []byte, entries []entry.Entry, m *Model) []byte {
	t.Helper()
	if m == nil {
		m = noModel
	}
	e := encoders.Get().(*encoder)
	h := &e.habits
	defer encoders.Put(e)
	defer h.Release()
	m.prepare()
	if e.format = Format2; !h.Encode(entries, &m.Model) {
		t.Fatalf("the habits' ways don't work out to the entries")
	}
	return e.encode(dst, entries, m, h)
}

func survives(t failer, data []byte, entries []entry.Entry, m *Model) []byte {
	t.Helper()
	earlier := entry.Entry{Memo: "earlier"}
	dirty := slices.Repeat([]entry.Entry{earlier}, 1+len(entries))
	got, err := Decode(dirty[:1], data[1:], m)
	if err != nil || data[0] != 7 || len(got) != 1+len(entries) || got[0] != earlier {
		t.Fatalf("%d entries came back as %d: %v", len(entries), len(got)-1, err)
	}
	packed, n, err := DecodePacked(entry.Packed{7}, 3, data[1:], m)
	if err != nil || n != len(entries) || !bytes.Equal(packed, entry.Packed{7}.Append(3, entries)) {
		t.Fatalf("%d entries came back packed as %d others: %v", len(entries), n, err)
	}
	for i, want := range entries {
		if got[1+i] != want {
			t.Fatalf("entry %d is %+v, want %+v", i, got[1+i], want)
		}
	}
	for _, a := range []entry.Account{entries[0].From, entries[len(entries)/2].To, 12345} {
		if got, err := Mentions(data[1:], m, a); err != nil || !slices.Equal(got, MentionsAmong(entries, a)) {
			t.Fatalf("account %d has the mentions %+v: %v", a, got, err)
		}
	}
	return data[1:]
}

// anyEntries mixes arbitrary values with the patterns that the codec looks for.
func anyEntries(t *rapid.T) []entry.Entry {
	number := rapid.OneOf(rapid.Int64(), rapid.Int64Range(-2, 9), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64}))
	account := rapid.OneOf(rapid.Uint32(), rapid.Uint32Range(0, 6))
	memo := rapid.OneOf(rapid.Just(""), rapid.StringMatching(`[ab]?[0-9]{0,40} ?[0-9]{0,2}`), rapid.StringMatching(`[a-c0-2]{2}-[019]{1,3}`),
		rapid.StringMatching(`((for|the|rent|[a-z]{9})? ){1,20}`),
		rapid.Map(rapid.SliceOfN(rapid.Byte(), 0, entry.MaxMemoBytes), func(b []byte) string { return string(b) }))
	tick := rapid.SampledFrom([]int64{1, int64(millisecond), 250 * int64(millisecond), 1e9}).Draw(t, "tick")
	unit := int64(rapid.SampledFrom(units[:]).Draw(t, "unit"))

	var e entry.Entry
	var entries []entry.Entry
	for range rapid.IntRange(1, 40).Draw(t, "runs") {
		gap, lead := entry.Time(number.Draw(t, "gap")*tick), entry.Stamp(number.Draw(t, "lead"))
		e.Kind = entry.Kind(rapid.OneOf(rapid.Just[byte](0), rapid.ByteMax(entry.Extended-1)).Draw(t, "kind"))
		e.Extras = rapid.OneOf(rapid.Just(entry.Extra{}), rapid.Make[entry.Extra]()).Draw(t, "extra").Pack()
		e.From, e.To = entry.Account(account.Draw(t, "from")), entry.Account(account.Draw(t, "to"))
		e.Amount = entry.Amount(number.Draw(t, "amount") * rapid.SampledFrom([]int64{1, unit}).Draw(t, "scale"))
		e.Memo = memo.Draw(t, "memo")
		counting, step := rapid.Bool().Draw(t, "counting"), entry.Account(rapid.IntRange(0, 2).Draw(t, "step"))
		for range rapid.SampledFrom([]int{1, 1, 1, 1, 2, 3, 30, 1500}).Draw(t, "length") {
			e.AcceptedAt, e.To = e.AcceptedAt+gap, e.To+step
			if e.Stamp++; !counting {
				e.Stamp = entry.Stamp(e.AcceptedAt) + lead
			}
			entries = append(entries, e)
		}
	}
	return entries[:min(len(entries), Size)]
}

func TestAnyEntriesSurvive(t *testing.T) {
	longtest.Slow(t)
	rapid.Check(t, func(t *rapid.T) {
		entries, others := anyEntries(t), anyEntries(t)
		if NeedsModel(roundTrip(t, entries, nil)) {
			t.Fatalf("a plain run needs a model")
		}
		trained := trainOn(append(others, entries[:len(entries)/2]...))
		loaded := must(UnmarshalModel(must(trained.MarshalBinary())))
		if !bytes.Equal(roundTrip(t, entries, trained), roundTrip(t, entries, loaded)) {
			t.Fatalf("a stored model codes differently")
		}
	})
}

func TestLongestMemosSurvive(t *testing.T) {
	entries := source(workload.LongMemos, 0).Append(nil, Size)
	for i := range entries {
		entries[i].Memo = strings.Repeat(entries[i%1000].Memo, 20)[:entry.MaxMemoBytes]
	}
	roundTrip(t, entries, nil)
}

// No outpost makes such a memo, but a faulty one could send it.
func TestMemoThatNoHeaderFitsIsRefused(t *testing.T) {
	data := Format1.Encode(nil, []entry.Entry{{Memo: strings.Repeat("x", 1<<16)}, {}}, nil)
	if packed, _, err := DecodePacked(nil, 0, data, nil); err == nil {
		t.Fatalf("it was packed in %d bytes", len(packed))
	}
}

func TestNoWorseThanRowsUnderZstd(t *testing.T) {
	payroll := source(workload.Reference, 0).Append(nil, Size)
	for i := range payroll {
		e := &payroll[i]
		e.From, e.To, e.Amount, e.Memo = 77, entry.Account(100+i), 2500_00, "Wages 2060-01, run 17"
	}
	type run struct {
		entries []entry.Entry
		model   *Model
	}
	reference := train(source(workload.Reference, 0), 14)
	runs := map[string]run{"payroll": {payroll, reference}}
	for _, v := range workload.Variants {
		s := source(v, 0)
		own := train(s, 14)
		entries := s.Append(nil, Size)
		runs[string(v)+" with its own model"] = run{entries, own}
		runs[string(v)+" with the reference model"] = run{entries, reference}
		for _, n := range []int{10, 300, Size} {
			runs[fmt.Sprint(v, " plain ", n)] = run{entries[:n], nil}
		}
	}
	for name, r := range runs {
		if got, limit := len(roundTrip(t, r.entries, r.model)), len(rowsUnderZstd(nil, r.entries)); got > limit {
			t.Errorf("%s: %d entries take %d bytes, and %d as rows", name, len(r.entries), got, limit)
		}
	}
}

func TestReferenceIsNearItsEntropy(t *testing.T) {
	longtest.Slow(t)
	mean := 0.0
	for home := range entry.Outpost(population.Outposts()) {
		mean += population.Share(home) * BytesPerEntry(source(workload.Reference, home))
	}
	if mean > 4.23 {
		t.Errorf("%.3f bytes a payment", mean)
	}
}

func TestStaleModelGivesWayToPlain(t *testing.T) {
	m := train(source(workload.Reference, 0), 14)
	hot := source(workload.MovingHotSet, 0)
	train(hot, 100)
	if NeedsModel(Format1.Encode(nil, hot.Append(nil, Size), m)) {
		t.Error("a new hot set was coded by the old ranks")
	}
}

func TestLeadsAndPromisesCostAlmostNothing(t *testing.T) {
	entries := source(workload.Reference, 0).Append(nil, Size)
	usual := len(roundTrip(t, entries, nil))
	const lead = 22*60e9 + 123
	var stamp entry.Stamp
	for i := range entries {
		if i == Size/2 {
			stamp += 14 * 24 * 3600e9
		}
		stamp = max(entry.Stamp(entries[i].AcceptedAt)+lead, stamp+1)
		entries[i].Stamp = stamp
	}
	if got := len(roundTrip(t, entries, nil)); got > usual+32 {
		t.Errorf("%d bytes, against %d without", got, usual)
	}
}

func TestDecodeRefusals(t *testing.T) {
	s := source(workload.Reference, 0)
	m, other := train(s, 1), train(s, 1)
	data := roundTrip(t, s.Append(nil, 50), m)
	for _, wrong := range []*Model{nil, other} {
		if _, err := Decode(nil, data, wrong); !errors.Is(err, ErrModel) {
			t.Errorf("wrong model: %v", err)
		}
	}
	for n := range data {
		if got, err := Decode(nil, data[:n], m); err == nil || len(got) > 0 {
			t.Errorf("the first %d of %d bytes gave %d entries and %v", n, len(data), len(got), err)
		}
	}
	if _, err := Decode(nil, append(data, 0), m); err == nil {
		t.Error("a byte too many passed")
	}
	data[0] += 1 << 4
	if _, err := Decode(nil, data, m); !errors.Is(err, disk.ErrVersion) {
		t.Errorf("a later block format: %v", err)
	}
	stored := m.stored()
	stored[0]++
	if _, err := UnmarshalModel(stored); !errors.Is(err, disk.ErrVersion) {
		t.Errorf("a later model format: %v", err)
	}
}

func TestModelIsSharedSafely(t *testing.T) {
	s := source(workload.Reference, 0)
	m := train(s, 2)
	entries := s.Append(nil, Size)
	want := NewestFormat.Encode(nil, entries, m)
	fresh := must(UnmarshalModel(m.stored()))
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			if got, err := Decode(nil, want, fresh); err != nil || !slices.Equal(got, entries) {
				t.Errorf("decoding differs: %v", err)
			}
		})
		wg.Go(func() {
			if !bytes.Equal(NewestFormat.Encode(nil, entries, fresh), want) {
				t.Error("encoding differs")
			}
		})
	}
	wg.Wait()
}

func TestMoreAccountsThanRanks(t *testing.T) {
	p := workload.NewPopulation(workload.Config{Seed: 2, Accounts: 100_000, Outposts: 1})
	s := p.Source(workload.HugeUniform, 0, genesis, workload.PeakRate)
	m := must(UnmarshalModel(train(s, 40).stored()))
	if len(m.payers.Accounts) != 1+lookup.MaxRank || len(m.payees.Accounts) != 1+lookup.MaxRank {
		t.Fatalf("%d payers and %d payees ranked", len(m.payers.Accounts)-1, len(m.payees.Accounts)-1)
	}
	entries := s.Append(nil, Size)
	entries[0].From, entries[0].To = m.payers.Accounts[lookup.MaxRank], m.payees.Accounts[lookup.MaxRank]
	roundTrip(t, entries, m)
}

func TestEpochsTileTheStream(t *testing.T) {
	last := EpochOf(0)
	if last.ID != 0 || last.First != 0 || last.TrainTo != 0 {
		t.Fatalf("the first epoch is %+v", last)
	}
	for block := range uint64(5 * longEpoch) {
		e := EpochOf(block)
		if block < last.End && e == last {
			continue
		}
		if block != last.End || e.First != block || e.ID != last.ID+1 || e.End <= e.First ||
			e.TrainFrom >= e.TrainTo || e.TrainTo >= e.First || e.TrainTo-e.TrainFrom > maxTraining {
			t.Fatalf("block %d is in %+v, after %+v", block, e, last)
		}
		last = e
	}
}

func TestPieces(t *testing.T) {
	good := Piece{Stream: 63, First: Size + 1, Count: Size, Chain: [16]byte{1, 15: 2}, Data: []byte("data")}
	got, rest, err := ReadPiece(append(good.Append(nil), "rest"...))
	if err != nil || string(rest) != "rest" || got.Last() != 2*Size || !bytes.Equal(got.Append(nil), good.Append(nil)) {
		t.Errorf("got %+v, %q, %v", got, rest, err)
	}
	for _, bad := range []Piece{{First: 0, Count: 1}, {First: 1}, {First: Size, Count: 2}, {Stream: 64, First: 1, Count: 1}} {
		if _, _, err := ReadPiece(bad.Append(nil)); err == nil {
			t.Errorf("%+v passed", bad)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
