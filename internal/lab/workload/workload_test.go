package workload

import (
	"math"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	"meridian.example/meridian/internal/base/entry"
)

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within {
		t.Errorf("%s = %g, want %g within %g", what, got, want, within)
	}
}

func TestReferenceDistributions(t *testing.T) {
	p := NewPopulation(Config{Seed: 1})
	for home, want := range []int{21000, 18000, 9000, 9000, 3000} {
		if got := len(p.Accounts(entry.Outpost(home))); got != want {
			t.Errorf("outpost %d has %d accounts, want %d", home, got, want)
		}
	}
	const n = 400_000
	memo := regexp.MustCompile(`^[a-z]+ \d{6}$`)
	shares := map[string]float64{}
	count := func(what string, is bool) {
		if is {
			shares[what] += 1.0 / n
		}
	}
	g := p.Generator(0, 0)
	for range n {
		next := g.Next()
		count("invalid", next.From == next.To || next.From.Home() != 0 || next.Amount < 1)
		count("local", next.To.Home() == 0)
		count("to the second outpost", next.To.Home() == 1)
		count("busiest payer", next.From == p.Accounts(0)[0])
		count("second payer", next.From == p.Accounts(0)[1])
		count("rounded", next.Amount%500 == 0)
		count("under the median", next.Amount < 2500)
		count("over one sigma", next.Amount > 11204)
		count("memo", memo.MatchString(next.Memo))
		count("twice", next.Twice)
	}
	near(t, "invalid", shares["invalid"], 0, 0)
	// A few busy payers' regular payees move these two.
	near(t, "local", shares["local"], 0.7, 0.03)
	near(t, "to the second outpost", shares["to the second outpost"], 0.3*30/65, 0.03)
	near(t, "busiest payer", shares["busiest payer"], 1/10.53, 0.003)
	near(t, "second payer", shares["second payer"], 0.5/10.53, 0.003)
	near(t, "rounded", shares["rounded"], 0.3, 0.005)
	near(t, "under the median", shares["under the median"], 0.5, 0.015)
	near(t, "over one sigma", shares["over one sigma"], 0.159, 0.005)
	near(t, "memo", shares["memo"], 0.1, 0.003)
	near(t, "twice", shares["twice"], 0.01, 0.001)
}

func TestOpeningsLastWithoutAnyCredit(t *testing.T) {
	const n = 2_000_000
	p := NewPopulation(Config{Seed: 2, Payments: n})
	balances := map[entry.Account]entry.Amount{}
	for _, opening := range p.Openings() {
		balances[opening.Account] = opening.Balance
	}
	refused, sent := 0, int(n*p.Share(3))
	g := p.Generator(3, 0)
	for range sent {
		if next := g.Next(); balances[next.From] >= next.Amount {
			balances[next.From] -= next.Amount
		} else {
			refused++
		}
	}
	if refused*100 >= sent {
		t.Errorf("%d of %d payments were refused", refused, sent)
	}
}

func TestStreamsAreSeededAndSpaced(t *testing.T) {
	stream := func(seed uint64) []entry.Entry {
		return NewPopulation(Config{Seed: seed, Accounts: 1000}).Stream(0, 14_000, 0, PeakRate)
	}
	entries := stream(1)
	if !slices.Equal(entries, stream(1)) || slices.Equal(entries, stream(2)) {
		t.Error("a stream must follow from its seed")
	}
	for i := 1; i < len(entries); i++ {
		if entries[i].Stamp <= entries[i-1].Stamp {
			t.Fatalf("stamp %d does not rise", i)
		}
	}
	near(t, "seconds", entries[len(entries)-1].AcceptedAt.Sub(0).Seconds(), 100, 4)
}

func TestKeysAreDistinctUUIDs(t *testing.T) {
	p := NewPopulation(Config{Accounts: 100})
	now := time.Unix(1_800_000_000, 0)
	for style, version := range map[KeyStyle]uuid.Version{OrderedKeys: 7, RandomKeys: 4} {
		seen := map[string]bool{}
		for worker := range uint64(1000) {
			key := string(p.Generator(entry.Outpost(worker%5), worker/5).AppendKey(nil, style, now))
			id, err := uuid.Parse(key)
			if err != nil || id.String() != key || id.Version() != version || id.Variant() != uuid.RFC4122 || seen[key] {
				t.Fatalf("bad or repeated %s key %q", style, key)
			}
			if seconds, _ := id.Time().UnixTime(); style == OrderedKeys && seconds != now.Unix() {
				t.Fatalf("key %q is from second %d", key, seconds)
			}
			seen[key] = true
		}
	}
}

func BenchmarkPaymentAndKey(b *testing.B) {
	g := NewPopulation(Config{}).Generator(0, 0)
	var key []byte
	now := time.Now()
	for b.Loop() {
		g.Next()
		key = g.AppendKey(key[:0], OrderedKeys, now)
	}
}
