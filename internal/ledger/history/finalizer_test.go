package history

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// plainStreams are Streams in memory.
type plainStreams [][]entry.Entry

func (p plainStreams) Count(s entry.Outpost) entry.Number { return entry.Number(len(p[s])) }

func (p plainStreams) Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error) {
	return p[s][first-1 : min(int(block.Of(first)+1)*block.Size, len(p[s]))], nil
}

func (p plainStreams) PackedBlock(s entry.Outpost, k uint64, space entry.Packed) (entry.Packed, error) {
	return space[:0].Append(s, p[s][k*block.Size:][:block.Size]), nil
}

const (
	testAccounts = 100
	testBalance  = 1 << 62
)

// anyStreams have ties, every length of memo, extra fields, sums beyond 64 bits, and perhaps one unsound entry.
func anyStreams(t *rapid.T) plainStreams {
	rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	streams := make(plainStreams, rapid.IntRange(1, 6).Draw(t, "streams"))
	gap, most := rapid.Int64Range(1, 4).Draw(t, "gap"), rapid.SampledFrom([]int64{10, 1 << 58}).Draw(t, "amounts")
	account := func(home int) entry.Account {
		return entry.NewAccount(entry.Outpost(home), 1+rng.Uint32N(testAccounts))
	}
	for s := range streams {
		stamp := entry.Stamp(-20)
		for range rapid.SampledFrom([]int{0, 1, 300, block.Size, 3*block.Size + 7}).Draw(t, "entries") {
			stamp += entry.Stamp(1 + rng.Int64N(gap))
			e := entry.Entry{Stamp: stamp, From: account(s), To: account(rng.IntN(len(streams))), Amount: entry.Amount(rng.Int64N(most))}
			switch rng.IntN(20) {
			case 0:
				e.Kind, e.From = entry.Deposit, 0
			case 1:
				e.Kind, e.To = entry.Withdrawal, 0
			case 2, 3, 4:
				e.Memo = strings.Repeat(string(rune('a'+rng.IntN(26))), rng.IntN(130))
			}
			if rng.IntN(8) == 0 {
				e.Extras = entry.Extra{More: rng.IntN(2) == 0, Release: entry.Time(rng.IntN(2)), Other: entry.ID{Number: entry.Number(rng.IntN(2))}}.Pack()
			}
			streams[s] = append(streams[s], e)
		}
	}
	if stream := streams[rng.IntN(len(streams))]; len(stream) > 0 {
		switch e := &stream[rng.IntN(len(stream))]; rapid.IntRange(0, 8).Draw(t, "fault") {
		case 1:
			e.Amount = -1
		case 2:
			e.Amount = math.MaxInt64
		case 3:
			e.From = account(rng.IntN(len(streams)))
		case 4:
			e.To = account(len(streams))
		}
	}
	return streams
}

// sorted is the history by its definition.
func (p plainStreams) sorted() (items []Item) {
	for s := range p {
		for i := range p[s] {
			items = append(items, Item{&p[s][i], entry.Outpost(s), entry.Number(i + 1)})
		}
	}
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(a.Stamp, b.Stamp) })
	return items
}

// naive is a Finalizer that takes one entry at a time.
type naive struct {
	streams  int
	balances map[entry.Account]entry.Amount
	flows    map[entry.Account]Flow
	gross    []entry.Total
	encoded  []byte
}

func (m *naive) add(it Item) (fault string) {
	name := fmt.Sprintf("entry %d of stream %d", it.Number, it.Outpost)
	if it.Amount < 0 || int(it.To.Home()) >= m.streams || !it.From.None() && it.From.Home() != it.Outpost {
		return name + " is one that its outpost may not make"
	}
	if m.balances[it.From] -= it.Amount; m.balances[it.From] < 0 && !it.From.None() {
		return name + " would overdraw its account"
	}
	m.balances[it.To] += it.Amount
	from := m.flows[it.From]
	from.Account = it.From
	from.Out.Add(it.Amount)
	m.flows[it.From] = from
	to := m.flows[it.To]
	to.Account = it.To
	if to.In.Add(it.Amount); !it.From.None() && it.From.Home() != it.To.Home() && !it.Dated() {
		to.RemoteIn.Add(it.Amount)
	}
	m.flows[it.To] = to
	delete(m.flows, 0)
	if it.Kind == entry.Payment {
		m.gross[int(it.Outpost)*m.streams+int(it.To.Home())].Add(it.Amount)
	}
	m.encoded = it.AppendCanonical(m.encoded, it.Outpost)
	return ""
}

