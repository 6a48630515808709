package closing

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Mars has a lead of 18, and its last entry is stamped 50. Every clock is at 33.
func TestWithNoSurvivorALeadBindsOnlyItsOutpost(t *testing.T) {
	for name, test := range map[string]struct {
		given func(*Leader, written)
		floor entry.Stamp // Earth's
	}{
		"Mars alone has one": {func(*Leader, written) {}, 33},
		"the others have lower ones": {func(l *Leader, _ written) {
			l.Peers[earth].Lead, l.Peers[earth].Stamping, l.Peers[ceres].Lead, l.Peers[ceres].Stamping = 4, 37, 9, 42
		}, 37},
		"only their entries show those":      {func(_ *Leader, w written) { w[earth][2].AcceptedAt, w[ceres][2].AcceptedAt = 26, 21 }, 37},
		"Mars has a tail":                    {func(l *Leader, _ written) { l.Peers[mars].Tail.Last = 6 }, 33},
		"that may have spent a later credit": {func(l *Leader, w written) { l.Peers[mars].Tail.Last, w[ceres][2].Stamp = 6, 44 }, 44},
		"a kept entry has spent one": {func(_ *Leader, w written) {
			credit, debit := &w[ceres][2], &w[mars][4]
			credit.Stamp, credit.To, credit.Amount = 44, entry.NewAccount(mars, 1), 7
			debit.From, debit.Amount = credit.To, 7
			w[mars][0].From, w[mars][0].Amount = credit.To, 1 // it has spent a lost one too
		}, 50},
	} {
		t.Run(name, func(t *testing.T) {
			l, streams := allLost(), make(written, 3)
			for s := range entry.Outpost(3) {
				for n := range l.Streams.Count(s) {
					streams[s] = append(streams[s], entry.Entry{Stamp: entry.Stamp(10*n + 10), AcceptedAt: entry.Time(10*n + 10), To: entry.NewAccount(s, 9)})
				}
			}
			l.Streams, l.Peers[mars].Lead, l.Peers[mars].Stamping = streams, 18, 51
			l.Rehearse = func(r history.Rehearsal) ([]history.Shortfall, error) {
				return r.Play(streams, history.Origin(3), func(func(entry.Account, entry.Amount) bool) {})
			}
			test.given(l, streams)
			c, wait, err := l.choose()
			if c == nil || c.Shown != test.floor || c.Cuts[earth].Floor != test.floor || c.Cuts[mars].Floor != 50 {
				t.Fatalf("it chooses %+v, %+v, %v; want Earth's floor at %d", c, wait, err, test.floor)
			}
		})
	}
}
