package paying

import (
	"maps"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/tokens"
)

// maxDebt keeps the sums from overflowing.
const maxDebt = 100 * 365 * 24 * time.Hour

// Debts counts recorded answers against their tokens' shares, from Format4 on. Every replica counts, so
// that a new leader knows what the old one let in. No answer depends on them, so they are in no digest.
type Debts struct {
	// Speed is the mission seconds in a wall second.
	Speed float64

	mu sync.Mutex
	// paidAt is when each token will have earned all the answers that it has had.
	paidAt map[tokens.ID]entry.Time
}

// charge counts the answers of a batch, at the rate that its token earns them.
func (d *Debts) charge(t *tokens.Token, answers []request.Answer, now entry.Time) {
	claims := token.Claims{Role: token.Role(t.Role), Share: token.Share{Burst: t.Burst, PerSecond: t.PerSecond}}
	rate := claims.Answers().PerSecond
	if rate == 0 {
		return
	}
	recorded := 0
	for i := range answers {
		if answers[i].Recorded() {
			recorded++
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.paidAt == nil {
		d.paidAt = map[tokens.ID]entry.Time{}
	}
	owed := float64(max(d.paidAt[t.ID], now).Sub(now)) + float64(recorded)*d.Speed*float64(time.Second)/float64(rate)
	d.paidAt[t.ID] = now.Add(time.Duration(min(owed, float64(maxDebt))))
}

// ForgetPaid keeps only the tokens that are in debt.
func (d *Debts) ForgetPaid(now entry.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if maps.DeleteFunc(d.paidAt, func(_ tokens.ID, paidAt entry.Time) bool { return paidAt <= now }); len(d.paidAt) == 0 {
		d.paidAt = nil
	}
}

// PaidAt is when a token will have its whole share of answers again, or 0.
func (d *Debts) PaidAt(id tokens.ID) entry.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.paidAt[id]
}

// Save gives the debts for a snapshot. Only the apply loop may call it.
func (d *Debts) Save() map[tokens.ID]entry.Time { return maps.Clone(d.paidAt) }

// Load takes the debts of a snapshot, before any command is applied.
func (d *Debts) Load(saved map[tokens.ID]entry.Time) { d.paidAt = saved }
