package intake_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/oldtest"
)

func TestADeliveryWaitsForTheNextStepAndNotForTheLast(t *testing.T) {
	e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
	payABlock(e)
	held, lastClosing := m.Summary().View.Count(Earth), m.Summary().Closings.ID()
	pieces := e.Entries(held + 1).Pieces
	Want(t, "the pieces", len(pieces), 2)

	for _, command := range [][]byte{
		(&ledger.Step{Limit: 700}).Command(m.Writes, m.Clock),
		ledger.DeliveryCommand(m.Writes, m.Clock, lastClosing, pieces[:1]),
	} {
		m.Log = append(m.Log, command)
		Must(t, m.Apply(uint64(len(m.Log)), command, nil))
	}
	Want(t, "the last step's work is done", m.Ready(), false)
	m.Sim.Run(time.Second)
	m.Crash()
	Want(t, "what is held before the step", m.Summary().View.Count(Earth), held)

	m.Commit((&ledger.Step{Limit: 1 << 20, LastClosing: lastClosing, Pieces: pieces[1:]}).Command(m.Writes, m.Clock), nil)
	m.Tick(time.Second)
	m.Crash()
	Want(t, "what is held after it", m.Summary().View.Count(Earth), e.Summary().View.Count(Earth))
}

func TestASnapshotKeepsWhatWasDeliveredForItsStep(t *testing.T) {
	e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
	payABlock(e)
	pieces, lastClosing := e.Entries(m.Summary().View.Count(Earth)+1).Pieces, m.Summary().Closings.ID()
	for range 15 { // enough work for a snapshot
		m.Commit(ledger.DeliveryCommand(m.Writes, m.Clock, lastClosing, pieces), nil)
	}
	m.Commit((&ledger.Step{Limit: 1 << 20, LastClosing: lastClosing}).Command(m.Writes, m.Clock), nil)
	Want(t, "the snapshot's index", m.LastSnapshot.Index, uint64(len(m.Log)))
	m.Crash()
	m.Tick(time.Second)
	Want(t, "what is held", m.Summary().View.Count(Earth), e.Summary().View.Count(Earth))
}

func TestADeliveryFromUnderOtherClosingsIsDropped(t *testing.T) {
	e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
	payABlock(e)
	held := m.Summary().View.Count(Earth)
	m.Commit(ledger.DeliveryCommand(m.Writes, m.Clock, m.Summary().Closings.ID()+1, e.Entries(held+1).Pieces), nil)
	m.Tick(time.Second)
	Want(t, "what is held", m.Summary().View.Count(Earth), held)
}

func TestAMoveDropsWhatWasDelivered(t *testing.T) {
	e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
	payABlock(e)
	held := m.Summary().View.Count(Earth)
	m.Commit(ledger.DeliveryCommand(m.Writes, m.Clock, m.Summary().Closings.ID(), e.Entries(held+1).Pieces), nil)
	Must(t, m.Control(ledger.Control{Move: &closing.Move{}}))
	m.Tick(time.Second)
	Want(t, "what is held", m.Summary().View.Count(Earth), held)
}

func TestOnlySoMuchWaitsForAStep(t *testing.T) {
	e, m := NewOutpost(t, Earth), NewOutpost(t, Mars)
	payABlock(e)
	held, lastClosing := m.Summary().View.Count(Earth), m.Summary().Closings.ID()
	pieces := e.Entries(held + 1).Pieces
	delivery := ledger.DeliveryCommand(m.Writes, m.Clock, lastClosing, pieces)
	tooMany := slices.Repeat(pieces, 17<<20/len(delivery))
	m.Commit(ledger.DeliveryCommand(m.Writes, m.Clock, lastClosing, tooMany), nil)
	m.Tick(time.Second)
	Want(t, "what is held", m.Summary().View.Count(Earth), held)

	m.Commit(delivery, nil)
	m.Tick(time.Second)
	Want(t, "what is held once it has come again", m.Summary().View.Count(Earth), e.Summary().View.Count(Earth))
}

func TestFormat2HasNoDeliveries(t *testing.T) {
	m := NewOutpost(t, Mars)
	err := m.Apply(1, oldtest.Command(ledger.Format2, ledger.DeliveryCommand(ledger.Format4, m.Clock, 0, nil)), nil)
	Want(t, "it is refused as a later release's", errors.Is(err, disk.ErrVersion), true)
}
