package sim

import (
	"time"

	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// LengthenTexts has clients send the longest memos and names. Finish then checks the state that follows from memos.
func (w *World) LengthenTexts() { w.longTexts = true }

// text gives a memo or a name as this world's clients send it.
func (w *World) text(s string) string {
	if !w.longTexts || w.rand.IntN(3) == 0 {
		return s
	}
	return workload.Longest(s)
}

// showSettings gives the checker a replica's names, limits and roster. All entries must be final.
func (w *World) showSettings(m *Machine, want *check.Settings) {
	shown := false
	show := func(l *ledger.Ledger) error {
		for _, id := range want.Accounts() {
			b, err := l.Balance(id)
			if err != nil {
				return err
			}
			account := check.ShownAccount{Name: b.Name, PerDay: check.NoLimit}
			if b.Allowance.Limited {
				account.PerDay = b.Allowance.PerDay
			}
			w.Checker.SawAccount(want, id, account, nil)
		}
		r := l.Summary().Roster
		w.Checker.SawRoster(want, check.Roster{Joined: r.Current() | r.Left, Leaving: r.Leaving, Left: r.Left})
		return nil
	}
	w.Await(time.Minute, m.String()+" to show its settings", func() bool {
		m.Receive(0, func(r *replica.Replica) {
			r.ReadAsync(func(l *ledger.Ledger, err error) { shown = shown || err == nil && r.Check(show(l)) == nil })
		})
		return shown
	})
}
