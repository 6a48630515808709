package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/base/token"
)

func takeTurn(t *testing.T, who *Caller) {
	if who.mustYield(turnCallCost) {
		who.queue(t.Context(), turnCallCost)
	}
}

// flood makes calls of a gateway's token, a hundred at a time, that each take a millisecond. It gives how many it made in a second.
func flood(t *testing.T, ss *Shares, id token.ID) (made int) {
	var mu sync.Mutex
	var callers sync.WaitGroup
	from := time.Now().Add(time.Second) // by when it has settled
	until := from.Add(time.Second)
	for range 100 {
		callers.Go(func() {
			for time.Now().Before(until) {
				who := enterAs(ss, id, token.Gateway)
				takeTurn(t, who)
				time.Sleep(time.Millisecond)
				who.leave()
				mu.Lock()
				if now := time.Now(); now.After(from) && !now.After(until) {
					made++
				}
				mu.Unlock()
			}
		})
	}
	callers.Wait()
	return made
}

// trickle makes a holder's call every 10 ms for two seconds, none of which may wait.
func trickle(t *testing.T, ss *Shares, watching bool) {
	for range 200 {
		start := time.Now()
		who := &Caller{Claims: &token.Claims{ID: 2, Role: token.Holder}, shares: ss, watching: watching, connection: ss.uncounted(), call: new(playedCall)}
		who.enter()
		takeTurn(t, who)
		who.leave()
		if waited := time.Since(start); waited > 0 {
			t.Errorf("a light token waited %v", waited)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAHeavyTokenYieldsOnlyToLightOnes(t *testing.T) {
	t.Parallel()
	const fullSpeed, yielding = 100_000, int(1 / turnCallCost)
	for name, c := range map[string]struct {
		beside func(*testing.T, *Shares)
		want   int
	}{
		"alone":           {func(*testing.T, *Shares) {}, fullSpeed},
		"a holder":        {func(t *testing.T, ss *Shares) { trickle(t, ss, false) }, yielding},
		"a monitor":       {func(t *testing.T, ss *Shares) { trickle(t, ss, true) }, fullSpeed},
		"one stray call":  {func(_ *testing.T, ss *Shares) { enterAs(ss, 2, token.Holder).leave() }, fullSpeed},
		"another gateway": {func(t *testing.T, ss *Shares) { flood(t, ss, 2) }, fullSpeed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(processStart) + time.Second) // the fake clock starts in the past
				ss := newShares()
				var other sync.WaitGroup
				other.Go(func() { c.beside(t, ss) })
				if made := flood(t, ss, 1); made < c.want*98/100 || made > c.want*102/100 {
					t.Errorf("the gateway made %d calls a second, want %d", made, c.want)
				}
				other.Wait()
			})
		})
	}
}

func TestOnlyATokensOwnExcessIsItsTrouble(t *testing.T) {
	who := enterAs(newShares(), 1, token.Gateway)
	who.recordProblem(ErrOverloaded)
	if who.share.trouble.metLimit() {
		t.Error("a token is blamed for a replica that others have filled")
	}
	who.recordProblem(who.share.limits.overShare())
	if !who.share.trouble.metLimit() {
		t.Error("a token that has used up its memory is not named")
	}
}
