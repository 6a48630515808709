package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

func codecOfRows(t *testing.T, rows []byte) map[string]any {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "payments.csv"), rows, 0o600); err != nil {
		t.Fatal(err)
	}
	report, err := CodecOfTrace(t.Context(), Options{}, dir)
	return fields(t, report, err, "bytes_per_payment")
}

func TestCodecLeavesOutRetriesAndInvalidRows(t *testing.T) {
	measure := func(rows string) map[string]any {
		return codecOfRows(t, []byte("at_ms,key,from,to,amount,memo\n"+rows))
	}
	// A key belongs to its payer, so the second row is no retry.
	const payments = "5,a,mars:1,luna:2,100,rent\n9,a,mars:2,luna:2,100,\n7,b,mars:1,luna:2,100,late row\n"
	clean := measure(payments)
	got := measure(payments + "20,a,mars:1,luna:2,100,rent\n21,c,mars:1,pluto:2,1,\n22,d,mars:1,luna:2,0,\n23,e,mars:1,mars:1,1,\n")
	if got["payments"] != 3.0 || got["retries"] != 1.0 || got["invalid_rows"] != 3.0 || got["bytes_per_payment"] != clean["bytes_per_payment"] {
		t.Errorf("got %v, and %v without the extra rows", got, clean)
	}
}

func TestCodecTakesNoShortKeyForARetry(t *testing.T) {
	const payments = 100_000
	rows := []byte("at_ms,key,from,to,amount\n")
	for i := range payments {
		rows = fmt.Appendf(rows, "%d,k%d,mars:%d,luna:1,5\n", i, 100_000+i%1000, 1+i/1000)
	}
	if got := codecOfRows(t, rows); got["payments"] != float64(payments) {
		t.Errorf("got %v", got)
	}
}

func codedReference(entries int) *codedStream {
	s := newCodedStream(0)
	for _, e := range workload.NewPopulation(workload.Config{Seed: 1}).Stream(0, entries, codecStart, workload.PeakRate) {
		s.add(e)
	}
	s.flush()
	return s
}

func TestCodecUsesEachEpochsModel(t *testing.T) {
	const last = 64
	entries := workload.NewPopulation(workload.Config{Seed: 1}).Stream(0, (last+1)*block.Size, codecStart, workload.PeakRate)
	s := codedReference(len(entries))
	for _, k := range []uint64{15, 16, 31, 32, last} {
		var model *block.Model
		if epoch := block.EpochOf(k); epoch.ID > 0 {
			trainer := block.NewestFormat.NewTrainer(epoch)
			trainer.Add(entries[epoch.TrainFrom*block.Size : epoch.TrainTo*block.Size])
			model = trainer.Model()
		}
		data := block.NewestFormat.Encode(nil, entries[k*block.Size:][:block.Size], model)
		want := len(block.Piece{First: entry.Number(k*block.Size + 1), Count: block.Size, Data: data}.Append(nil))
		if s.mismatch != nil || s.sizes[k] != want {
			t.Errorf("block %d took %d bytes, want %d: %v", k, s.sizes[k], want, s.mismatch)
		}
	}
}

func TestCodecMeasuresTheSecondHalf(t *testing.T) {
	s := &codedStream{count: 3 * block.Size, sizes: []int{90 * block.Size, 8 * block.Size, 2 * block.Size}}
	report := codecReport(network.Reference(), []*codedStream{s, newCodedStream(1)})
	if got := report.Figures.Get("bytes_per_payment"); got != 4.0 {
		t.Errorf("got %v bytes a payment, want half a block at 8 and a block at 2", got)
	}
}

func TestCodecReportsABlockThatDoesNotDecode(t *testing.T) {
	s := codedReference(17 * block.Size)
	s.loadedModel = nil
	s.waiting = workload.NewPopulation(workload.Config{Seed: 1}).Stream(0, block.Size, codecStart, workload.PeakRate)
	s.flush()
	if report := codecReport(network.Reference(), []*codedStream{s}); report.Verified() {
		t.Errorf("a decoder without its model passed: %v", report.Figures)
	}
}