func first(entries entry.Packed, n entry.Position) entry.Packed {
	entries, _ = entries.Cut(int(n))
	return entries
}

func TestFinalizerMatchesASort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		streams := anyStreams(t)
		items, tip := streams.sorted(), Tip{Point: Origin(len(streams))}
		want := naive{streams: len(streams), balances: map[entry.Account]entry.Amount{}, gross: slices.Clone(tip.Gross)}
		for i := range len(streams) * testAccounts {
			want.balances[entry.NewAccount(entry.Outpost(i/testAccounts), uint32(1+i%testAccounts))] = testBalance
		}
		archive, err := OpenArchive(vfs.NewMem(), "/", Options{PointEvery: 3000}, tip)
		if err != nil {
			t.Fatal(err)
		}
		var spares sync.WaitGroup
		defer spares.Wait()
		offers, settled := 0, book{maps.Clone(want.balances), rapid.Bool().Draw(t, "many accounts")}
		f := NewFinalizer(archive, tip, settled, func(work func()) bool {
			if offers++; offers%2 == 0 {
				spares.Go(work)
			}
			return offers%2 == 0
		}, allAtOnce)
		for frontier := entry.Stamp(-20); len(items) > 0; {
			frontier += entry.Stamp(rapid.SampledFrom([]int{9000, 500, 1}).Draw(t, "frontier"))
			limit := rapid.SampledFrom([]int{20000, 777, 1}).Draw(t, "limit")
			step, err := f.Advance(streams, frontier, limit, 0)
			var fault string
			for want.flows = map[entry.Account]Flow{}; limit > 0 && fault == "" && len(items) > 0 && items[0].Stamp <= frontier; limit-- {
				fault, tip.Position, tip.Stamp = want.add(items[0]), tip.Position+1, items[0].Stamp
				items = items[1:]
			}
			if err != nil || step.Fault != fault {
				t.Fatalf("got %v and the fault %q, want %q", err, step.Fault, fault)
			} else if fault != "" {
				return
			}
			settled.settle(step.Moves.Flows())
			got := map[entry.Account]Flow{}
			for _, flow := range step.Moves.Flows() {
				got[flow.Account] = flow
			}
			if !maps.Equal(got, want.flows) || !slices.Equal(step.Tip.Gross, want.gross) {
				t.Fatalf("the sums up to position %d are wrong", tip.Position)
			}
			if p := step.Tip; p.Position != tip.Position || p.Stamp != tip.Stamp || p.Hash() != sha256.Sum256(want.encoded) {
				t.Fatalf("position %d has the stamp %d or a wrong hash; want %d and %d", p.Position, p.Stamp, tip.Position, tip.Stamp)
			}
			past := tip.Position * 2 / 3
			if p, err := archive.AtPosition(streams, step.Tip.Point, past); err != nil || p.Hash() != sha256.Sum256(first(want.encoded, past)) {
				t.Fatalf("the replay to position %d gives a wrong hash, or %v", past, err)
			}
			if more := len(items) > 0 && items[0].Stamp <= frontier; step.More != more {
				t.Fatalf("More is %v at position %d", step.More, tip.Position)
			}
		}
	})
}

func TestOnlyAStepOfFewAccountsGoesFurther(t *testing.T) {
	for accounts, want := range map[int]entry.Position{24: 150, 25: 100} {
		var deposits []entry.Entry // "no account" is their payer
		for i := range 200 {
			deposits = append(deposits, entry.Entry{Stamp: entry.Stamp(i), Kind: entry.Deposit, To: entry.Account(1 + i%accounts)})
		}
		for _, many := range []bool{false, true} {
			f := NewFinalizer(&Archive{options: Options{PointEvery: 1000}}, Tip{Point: Origin(1)}, book{many: many}, nil, nil)
			if step, err := f.Advance(plainStreams{deposits}, Endless, 100, 50); err != nil || step.Tip.Position != want || !step.More {
				t.Errorf("with %d accounts the step ends at %d, want %d: %v", accounts, step.Tip.Position, want, err)
			}
		}
	}
}
