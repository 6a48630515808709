package history

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestFlowsAreExactBeyond64Bits(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	account := func() entry.Account { return entry.NewAccount(entry.Outpost(rng.IntN(3)), rng.Uint32N(40)*1000) }
	var fs listing
	for round := range 10 {
		if round == 5 {
			fs = listing{}
			fs.Begin(book{many: true}, nil)
		}
		var plain Flows
		want, got := map[entry.Account]Flow{}, map[entry.Account]Flow{}
		add := func(sums map[entry.Account]Flow, f Flow) {
			if old := sums[f.Account]; !f.Account.None() {
				sums[f.Account] = Flow{f.Account, old.In.Plus(f.In), old.Out.Plus(f.Out), old.RemoteIn.Plus(f.RemoteIn)}
			}
		}
		for range 1000 {
			e := entry.Entry{From: account(), To: account(), Amount: entry.Amount(rng.Int64N(math.MaxInt64))}
			fs.Add(0, []entry.Entry{e})
			plain.Add(0, []entry.Entry{e})
			credit := Flow{Account: e.To, In: entry.Total{Lo: uint64(e.Amount)}}
			if !e.From.None() && e.From.Home() != e.To.Home() {
				credit.RemoteIn = credit.In
			}
			add(want, credit)
			add(want, Flow{Account: e.From, Out: credit.In})
		}
		for _, f := range fs.Take() {
			add(got, f)
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		for _, f := range plain.Take() {
			if f != want[f.Account] {
				t.Fatalf("Flows gives %v, want %v", f, want[f.Account])
			}
		}
	}
}

func TestSparseAccountsTakeFewRows(t *testing.T) {
	const accounts = 50_000
	var fs listing
	account := func(i int) entry.Account { return entry.NewAccount(entry.Outpost(i%2), uint32(1+i*1000)) }
	for range 2 {
		for i := range accounts {
			fs.Add(0, []entry.Entry{{From: account(i), To: account((i + 1) % accounts), Amount: entry.Amount(1 + i)}})
		}
		flows := fs.Take()
		if len(flows) != accounts {
			t.Fatalf("%d accounts have %d flows", accounts, len(flows))
		}
		for _, f := range flows {
			i := uint64(f.Account.Number() / 1000)
			in := 1 + (i+accounts-1)%accounts
			if want := (Flow{account(int(i)), entry.Total{Lo: in}, entry.Total{Lo: 1 + i}, entry.Total{Lo: in}}); f != want {
				t.Fatalf("got %v, want %v", f, want)
			}
		}
	}
	if rows := len(fs.sums); rows > mostRows {
		t.Errorf("%d accounts take %d rows", accounts, rows)
	}
}

func TestOverdraftStopsTheHistory(t *testing.T) {
	payer, payee := entry.NewAccount(0, 1), entry.NewAccount(0, 2)
	for amount, faulty := range map[entry.Amount]bool{5: false, 6: true, math.MaxInt64: true, -1: true} {
		balances := book{of: map[entry.Account]entry.Amount{payer: 5}}
		f := NewFinalizer(nil, Tip{Point: Origin(1)}, balances, nil, nil)
		if fault := f.settle(entry.Packed{}.Append(0, []entry.Entry{{From: payer, To: payee, Amount: amount}})); (fault != "") != faulty {
			t.Errorf("paying %d out of 5 gave the fault %q", amount, fault)
		}
	}
}

func TestHighNumbersAtManyOutpostsTakeLittleMemory(t *testing.T) {
	var fs listing
	want := map[entry.Account]entry.Amount{}
	for _, number := range []uint32{entry.MaxAccountNumber / 3, entry.MaxAccountNumber, 1, entry.MaxAccountNumber - 1, entry.MaxAccountNumber / 3} {
		for home := range entry.Outpost(entry.MaxOutposts) {
			from, to := entry.NewAccount(home, number), entry.NewAccount(0, 7)
			fs.Add(home, []entry.Entry{{From: from, To: to, Amount: 1}})
			want[from]--
			want[to]++
		}
	}
	flows, listed := fs.Take(), 0
	for _, f := range flows {
		if f.Net() != want[f.Account] || len(flows) != len(want) {
			t.Fatalf("one of %d flows, for %d accounts, is %v", len(flows), len(want), f)
		}
	}
	for _, pages := range fs.index.pages {
		listed += 4 * len(pages)
	}
	if listed > 4<<20 {
		t.Errorf("the pages of %d accounts take %d MiB to list", len(want), listed>>20)
	}
}

func TestFlowsGiveBackTheMemoryOfLargeSteps(t *testing.T) {
	var fs listing
	fs.Begin(book{many: true}, nil)
	step := func(payments uint32) {
		for i := range payments {
			fs.Add(0, []entry.Entry{{From: entry.NewAccount(0, i+1), To: entry.NewAccount(1, i+1), Amount: 1}})
		}
		if flows := fs.Take(); len(flows) != 2*int(payments) {
			t.Fatalf("%d payments gave %d flows", payments, len(flows))
		}
	}
	step(100_000)
	step(100_000)
	large := fs.Bytes()
	for range 100 {
		step(400)
	}
	if fs.Bytes() > large/20 {
		t.Errorf("small steps keep %d KiB of the %d that large ones took", fs.Bytes()>>10, large>>10)
	}
}
