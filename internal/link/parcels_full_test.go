//go:build long

package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// TestFullParcels runs conjunctions with details on every payment, each beside the same with none.
func TestFullParcels(t *testing.T) {
	for _, test := range []struct {
		name    string
		c       conjunction
		details time.Duration
	}{
		{"plain", conjunction{}, 222 * time.Minute},
		{"100-million", conjunction{payments: 100e6}, 100 * time.Minute},
		{"both-links", conjunction{returning: []entry.Outpost{earth1, ceres}}, 222 * time.Minute},
		{"both-killed", conjunction{during: func(w *world) { killAt(earth1, 7)(w); killAt(mars, 8)(w) }}, 222 * time.Minute},
		{"late-outage", conjunction{during: blackoutAt(5.5, 0.1)}, 230 * time.Minute},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := test.c
			c.shrink, c.loss = 1, 0.02
			without := c.run(t)
			c.detailBytes = bankDetails
			with := c.run(t)
			t.Logf("without: %v\nwith: %v", without, with)
			atMost(t, "the catch-up", with.took, scale(without.took, 1.06))
			atMost(t, "the wait for all details", with.details, test.details)
		})
	}
}
