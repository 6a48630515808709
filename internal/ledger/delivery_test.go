package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

func TestADeliveryWaitsForTheNextStepAndNotForTheLast(t *testing.T) {
	e, m := newOutpost(t, earth), newOutpost(t, mars)
	e.payABlock()
	held, lineage := m.Summary().View.Count(earth), m.Summary().Lineage.ID()
	pieces := e.entries(held + 1).Pieces
	want(t, "the pieces", len(pieces), 2)

	for _, command := range [][]byte{
		(&ledger.Step{Limit: 700}).Command(m.format, m.clock),
		ledger.DeliveryCommand(m.format, m.clock, lineage, pieces[:1]),
	} {
		m.log = append(m.log, command)
		must(t, m.Apply(uint64(len(m.log)), command, nil))
	}
	want(t, "the last step's work is done", m.Ready(), false)
	m.sim.Run(time.Second)
	m.crash()
	want(t, "what is held before the step", m.Summary().View.Count(earth), held)

	m.commit((&ledger.Step{Limit: 1 << 20, Lineage: lineage, Pieces: pieces[1:]}).Command(m.format, m.clock), nil)
	m.tick(time.Second)
	m.crash()
	want(t, "what is held after it", m.Summary().View.Count(earth), e.Summary().View.Count(earth))
}

func TestASnapshotKeepsWhatWasDeliveredForItsStep(t *testing.T) {
	e, m := newOutpost(t, earth), newOutpost(t, mars)
	e.payABlock()
	pieces, lineage := e.entries(m.Summary().View.Count(earth)+1).Pieces, m.Summary().Lineage.ID()
	for range 15 { // enough work for a snapshot
		m.commit(ledger.DeliveryCommand(m.format, m.clock, lineage, pieces), nil)
	}
	m.commit((&ledger.Step{Limit: 1 << 20, Lineage: lineage}).Command(m.format, m.clock), nil)
	want(t, "the snapshot's index", m.snapshot.Index, uint64(len(m.log)))
	m.crash()
	m.tick(time.Second)
	want(t, "what is held", m.Summary().View.Count(earth), e.Summary().View.Count(earth))
}

func TestADeliveryFromUnderOtherClosingsIsDropped(t *testing.T) {
	e, m := newOutpost(t, earth), newOutpost(t, mars)
	e.payABlock()
	held := m.Summary().View.Count(earth)
	m.commit(ledger.DeliveryCommand(m.format, m.clock, m.Summary().Lineage.ID()+1, e.entries(held+1).Pieces), nil)
	m.tick(time.Second)
	want(t, "what is held", m.Summary().View.Count(earth), held)
}

func TestAMoveDropsWhatWasDelivered(t *testing.T) {
	e, m := newOutpost(t, earth), newOutpost(t, mars)
	e.payABlock()
	held := m.Summary().View.Count(earth)
	m.commit(ledger.DeliveryCommand(m.format, m.clock, m.Summary().Lineage.ID(), e.entries(held+1).Pieces), nil)
	must(t, m.control(ledger.Control{Move: &closing.Move{}}))
	m.tick(time.Second)
	want(t, "what is held", m.Summary().View.Count(earth), held)
}

func TestOnlySoMuchWaitsForAStep(t *testing.T) {
	e, m := newOutpost(t, earth), newOutpost(t, mars)
	e.payABlock()
	held, lineage := m.Summary().View.Count(earth), m.Summary().Lineage.ID()
	pieces := e.entries(held + 1).Pieces
	delivery := ledger.DeliveryCommand(m.format, m.clock, lineage, pieces)
	tooMany := slices.Repeat(pieces, 17<<20/len(delivery))
	m.commit(ledger.DeliveryCommand(m.format, m.clock, lineage, tooMany), nil)
	m.tick(time.Second)
	want(t, "what is held", m.Summary().View.Count(earth), held)

	m.commit(delivery, nil)
	m.tick(time.Second)
	want(t, "what is held once it has come again", m.Summary().View.Count(earth), e.Summary().View.Count(earth))
}

func TestFormat2HasNoDeliveries(t *testing.T) {
	m := newOutpost(t, mars)
	err := m.Apply(1, ledger.DeliveryCommand(ledger.Format2, m.clock, 0, nil), nil)
	want(t, "it is refused as a later release's", errors.Is(err, disk.ErrVersion), true)
}
