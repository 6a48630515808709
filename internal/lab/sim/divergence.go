package sim

import (
	"context"
	"log/slog"
	"strings"
)

// divergenceCheck reads a replica's log. A rebuild would mend, and so hide, a bug that makes replicas differ.
// It also counts the stops for cold data, which would hide a missing verdict.
type divergenceCheck struct {
	slog.Handler
	m *Machine
}

func (divergenceCheck) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (c divergenceCheck) Handle(_ context.Context, r slog.Record) error {
	if w := c.m.w; strings.HasPrefix(r.Message, "replicas disagree") {
		w.Sim.After(0, func() { w.Require(w.planted, "%v came to another state than the other replicas", c.m) })
	}
	if strings.HasPrefix(r.Message, "a command needs old data") {
		c.m.w.coldStops++
	}
	return nil
}
