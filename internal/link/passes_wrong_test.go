//go:build long

package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
)

func TestAWrongPlanCostsOnlyTime(t *testing.T) {
	t.Parallel()
	regular := every(40, twoWay(earth1, mars, 0, 15))
	second := func(start, end float64) []contacts.Contact {
		return slices.Concat(regular[:2], twoWay(earth1, mars, start, end), regular[4:])
	}
	with := func(change func(*contacts.Contact)) []contacts.Contact {
		list := slices.Clone(regular)
		for i := range list {
			change(&list[i])
		}
		return list
	}
	for name, test := range map[string]struct {
		actual []contacts.Contact
		limit  time.Duration
	}{
		"a pass ends early":     {second(40, 50), soon},
		"a pass ends 20s early": {second(40, 54.67), soon},
		"a pass is missed":      {second(0, 1), soon},
		"a pass starts late":    {second(42, 55), soon + time.Minute},
		// It takes a light time to hear that the link is lit, and a little longer to be sure.
		"a pass runs on":      {second(40, 80), hop + soon + time.Minute},
		"an unannounced pass": {append(twoWay(earth1, mars, 22, 33), regular...), hop + soon + time.Minute},
		"every pass is later": {shifted(regular, 20*time.Minute), 10 * time.Minute},
		// The pass in which the rate is learned is lost.
		"the rate is half":    {with(func(c *contacts.Contact) { c.Rate /= 2 }), time.Hour},
		"the delay is double": {with(func(c *contacts.Contact) { c.Delay *= 2 }), soon},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, ideal := passWorld(t, regular, test.actual, earth1)
			checkExcess(t, w.recordFinality(100*time.Minute, 2*time.Hour).beyond(ideal), 0.85, test.limit)
		})
	}
}
