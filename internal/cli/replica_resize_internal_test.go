package cli

import (
	"context"
	"errors"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
)

func TestAResizeWaitsForAReplicaThatIsStillApplyingItsLog(t *testing.T) {
	format := uint32(resizingFormat - 2)
	ask := func(lab.Replica) *api.Status {
		format++
		return &api.Status{Outposts: []*api.OutpostStatus{{ReadsFormat: format}}}
	}
	if err := awaitResizingFormat(t.Context(), []lab.Replica{{}}, ask); err != nil || format != resizingFormat {
		t.Errorf("at format %d it gives %v", format, err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	format = 0
	if err := awaitResizingFormat(ended, []lab.Replica{{}}, ask); !errors.As(err, new(*exitError)) {
		t.Errorf("out of time, it gives %v", err)
	}
}
