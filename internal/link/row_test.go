package link

import (
	"math"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type fixedLedger Holdings

func (l *fixedLedger) Holdings() *Holdings { return (*Holdings)(l) }

// The stores are real, since a row is useless unless both read a block back in the same bytes.
func TestARowGivesBackTheOneBlockThatAStoreLacks(t *testing.T) {
	t.Parallel()
	const blocks, sealed, lost, parked, heard = 24, 18, 20, 21, 23
	open := func(home entry.Outpost) *streamstore.Store {
		store := must(streamstore.Open(vfs.NewMem(), "/streams", streamstore.Options{Streams: 2, Home: home}, nil))
		t.Cleanup(func() { _ = store.Close() })
		return store
	}
	seal := func(store *streamstore.Store) {
		for must(store.Maintain()) {
			continue
		}
	}
	near, far := open(0), open(1)
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: 6000, Outposts: 2})
	near.Append(0, people.Stream(0, blocks*block.Size, 1_800_000_000e9, workload.PeakRate))
	seal(near)
	var ids []blockID
	var pieces []block.Piece
	for k := range uint64(blocks) {
		ids = append(ids, blockID{0, k})
		pieces = append(pieces, must(ids[k].read(near.View())))
	}
	rows := must(readPayload(must(newRow(near.View(), ids)).append(nil), 2, 0)).rows

	l := newWorld(t, network.Scaled(2, 1), 1, 1, Options{}).outposts[1].leader
	solve := func() []block.Piece {
		l.Ledger = &fixedLedger{Streams: far.View()}
		return l.solveRows(rows)
	}
	must(far.Offer(pieces[:sealed], math.MaxInt))
	seal(far)
	must(far.Offer(pieces[sealed:lost], math.MaxInt))
	must(far.Offer(pieces[parked:heard], math.MaxInt))
	if got := solve(); got != nil {
		t.Fatalf("with two blocks lacking, it gave %d", len(got))
	}

	recoded := must(near.View().Piece(0, pieces[heard].First, pieces[heard].Last(), true))
	l.inbox.addPiece(heardPiece{Piece: recoded}, labels{}, true)
	if got := solve(); got != nil {
		t.Fatalf("with a block in other bytes, it gave %d", len(got))
	}

	l.inbox = newInbox(2, 1<<20)
	l.inbox.addPiece(heardPiece{Piece: pieces[heard]}, labels{}, true)
	if got := solve(); !reflect.DeepEqual(got, pieces[lost:parked]) {
		t.Fatalf("it gave %d pieces, and not the lost one", len(got))
	}
	rows[0].sum[100] ^= 1
	if got := solve(); got != nil {
		t.Fatalf("from a wrong sum, it gave %d", len(got))
	}
}
