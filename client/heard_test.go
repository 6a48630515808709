package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

func TestARetryThatIsCutShortKeepsTheLastAnswer(t *testing.T) {
	for _, config := range []client.Config{{}, {NoBatching: true}} {
		var attempts atomic.Int64
		ctx, cancel := context.WithCancel(rig.Context(t))
		script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
			switch attempts.Add(1) {
			case 1:
				return replica.ErrOverloaded
			case 2:
				return replica.ErrDiskFull
			case 3:
				return replica.ErrUnknown
			}
			cancel()
			<-t.Context().Done()
			return nil
		}}
		_, err := rig.Start(t, rig.Options{Replicas: 1, Node: script.Node}).Client(0, 0, config).Pay(ctx, payment("k"))
		wantError(t, err, api.OutcomeUnknown, api.ReasonUnknown)
		if text := err.Error(); strings.Count(text, api.ReasonDiskFull) != 1 || strings.Contains(text, api.ReasonOverloaded) {
			t.Errorf("NoBatching %v: %v, want the second answer once", config.NoBatching, err)
		}
	}
}
