package ledger

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/oldtest"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/keys"
)

var payer, payee = entry.NewAccount(0, 1), entry.NewAccount(1, 1)

// digests applies a step, a payment, its retry and two more steps, and gives the digest after each.
func digests(t *testing.T, plantAfter int, plant func(*Ledger)) (all []uint64) {
	sim, now := loop.NewSim(1), entry.TimeOf(time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC))
	process := sim.NewProcess()
	l, err := Open(Config{
		FS: vfs.NewMem(), Dir: "/", Names: []string{"earth", "mars"}, Genesis: now,
		Openings: network.Listed([]network.Opening{{Account: payer, Name: "A", Balance: 100}, {Account: payee, Name: "B"}}),
		Loops:    NewLoops(process), Runtime: process, Log: slog.New(slog.DiscardHandler), OnReady: func() {},
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	p, _ := Prepare(&Batch{Requests: []Request{{From: payer, To: payee, Amount: 5, Key: "k"}}}, 0)
	now = now.Add(time.Second)
	pay := oldtest.Command(Format2, Proposals{p}.Command(Format4, now))
	step := oldtest.Command(Format2, (&Step{Limit: 10, Watermarks: []StreamWatermark{{Stream: 1, Watermark: entry.Watermark{Count: 1, Time: entry.Stamp(now.Add(time.Hour))}}}}).Command(Format4, now))
	for i, command := range [][]byte{step, pay, pay, step, step} {
		if err := l.Apply(uint64(i+1), command, nil); err != nil {
			t.Fatal(err)
		}
		sim.Run(time.Millisecond)
		if all = append(all, l.Digest()); i == plantAfter {
			plant(l)
		}
	}
	return all
}

func TestEachKindOfDivergenceShowsInTheDigestForGood(t *testing.T) {
	right := digests(t, -1, nil)
	for name, c := range map[string]struct {
		after, shows int
		plant        func(*Ledger)
	}{
		"an idle account's balance": {0, 1, func(l *Ledger) { l.accounts.Spend(entry.NewAccount(1, 7), 0, 1) }},
		"a bit of a balance":        {0, 1, func(l *Ledger) { l.accounts.Known(payer).Available ^= 1 }},
		"a recorded answer":         {0, 1, func(l *Ledger) { l.keys.Put(new(keys.Make(payer, "other")), keys.Record{Code: 1}) }},
		"a record that is replayed": {0, 1, func(l *Ledger) { l.keys.Store.Put(new(keys.Make(payer, "k")), keys.Record{Code: 1}) }},
		"a stream":                  {2, 3, func(l *Ledger) { l.streams.Store.Append(1, []entry.Entry{{Stamp: 1 << 62}}) }},
		"the small state":           {2, 3, func(l *Ledger) { l.accounts.Deposited++ }},
	} {
		for i, digest := range digests(t, c.after, c.plant) {
			if (digest != right[i]) != (i >= c.shows) {
				t.Errorf("%s: digest %d is %x, and was %x", name, i, digest, right[i])
			}
		}
	}
	digests(t, 4, func(l *Ledger) {
		before, _ := l.appendState(nil)
		l.streams.Tip.Digest = slices.Clone(l.streams.Tip.Digest)
		l.streams.Tip.Digest[10]++
		if after, _ := l.appendState(nil); slices.Equal(before, after) {
			t.Error("the digest leaves out the history's hash")
		}
		l.accounts.Known(payee).Final ^= 1 << 40
		if _, err := l.Balance(payee); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("a balance that changed in memory was read with %v", err)
		}
	})
}

// Every release must come to the same digests, since each follows from those of the old log before it.
func TestFormat2DigestsNeverChange(t *testing.T) {
	if got, want := digests(t, -1, nil)[4], uint64(0xe09a0147cc83e5b3); got != want {
		t.Errorf("got %#x, want %#x; a new field of the state must be left out of its JSON while it is zero", got, want)
	}
}

// These decide what a command does, so other values must wait for a new Format.
func TestLimitsChangeOnlyWithTheFormat(t *testing.T) {
	const day = 24 * time.Hour
	got := []any{MaxBatch, MaxPlans, tokens.Max, order.MaxWaiting, MaxPromise, keying.GuardWindow, network.MaxLead}
	if want := []any{10_000, 16, 1_000_000, 32, 30 * day, 60 * day, day}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
