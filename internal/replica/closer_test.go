package replica

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

func TestTheCloserIsIdleOnlyOnceEveryRestoreIsOver(t *testing.T) {
	closings := closing.Closings{sampleClosing}
	for name, c := range map[string]struct {
		change func(*closer, *ledger.Summary)
		idle   bool
	}{
		"all know the closing":      {func(*closer, *ledger.Summary) {}, true},
		"this outpost is restored":  {func(_ *closer, s *ledger.Summary) { s.Answer.Recovering = true }, false},
		"its backup is unchecked":   {func(_ *closer, s *ledger.Summary) { s.Unchecked = []bool{false, true, false} }, false},
		"it is outranked":           {func(c *closer, _ *ledger.Summary) { c.ranks[0] = 8 }, false},
		"it shows an outdated wait": {func(c *closer, _ *ledger.Summary) { c.wait.Reason = closing.Unaccepted }, false},
		"a peer is restored":        {func(c *closer, _ *ledger.Summary) { c.peers[1].Recovering = true }, false},
		"a peer has promised":       {func(c *closer, _ *ledger.Summary) { c.peers[1].Promised.Ballot = sampleBallot }, false},
		"a peer knows more":         {func(c *closer, _ *ledger.Summary) { c.peers[1].LastClosing++ }, false},
	} {
		closer := newCloser(nil, &closer{place: place{net: network.Scaled(3, 1)}})
		closer.ranks[0], closer.peers[1] = 7, &closing.Peer{Answer: closing.Answer{Closings: 1, LastClosing: closings.ID()}}
		own := &ledger.Summary{Closings: closings, Rank: 7}
		if c.change(closer, own); closer.idle(own) != c.idle {
			t.Errorf("%s: idle is %v", name, !c.idle)
		}
	}
}

func TestAnOutpostThatIsRestoredWithAnEarlierReleaseIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		reads        byte
		restored, is bool
	}{
		"with an outdated release":  {5, true, true},
		"with the previous release": {6, true, false},
		"a report from before it":   {5, false, false},
	} {
		closer := newCloser(nil, &closer{place: place{net: network.Scaled(3, 1), oldest: ledger.Format6}, state: new(state)})
		closer.wake = func() {}
		closer.state.leading.Store(true)
		closer.hear(link.PeerStatus{From: 1}, &status.Peer{Outpost: status.Outpost{ReadsFormat: c.reads}, Answer: closing.Answer{State: closing.State{Recovering: c.restored}}})
		a, raised := closer.Alarm(&ledger.Summary{Format: ledger.Format6, CommonFormat: ledger.Format6})
		if raised != c.is || raised && (!strings.Contains(a.Detail, closer.net.Name(1)) || !strings.Contains(a.Detail, "upgrade")) {
			t.Errorf("%s: the alarm is %+v", name, a)
		}
	}
}

func TestAMoveFitsTheLogHoweverManyCoversItHas(t *testing.T) {
	cover := entry.Entry{Kind: entry.Cover, Stamp: 1 << 60, AcceptedAt: 1 << 60, To: entry.NewAccount(2, 100_000), Amount: 1000, Memo: entry.CoverMemo}
	move := &closing.Move{Learn: &sampleClosing, Covers: slices.Repeat([]entry.Entry{cover}, 250_000)}
	for _, control := range controlsOf(move, ledger.NewestFormat) {
		if command, err := control.Command(ledger.NewestFormat, 1); err != nil || len(command) > raftgroup.MaxProposal {
			t.Fatalf("a command has %d bytes, and the error %v", len(command), err)
		}
	}
}

func TestTheAlarmSaysWhyAMoveWasNotCommitted(t *testing.T) {
	closer := newCloser(nil, &closer{place: place{net: network.Scaled(3, 1)}, state: new(state)})
	closer.state.leading.Store(true)
	closer.commit = func(_ ledger.Control, done func(error)) { done(ErrDiskFull) }
	closer.commitAll(controlsOf(&closing.Move{Rank: 1}, ledger.NewestFormat))
	if a, _ := closer.Alarm(&ledger.Summary{Recovering: true}); !strings.Contains(a.Detail, ErrDiskFull.Error()) {
		t.Errorf("the alarm is %+v", a)
	}
}

func TestTheRecoveringAlarmLastsUntilTheGuardsAreBuilt(t *testing.T) {
	closer := newCloser(nil, &closer{place: place{net: network.Scaled(3, 1)}})
	if a, raised := closer.Alarm(&ledger.Summary{Fit: true, Unguarded: 70_000}); !raised || a.Kind != status.AlarmRecovering || !strings.Contains(a.Detail, "70000") {
		t.Errorf("with entries left to guard, the alarm is %+v", a)
	}
	if a, raised := closer.Alarm(&ledger.Summary{Fit: true}); raised {
		t.Errorf("with none, the alarm is %+v", a)
	}
}
