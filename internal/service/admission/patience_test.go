package admission

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/rpc"
)

func TestAHoldEndsByTheMiddleOfTheCallersWait(t *testing.T) {
	for _, c := range []struct {
		header, value string
		want          time.Duration
	}{
		{rpc.HeaderPatience, "7200000", time.Hour},
		{"Connect-Timeout-Ms", "7200000", time.Hour},
		{"Grpc-Timeout", "120M", time.Hour},
		{"Grpc-Timeout", "9H", 2 * time.Hour},
		{"Grpc-Timeout", "99999999H", 2 * time.Hour},
		{"Grpc-Timeout", "5", 2 * time.Hour},
		{rpc.HeaderPatience, "-1", 2 * time.Hour},
		{rpc.HeaderPatience, "0", 0},
		{"Other", "1", 2 * time.Hour},
	} {
		who := &Caller{began: time.Now(), request: http.Header{c.header: {c.value}}}
		if got := who.mayHold(2 * time.Hour); got > c.want || got < c.want-time.Minute {
			t.Errorf("with %s: %s, a hold of %v, want %v", c.header, c.value, got, c.want)
		}
	}
}

func TestARejectionIsHeldForHalfOfItsCallersWait(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		for patience, want := range map[string]time.Duration{"": maxHold, "900": 450 * time.Millisecond} {
			who := enterAs(newShares(), 1, token.Holder)
			who.began, who.request = time.Now(), http.Header{rpc.HeaderPatience: {patience}}
			who.share.rejections.charge(uptime(), 100)
			who.beforeRejection(t.Context())
			if held := time.Since(who.began); held != want {
				t.Errorf("a caller that waits %q ms was held for %v", patience, held)
			}
		}
	})
}

// The token has had too many rejections, so each is held. What a call has already waited counts towards that.
func TestAllOfACallsHoldsTogetherEndByTheMiddleOfItsCallersWait(t *testing.T) {
	const patience = 900 * time.Millisecond // under the longest hold
	for name, c := range map[string]struct{ turn, atLeader time.Duration }{
		"turned away at once by the leader": {},
		"held by the leader first":          {atLeader: patience / 3},
		"held for its turn first":           {turn: patience / 3},
		"with a turn that comes too late":   {turn: patience * 2 / 3},
	} {
		inFakeTime(t, func(t *testing.T) {
			ss, claims := newShares(), &token.Claims{ID: 1, Role: token.Holder}
			ss.of(claims).rejections.charge(uptime(), 100)
			ss.of(claims).work.charge(uptime(), allowanceBurst+c.turn.Seconds())

			const pay = apiconnect.LedgerPayProcedure
			request, answer, start := httptest.NewRequestWithContext(t.Context(), http.MethodPost, pay, nil), &playedCall{ResponseRecorder: httptest.NewRecorder(), on: ss.connect()}, time.Now()
			request.Header.Set(rpc.HeaderPatience, fmt.Sprint(patience.Milliseconds()))
			ctx, who := ss.Enter(answer, request, Terms{Class: Payment}, claims, start)
			if problem := who.Admit(request, pay); problem != nil {
				who.Reject(ctx, problem)
			} else {
				time.Sleep(c.atLeader)
				_ = who.Conclude(ctx, errBusy) // it gives that back
			}
			if held := time.Since(start); held != patience/2 || answer.Header().Get("Retry-After") == "" {
				t.Errorf("%s, a call ended after %v with %v", name, held, answer.Header())
			}
		})
	}
}
