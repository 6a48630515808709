package service

import (
	"context"
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/token"
)

func TestAScanWaitsOnlySoLongBehindOthers(t *testing.T) {
	for want, tokens := range map[error]token.ID{errBusy: 1, errOverloaded: 100} {
		inFakeTime(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			ss, start := newShares(), time.Now()
			var err error
			for id := token.ID(0); err == nil; id++ { // none of them ends
				turn := scanTurn{caller: enterOn(ss, ss.uncounted(), 1+id%tokens, token.Holder, classRead)}
				err = turn.await(ctx)
			}
			if waited := time.Since(start); !errors.Is(err, want) || waited != maxLineWait {
				t.Errorf("after %v it got %v, want %v", waited, err, want)
			}
		})
	}
}

func TestAStreamOutwaitsOtherScans(t *testing.T) {
	for _, tokens := range []token.ID{1, 100} {
		inFakeTime(t, func(t *testing.T) {
			const scanTime = 10 * maxLineWait
			ss, start := newShares(), time.Now()
			for id := token.ID(0); time.Since(start) < scanTime; id++ {
				turn := scanTurn{caller: enterOn(ss, ss.uncounted(), 1+id%tokens, token.Holder, classStream)}
				if err := turn.await(t.Context()); err != nil {
					t.Fatalf("with %d tokens, a stream ended after %v: %v", tokens, time.Since(start), err)
				}
				time.AfterFunc(scanTime, turn.release)
			}
		})
	}
}
