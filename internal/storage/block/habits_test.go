package block

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block/habit"
)

// goldenHabits is to version 2 what goldenEntries is to version 1. It interleaves a payroll, a
// round of meters and shopping.
func goldenHabits(n int) []entry.Entry {
	rng := rand.NewPCG(3, 4)
	below := func(limit int) int { return int(rng.Uint64() % uint64(limit)) }
	skewed := func(limit int) int { return below(1 + below(limit)) }
	words := strings.Fields("for the oxygen water filter spare pump seal valve rover thanks urgent 補給")
	var worker, meter, order, sort int
	entries := make([]entry.Entry, n)
	var e entry.Entry
	for i := range entries {
		if below(4) == 0 {
			sort = below(4)
		}
		var from, to, amount int
		switch e.Memo = ""; sort {
		case 0:
			worker += 1 + below(20)/17*(1+below(3))
			post := worker % 300
			from, to, amount = 1, 5000+post*post%1009, (1700+post)*(160+post%2*below(40))
			e.Memo = fmt.Sprintf("Pay period %d staff no %04d", worker/300, post*7)
		case 1:
			meter++
			from, to, amount = 9000+meter%20+meter/900*20, 2, 90_000+meter%20*1000+below(50)
			e.Memo = fmt.Sprintf("dev=%06x", below(1<<24))
		default:
			if below(4) > 0 {
				from, to = 100+skewed(400), 10+skewed(30)
			} else {
				from, to = int(entries[max(i-1-below(3), 0)].From.Number()), int(e.To.Number())+below(2)
			}
			amount = []int{to*100 + skewed(9)*50, 1000 << below(4), 1 + below(1<<20), int(entries[max(i-1-skewed(40), 0)].Amount)}[below(4)]
			switch order += 1 + below(3); to % 5 {
			case 0:
				e.Memo = fmt.Sprintf("Order %d/%d", order, below(1000))
			case 1:
				e.Memo = fmt.Sprintf("Ref %d", []int{from, to, below(5)}[below(3)])
			case 2:
				for range 2 + below(5) {
					e.Memo += words[skewed(len(words))] + " "
				}
				e.Memo += string(rune('A' + below(900)))
			}
		}
		e.AcceptedAt += entry.Time(below(30) / 29 * (1 + skewed(3)) * 250e6)
		e.Stamp = max(entry.Stamp(e.AcceptedAt), e.Stamp+1)
		e.From, e.To, e.Amount = entry.NewAccount(1, uint32(from)), entry.NewAccount(entry.Outpost(to%3), uint32(to)), entry.Amount(amount)
		entries[i] = e
	}
	return entries
}

func TestGoldenTrainingOfVersion2(t *testing.T) {
	var got bytes.Buffer
	for _, c := range []struct {
		name    string
		entries []entry.Entry
	}{
		{"nothing", nil},
		{"few habits", goldenEntries(100_000, 3000)},
		{"too many pairs", goldenEntries(300_000, 1_000_000)},
		{"habits", goldenHabits(20_000)},
		{"more blocks than teach habits", goldenHabits((habitBlocks + 2) * Size)},
	} {
		whole, trainer := trainOn(c.entries).stored(), Format2.NewTrainer(Epoch{TrainTo: uint64(len(c.entries) / Size)})
		for part := range slices.Chunk(c.entries, 999) {
			trainer.Add(part)
		}
		if !bytes.Equal(trainer.Model().stored(), whole) {
			t.Errorf("the model of %s depends on how the entries are cut", c.name)
		}
		fmt.Fprintf(&got, "model of %s: %x\n", c.name, sha256.Sum256(whole))
	}
	if want := Format2.golden(t, "training.txt", got.Bytes()); !bytes.Equal(got.Bytes(), want) {
		t.Errorf("got\n%swant\n%s", got.Bytes(), want)
	}
}

