package cli

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet/payrun"
)

type outpostWithClock struct {
	payrun.Outpost
	now time.Time
}

func (o outpostWithClock) GetStatus(context.Context, *api.GetStatusRequest) (*api.Status, error) {
	return &api.Status{Clock: timestamppb.New(o.now)}, nil
}

func TestAClerksFastClockMakesNoDateCome(t *testing.T) {
	truly := time.Now().Add(-48 * time.Hour)
	run := &payrun.Run{Network: &network.Network{Speed: 1}, Outposts: map[entry.Outpost]payrun.Outpost{0: outpostWithClock{now: truly}}}
	if got := missionTime(t.Context(), run); !got.Equal(truly) {
		t.Errorf("a file's dates are compared with %v, and the outpost's clock shows %v", got, truly)
	}
}
