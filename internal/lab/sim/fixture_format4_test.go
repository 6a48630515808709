package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// period says where a fixture has something: in its snapshot and tables, or in its log.
type period uint32

const (
	inSnapshot period = iota
	inLog
)

// format4Facts shows what format 4 has added to stored data.
type format4Facts struct {
	Owed             entry.Amount
	Favor            contacts.Favor
	Skipped          time.Duration
	Restorations     []ledger.Restoration
	Revoked, FarsOwn token.Tally
	Stored           [inLog + 1]struct {
		DebtPaidAt entry.Time
		// OtherPayers answers an atomic batch's key with other payers, and Refused replays a batch one of whose rows was paid later.
		OtherPayers, Refused []ledger.Answer
		CallIsKnown          bool
	}
}

func (p period) token() ledger.TokenID { return 100 + 2*ledger.TokenID(p) }

func (p period) call(fields uint64) ledger.Control {
	return ledger.Control{Call: &ledger.Call{Key: fmt.Sprint("call ", p), Fields: fields}, RevokeToken: 200 + 2*ledger.TokenID(p)}
}

func (p period) anyPayer(payer uint32) *ledger.Batch {
	return &ledger.Batch{Atomic: true, AnyPayer: true, Key: fmt.Sprint("any payer ", p), Requests: []ledger.Request{
		{From: entry.NewAccount(Near, payer), To: entry.NewAccount(Far, 4), Amount: 5 + entry.Amount(p)},
	}}
}

func (p period) refused() *ledger.Batch {
	from, to := entry.NewAccount(Near, 10), entry.NewAccount(Far, 4)
	return &ledger.Batch{Atomic: true, Key: fmt.Sprint("refused ", p), Requests: []ledger.Request{
		{From: from, To: to, Amount: 15 + entry.Amount(p), Key: fmt.Sprint("paid later ", p)},
		{From: from, To: to, Amount: 100 * rich, Key: fmt.Sprint("too much ", p)},
	}}
}

func (w *World) storeACoverAndALeap() {
	w.spendALostCredit(entry.NewAccount(Far, 1), func() { w.pass(2 * time.Hour) })
	w.requireCovered(poor)
}

func (w *World) storeFormat4(p period) {
	issued := w.Net.Genesis
	w.Must(w.command(Near, ledger.Control{IssueToken: &ledger.Token{
		ID: p.token(), Role: string(token.Gateway), Issued: issued, Expires: issued.AddDate(1, 0, 0), Burst: 10_000, PerSecond: 1,
	}}))
	inDebt := w.Bulk(Near, 200)
	inDebt.Token = p.token()
	w.payUnchecked(Near, inDebt)

	w.Must(w.command(Near, p.call(1)))
	w.payUnchecked(Near, p.anyPayer(11))
	w.answersTo(p.refused())
	w.payUnchecked(Near, &ledger.Batch{Requests: p.refused().Requests[:1]})
	if p == inSnapshot {
		w.Must(w.command(Far, p.call(1)))
		start := w.missionTime().Add(50_000 * time.Hour)
		plan, err := contacts.New(start, []contacts.Contact{{Link: network.LinkID{From: Near, To: Far}, Start: start, End: contacts.Forever, Rate: 1_000_000}})
		w.Must(err)
		plan, err = plan.Favoring(contacts.Favor{Outpost: Near, Notice: time.Hour, Longest: 2 * contacts.DefaultLongestPromise})
		w.Must(err)
		w.Must(w.command(Near, ledger.Control{LoadContacts: plan.Encoded()}))
	}
}

func (w *World) format4Facts(l *ledger.Ledger) *format4Facts {
	s := l.Summary()
	f := &format4Facts{Owed: s.Owed, Skipped: s.Skipped(), Restorations: s.Restorations, Revoked: s.Revoked, FarsOwn: s.RevokedAt(Far)}
	f.Favor, _ = s.Contacts.Favor()
	w.Require(f.Owed > 0 && f.Skipped > 0 && f.FarsOwn.Count > 0, "it lacks a cover, a leap or a peer's tally: %+v", f)
	for p := range inLog + 1 {
		stored := &f.Stored[p]
		stored.DebtPaidAt = l.DebtPaidAt(p.token())
		stored.OtherPayers, stored.Refused = w.answersTo(p.anyPayer(12)), w.answersTo(p.refused())
		stored.CallIsKnown = errors.Is(w.command(Near, p.call(2)), ledger.ErrKeyReused)
		w.Require(stored.DebtPaidAt > 0 && stored.OtherPayers[0].Reason == ledger.KeyReused && stored.CallIsKnown, "of period %d it has only %+v", p, *stored)
	}
	return f
}

// replayedDigest applies a stopped replica's log to its snapshot. The digest covers the state that no read shows.
func (w *World) replayedDigest(m *Machine) uint64 {
	runtime, disk := loop.NewReal(), m.copyDisk()
	defer runtime.Stop()
	var l *ledger.Ledger
	w.Must(raftgroup.Replay(disk, dataDir, "/replayed", func(dir string, s *raftgroup.Snapshot) (err error) {
		c := ledger.Config{
			FS: disk, Dir: dir, Names: w.Net.Names(), Home: m.Home, Speed: w.Net.Speed, Options: w.Options.Ledger,
			Loops: ledger.NewLoops(runtime), Runtime: runtime, Log: slog.New(slog.DiscardHandler), OnReady: func() {}, OnError: func(err error) { w.t.Error(err) },
		}
		c.Options.SnapshotWork = math.MaxInt / 2
		l, err = ledger.Open(c, (*ledger.Snapshot)(s))
		return err
	}, func(index uint64, command []byte) error { return l.Apply(index, command, nil) }))
	digest := l.Digest()
	w.Must(l.Close())
	return digest
}
