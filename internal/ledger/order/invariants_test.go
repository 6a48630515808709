package order_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/order"
)

func TestABrokenOrderStopsTheReplica(t *testing.T) {
	s := order.Stamps{Watermark: 10, Promise: entry.Watermark{Time: 20}}
	for name, c := range map[string]struct {
		do    func()
		stops bool
	}{
		"a stamp above everything":    {func() { s.MustFollow(31, 30) }, false},
		"a stamp that is final":       {func() { s.MustFollow(30, 30) }, true},
		"a stamp within a promise":    {func() { s.MustFollow(20, 5) }, true},
		"a step up to the frontier":   {func() { order.MustExtend(5, 9, 9) }, false},
		"no step, behind a frontier":  {func() { order.MustExtend(9, 9, 5) }, false},
		"a step beyond the frontier":  {func() { order.MustExtend(5, 10, 9) }, true},
		"a step that takes some back": {func() { order.MustExtend(5, 4, 9) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if failure := recover(); (failure != nil) != c.stops {
					t.Errorf("it ended with %v", failure)
				}
			}()
			c.do()
		})
	}
}
