package service

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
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
		who := &caller{began: time.Now(), request: http.Header{c.header: {c.value}}}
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

// lenient takes every token and every payment.
type lenient struct{ alone }

func (lenient) TokenTime() time.Time                                  { return time.Now() }
func (lenient) TokenDisputed(time.Time) bool                          { return false }
func (lenient) Revoked(ledger.TokenID) bool                           { return false }
func (lenient) EndedByRestore(ledger.TokenID, entry.Incarnation) bool { return false }
func (lenient) Overloaded() bool                                      { return false }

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
			s := &service{shares: newShares(), node: lenient{}, net: fixed(network.Scaled(1, 1)), errors: connecthttp.NewErrorWriter()}
			s.metrics = newMetrics(s, "")
			s.tokens = token.NewAuthority(s.net(), 0, keyringtest.Ring(s.net(), 0, nil))
			secret, claims, err := s.tokens.Issue(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 1), Expires: time.Now().Add(time.Hour)})
			if err != nil {
				t.Fatal(err)
			}
			s.shares.of(&claims).rejections.charge(uptime(), 100)
			s.shares.of(&claims).work.charge(uptime(), allowanceBurst+c.turn.Seconds())

			const pay = apiconnect.LedgerPayProcedure
			request, answer, start := httptest.NewRequestWithContext(t.Context(), http.MethodPost, pay, nil), &playedCall{ResponseRecorder: httptest.NewRecorder(), on: s.shares.connect()}, time.Now()
			request.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {rpc.ContentType}, rpc.HeaderPatience: {fmt.Sprint(patience.Milliseconds())}}
			s.withAdmission(pay, accessOf(pay), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				time.Sleep(c.atLeader)
				_ = recordFailures(func(context.Context, connect.Spec, connect.ServerStream) error { return errBusy })(r.Context(), connect.Spec{}, nil) // it is errBusy
			})).ServeHTTP(answer, request)
			if held := time.Since(start); held != patience/2 || answer.Header().Get("Retry-After") == "" {
				t.Errorf("%s, a call ended after %v with %v", name, held, answer.Header())
			}
		})
	}
}
