package service

import (
	"net/http"
	"testing"
	"time"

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
