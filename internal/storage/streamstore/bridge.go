package streamstore

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Bridges reports whether entries are the ones that are missing between a stream's count and its
// first parked piece. That piece's chain proves it. The store is left as it is.
func (v *View) Bridges(s entry.Outpost, entries []entry.Entry) (bool, error) {
	st, ahead := v.streams[s], v.Ahead(s)
	first := st.count + entry.Number(len(entries)) + 1
	if len(ahead) == 0 || ahead[0].First != first || !rising(st.count > 0, st.last, entries) {
		return false, nil
	}
	p, err := st.piece(first, first, true, new([]byte))
	if err != nil {
		return false, err
	}
	m, err := st.modelAfter(entries, p)
	if err != nil {
		return false, err
	}
	space := getScratch()
	defer space.release()
	run, _, undecodable := decodeOffered(p, m, space)
	if undecodable != nil { // as with a model of other entries, so they don't fit
		return false, nil
	}
	h, err := st.hashAt(st.count)
	if err != nil {
		return false, err
	}
	var reached chain
	rest := run.part(entry.Range{First: first, Last: p.Last()}).Entries.Unpack(slices.Clone(entries))
	for room := block.Size - len(st.tail); len(rest) > 0; room = block.Size {
		n := min(room, len(rest))
		reached, rest = hashEntries(h, s, rest[:n]), rest[n:]
		h = startHash(reached)
	}
	return reached == p.Chain, nil
}

// modelAfter gives the model that p would need if the stream went on with entries, or nil. One that
// is trained on those entries is not kept, since they may be wrong.
func (v *state) modelAfter(entries []entry.Entry, p block.Piece) (*block.Model, error) {
	epoch := block.EpochOf(block.Of(p.First))
	if !block.NeedsModel(p.Data) || epoch.TrainTo <= v.wholeBlocks() {
		return v.modelFor(p)
	}
	trial := *v
	trial.full, trial.tail = slices.Clone(v.full), slices.Clone(v.tail)
	trial.extend(entries, v.store.writable)
	j := trial.newTrainingJob(epoch) // a head start is for the entries that are held
	j.model = new(model)
	err := j.feed(&trial, inAHurry)
	return j.model.ready.Load(), err
}
