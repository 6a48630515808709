package block

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// Stored blocks, and outposts on an older release, depend on these files. If a
// test here fails, the change needs a new format version, not new files.
var update = flag.Bool("update", false, "write the golden files of a new format version")

func (f Format) golden(t *testing.T, name string, current []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", fmt.Sprint("v", f), name)
	if *update && f == NewestFormat {
		if err := os.WriteFile(path, current, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return stored
}

// goldenEntries uses every part of the format. It is not a workload.Source,
// whose floating point may differ between CPUs and whose habits may change.
func goldenEntries(n int, accounts uint64) []entry.Entry {
	rng := rand.NewPCG(1, 2)
	below := func(limit uint64) uint64 { return rng.Uint64() % limit }
	account := func() entry.Account {
		return entry.NewAccount(entry.Outpost(below(5)/3*7), uint32(1+below(1+below(accounts))))
	}
	entries := make([]entry.Entry, n)
	e := entry.Entry{AcceptedAt: 2_840_140_800e9}
	for i := range entries {
		e.AcceptedAt += entry.Time(below(20) * millisecond)
		lead := [...]entry.Stamp{0, 1320e9, 0, 1320e9 + 1}[i/100%4]
		e.Stamp = max(entry.Stamp(e.AcceptedAt)+lead*entry.Stamp(1+i/400), e.Stamp+1)
		if i%50 >= 46 {
			e.To++
		} else {
			e.Kind, e.From, e.To = entry.Kind(below(100)/99*below(6)), account(), account()
			if below(2) == 0 {
				e.To = e.From*31%entry.Account(accounts) + entry.Account(1+below(24))
			}
			e.Amount = entry.Amount(below(1<<below(24)) * [...]uint64{1, 1, 100}[below(3)])
		}
		if e.Memo = ""; below(4) == 0 {
			e.Memo = fmt.Sprintf("%c-%d", 'a'+rune(below(1+below(80))), below(1<<below(16)))
		}
		entries[i] = e
	}
	return entries
}

func TestGoldenTraining(t *testing.T) {
	var got bytes.Buffer
	for _, c := range []struct{ entries, accounts int }{{0, 1}, {20_000, 30}, {100_000, 3000}, {300_000, 1_000_000}} {
		trainer := Format1.NewTrainer(Epoch{})
		// The model must not depend on the cuts, so the golden one was trained without any.
		for part := range slices.Chunk(goldenEntries(c.entries, uint64(c.accounts)), 999) {
			trainer.Add(part)
		}
		fmt.Fprintf(&got, "model of %+v: %x\n", c, sha256.Sum256(trainer.Model().stored()))
	}
	for e := EpochOf(0); e.ID < 11; e = EpochOf(e.End) {
		fmt.Fprintf(&got, "%+v\n", e)
	}
	if want := Format1.golden(t, "training.txt", got.Bytes()); !bytes.Equal(got.Bytes(), want) {
		t.Errorf("got\n%swant\n%s", got.Bytes(), want)
	}
}

func TestGoldenBlocks(t *testing.T) {
	entries := goldenEntries(2*Size, 500)
	m, err := UnmarshalModel(Format1.golden(t, "model.bin", Format1.trainOn(entries[:Size]).stored()))
	if err != nil {
		t.Fatal(err)
	}
	dated := slices.Clone(entries[:40])
	for i := range dated {
		dated[i].Memo, dated[i].AcceptedAt = "2060-01-31", dated[i].AcceptedAt+1
	}
	for name, c := range map[string]struct {
		entries []entry.Entry
		model   *Model
	}{
		"one.bin":     {entries[:1], nil},
		"dated.bin":   {dated, nil},
		"plain.bin":   {entries[:1000], nil},
		"modeled.bin": {entries[Size:], m},
	} {
		data := Encode(nil, c.entries, c.model)
		stored := Format1.golden(t, name, data)
		got, err := Decode(nil, stored, c.model)
		if err != nil || !slices.Equal(got, c.entries) || NeedsModel(stored) != (c.model != nil) {
			t.Errorf("%s no longer decodes to its entries: %v", name, err)
		}
		// Another release of zstd may pack the same text differently.
		if stored[0]&flagPacked == 0 && !bytes.Equal(data, stored) {
			t.Errorf("%s is now encoded differently", name)
		}
	}
}
