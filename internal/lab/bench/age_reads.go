package bench

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/audit"
)

// timeStatements asks a replica that has just started for the whole statement of accounts that have had no entry since their opening.
func (a *ageing) timeStatements() error {
	const count = 41
	accounts := a.accountsAt(0)
	var took []time.Duration
	for _, account := range accounts[len(accounts)-count:] {
		start := time.Now()
		page, err := a.victim.client.GetStatement(a.ctx, &api.GetStatementRequest{Account: a.names.of(account)})
		if err != nil {
			return err
		} else if len(page.Entries) != 1 || page.NextPage != "" {
			return fmt.Errorf("%w: %s is not dormant; choose a larger --dormant", ErrUsage, a.names.of(account))
		}
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	a.figures.add("dormant_statement_ms", milliseconds(took[count/2]))
	return nil
}

// timeOldKeys sends the run's first payments again.
func (a *ageing) timeOldKeys() error {
	var mu sync.Mutex
	waits := newDurations()
	err := a.startLoad(traffic{rate: a.wallRate(), batch: 1, duration: time.Second, resend: a.oldest, timed: func(_ entry.Outpost, due, _ time.Time) {
		mu.Lock()
		defer mu.Unlock()
		waits.add(time.Since(due), 1)
	}}).wait()
	a.figures.add("old_key_p50_ms", waits.ms(50))
	a.figures.add("old_key_p99_ms", waits.ms(99))
	return err
}

// timeVerify audits the whole history, and then goes on from there after a second's payments.
func (a *ageing) timeVerify() error {
	a.enter("audit", "timing verify")
	job := audit.Audit{Network: a.network, Clients: []*client.Client{a.clients[0]}, Saved: new(audit.Saved)}
	for _, name := range []string{"verify_ms", "verify_resumed_ms"} {
		if err := a.startLoad(traffic{rate: a.wallRate(), batch: 1, duration: time.Second}).wait(); err != nil {
			return err
		}
		start := time.Now()
		result, err := job.Run(a.ctx)
		if err != nil || !result.Verified {
			return cmp.Or(err, fmt.Errorf("verify failed: %+v", result))
		}
		a.figures.add(name, milliseconds(time.Since(start)))
		job.Saved = result.Saved
	}
	return nil
}