func TestGoldenBlocksOfVersion2(t *testing.T) {
	habitual, scattered := goldenHabits(2*Size), goldenEntries(Size+500, 500)
	m := must(UnmarshalModel(Format2.golden(t, "model.bin", trainOn(habitual[:Size]).stored())))
	older := must(UnmarshalModel(Format1.golden(t, "model.bin", nil)))
	for name, c := range map[string]struct {
		entries []entry.Entry
		model   *Model
		habits  bool
	}{
		"one.bin":          {habitual[:1], nil, false},
		"fields.bin":       {scattered[Size:], older, false},
		"plain-habits.bin": {habitual[:2000], nil, true},
		"habits.bin":       {habitual[Size:], m, true},
	} {
		data := Format2.Encode(nil, c.entries, c.model)
		stored := Format2.golden(t, name, data)
		if got, err := Decode(nil, stored, c.model); err != nil || !slices.Equal(got, c.entries) {
			t.Errorf("%s no longer decodes to its entries: %v", name, err)
		}
		if NeedsModel(stored) != (c.model != nil) || (stored[0]&flagHabits != 0) != c.habits {
			t.Errorf("%s has the flags %04b", name, stored[0]&15)
		}
		// Links count on every replica coding the same bytes, so this pins the encoder's choices and zstd's too.
		if !bytes.Equal(data, stored) {
			t.Errorf("%s is now encoded differently", name)
		}
	}
}

func TestTheGoldenBlocksUseEveryWay(t *testing.T) {
	entries := goldenHabits(2 * Size)
	m, h, plain := trainOn(entries[:Size]), new(habit.Coder), new(habit.Coder)
	m.prepare()
	noModel.prepare()
	h.Encode(entries[Size:], &m.Model)
	plain.Encode(entries[:2000], &noModel.Model)
	for field, counts := range h.Ways() {
		for way, count := range counts {
			if count+plain.Ways()[field][way] == 0 {
				t.Errorf("no %s has the way %d", field, way)
			}
		}
	}
	var d decoder
	d.open(Format2.Encode(nil, entries[Size:], m))
	if d.takeColumns(); !d.worded {
		t.Error("no memo is given as words")
	}
}

func TestHabitsSaveBytesAndTheirAbsenceCostsNone(t *testing.T) {
	const trained = 12 * Size
	ratio := func(s Source) (float64, []byte, *Model) {
		entries := s.Append(nil, trained+Size)
		m := trainOn(entries[:trained])
		data := roundTrip(t, entries[trained:], m)
		return float64(len(Format1.Encode(nil, entries[trained:], Format1.trainOn(entries[:trained])))) / float64(len(data)), data, m
	}
	for _, h := range workload.Habits {
		p := workload.NewPopulation(workload.Config{Seed: 7, Accounts: 6000, Habits: []workload.Habit{h}})
		if got, _, _ := ratio(p.Source(workload.Reference, 0, genesis, workload.PeakRate)); got < 1.25 {
			t.Errorf("%s are only %.2f times smaller than in version 1", h, got)
		}
	}
	for _, v := range []workload.Variant{workload.Reference, workload.HugeUniform} {
		if got, data, m := ratio(source(v, 0)); got < 1 || data[0]&flagHabits != 0 || !m.Habits.Empty() {
			t.Errorf("%s: %.3f times smaller than in version 1, with the flags %04b and %d pairs", v, got, data[0]&15, m.Habits.PairCount())
		}
	}
}

func TestABlockRefusesOtherHabits(t *testing.T) {
	entries := goldenHabits(2 * Size)
	data := roundTrip(t, entries[Size:], trainOn(entries[:Size]))
	entries[Size-1].Amount++
	entries[Size-1].Memo += "!"
	if _, err := Decode(nil, data, trainOn(entries[:Size])); !errors.Is(err, ErrModel) {
		t.Errorf("a model that differs in one payment gave %v", err)
	}
}

func TestAModelIsBoundedWhateverTheTraffic(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	entries := make([]entry.Entry, 3<<17)
	for i := range entries {
		pair := uint32(i / 2)
		memo := fmt.Sprintf("%0*x", 80, pair*2654435761)
		entries[i] = entry.Entry{From: entry.Account(1 + pair%60_000), To: entry.Account(1 + pair/3), Amount: entry.Amount(rng.Uint32()), Memo: memo}
	}
	m := trainOn(entries)
	if stored := m.stored(); m.Habits.PairCount() != 1<<16 || len(stored) > 4<<20 {
		t.Errorf("%d pairs are stored in %d bytes", m.Habits.PairCount(), len(stored))
	}
	roundTrip(t, entries[:Size], must(UnmarshalModel(m.stored())))
}
