package service

import (
	"net/http"
	"testing"
	"time"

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
			who.beforeRejection(&http.Request{ProtoMajor: 1}, &upload{finished: true})
			if held := time.Since(who.began); held != want {
				t.Errorf("a caller that waits %q ms was held for %v", patience, held)
			}
		}
	})
}
