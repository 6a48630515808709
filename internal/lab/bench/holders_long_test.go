//go:build long

package bench

import (
	"testing"
	"time"
)

func TestEveryHolderHearsItsNewsThroughTheLossOfAReplica(t *testing.T) {
	o := small(t, 1, 3)
	o.Duration, o.Rate = time.Second, 200
	report, err := Holders(t.Context(), o, 100, true)
	fields(t, report, err, "held_at_leader", "ack_p99_reconnecting_ms", "news_p99_at_follower_ms", "news_p99_reconnecting_ms", "news_p99_at_leader_ms")
}
