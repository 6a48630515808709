package block

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
)

// One replica may have a block encoded when it trains, and another still its entries.
func TestAccountsAloneTrainTheSameModel(t *testing.T) {
	const blocks = habitBlocks + 6
	withDeposits := goldenHabits(blocks * Size)
	for i := Size; i < 2*Size; i += 3 {
		withDeposits[i].Kind = entry.Deposit
	}
	for name, c := range map[string]struct {
		entries []entry.Entry
		skipped int
	}{
		"habits":    {withDeposits, blocks - habitBlocks},
		"no habits": {source(workload.Reference, 0).Append(nil, blocks*Size), blocks - textBlocks - 8},
	} {
		m, trainer, skipped := trainOn(c.entries[:Size]), Format2.NewTrainer(Epoch{TrainTo: blocks}), 0
		for run := range slices.Chunk(c.entries, Size) {
			if !trainer.NeedsOnlyAccounts() {
				trainer.Add(run)
				continue
			}
			if skipped++; trainer.AddAccounts(Format2.Encode(nil, run, m), m) != nil {
				t.Fatalf("%s: a block's accounts don't decode", name)
			}
		}
		if !bytes.Equal(trainer.Model().stored(), trainOn(c.entries).stored()) {
			t.Errorf("%s: the models differ", name)
		}
		if skipped != c.skipped {
			t.Errorf("%s: %d blocks gave only their accounts, want %d", name, skipped, c.skipped)
		}
	}
}

func TestPackedBlocksTrainTheSameModel(t *testing.T) {
	const blocks = habitBlocks + 4
	entries := goldenHabits(blocks * Size)
	copy(entries[2*Size:], goldenExtras(200))
	for i := Size; i < 2*Size; i += 3 {
		entries[i].Kind = entry.Deposit
	}
	trainer := Format2.NewTrainer(Epoch{TrainTo: blocks})
	trainer.Add(entries[:Size])
	for run := range slices.Chunk(entries[Size:4*Size], Size) {
		trainer.AddPacked(entry.Packed{}.Append(0, run))
	}
	if trainer.Add(entries[4*Size:]); !bytes.Equal(trainer.Model().stored(), trainOn(entries).stored()) {
		t.Error("the models differ")
	}
}
