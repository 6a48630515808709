package block

import "meridian.example/meridian/internal/base/entry"

// Source generates the entries of a stream, for measurements.
type Source interface {
	// Append appends the next n entries.
	Append(dst []entry.Entry, n int) []entry.Entry
}

// BytesPerEntry is what whole blocks of a source cost once its stream is old
// enough for a fully trained model, without a piece's own fields.
func BytesPerEntry(source Source) float64 {
	const blocks = 64
	m := train(source, maxTraining)
	var entries []entry.Entry
	var data []byte
	for range blocks {
		entries = source.Append(entries[:0], Size)
		data = NewestFormat.Encode(data, entries, m)
	}
	return float64(len(data)) / (blocks * Size)
}

func train(source Source, blocks int) *Model {
	t := NewestFormat.NewTrainer(Epoch{TrainTo: uint64(blocks)})
	var entries []entry.Entry
	for range blocks {
		entries = source.Append(entries[:0], Size)
		t.Add(entries)
	}
	return t.Model()
}
