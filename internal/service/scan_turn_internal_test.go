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
