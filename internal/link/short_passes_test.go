package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
)

func TestKnownIssuePassesOfASecondHoldUpFinality(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const second = 1.0 / 60
	plan := every(1, pass(earth1, mars, 0, second), pass(mars, earth1, 0.5, 0.5+second))
	w, ideal := passWorld(t, plan, plan, earth1)
	w.rate = 1 // one pass could carry an hour of this
	late := w.recordFinality(40*time.Minute, time.Hour).beyond(ideal)[mars].quantile(0.95)
	knowntest.ExpectFailure(t, late <= soon, "finality is %v later than the contacts allow", late)
}
