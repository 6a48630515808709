//go:build long

package bench

import "testing"

func TestWagesAreReleasedInABlackout(t *testing.T) {
	o := small(t, 4, 1)
	o.Payments = 100_000
	report, err := Dated(t.Context(), o, DatedOptions{Wages: 20_000})
	fields(t, report, err, "waiting", "released_s", "ack_max_releasing_ms", "max_rss_bytes")
}
