package admission

import (
	"context"
	"net/http"
	"time"

	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// WithoutToken gives a handler that needs no token a slot. A short answer is sent even with none, so no caller can take another's room.
// The connection counts as idle meanwhile, and a full replica keeps only the few that have asked last.
func (ss *Shares) WithoutToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, slot := w.(exchange), new(gate.Slot)
		call.Connection().Ask()
		if call.Then(slot.Release); slot.Take(ss.room.tokenless, callBytes+call.HeaderBytes()) {
			call.Cover()
		}
		next.ServeHTTP(w, r)
	})
}

// EnterWatch is WithoutToken for a call that keeps its slot for long. So it leaves a third of the lane, and reports whether there was room.
// The context that it gives ends if the budget wants its loan back.
func (ss *Shares) EnterWatch(w http.ResponseWriter, r *http.Request) (_ context.Context, room bool) {
	const lookEvery = 250 * time.Millisecond
	call, slot, lane := w.(exchange), new(gate.Slot), ss.room.tokenless
	if call.Then(slot.Release); !lane.Below(2.0/3) || !slot.Take(lane, callBytes+call.HeaderBytes()) {
		return nil, false
	}
	call.Cover()
	ctx, cancel := context.WithCancel(r.Context())
	go func() {
		defer cancel()
		for rpc.Pause(ctx, lookEvery) && (!lane.Over() || lane.Spare() >= 0) {
			continue
		}
	}()
	return ctx, true
}
