package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet"
	"meridian.example/meridian/internal/sheet/payrun"
)

type outpostWithClock struct {
	payrun.Outpost
	now *timestamppb.Timestamp
	// down fails all but its status, which needs no majority.
	down error
}

func (o outpostWithClock) GetStatus(context.Context, *api.GetStatusRequest) (*api.Status, error) {
	return &api.Status{Clock: o.now}, nil
}

func (o outpostWithClock) LookUpKeys(context.Context, *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	return &api.LookUpKeysResponse{}, o.down
}

func TestOnlyThePayersHomeMakesADateCome(t *testing.T) {
	const earth, mars = 0, 3
	const fromMars = "reference,from,to,amount,pay_date\na,mars:1,mars:2,1.00,1999-01-01\n"
	transfers, err := os.ReadFile("../../examples/pain001.xml") // of the same date, which has come by the clerk's clock
	if err != nil {
		t.Fatal(err)
	}
	before, after := timestamppb.New(time.Date(1998, 12, 30, 0, 0, 0, 0, time.UTC)), timestamppb.Now()
	expect := func(want, text string, atEarth, atMars outpostWithClock) {
		t.Helper()
		run := &payrun.Run{Network: network.Reference(), Outposts: map[entry.Outpost]payrun.Outpost{earth: atEarth, mars: atMars}}
		run.Network.Currency = "EUR"
		now := func(payer entry.Account) (time.Time, error) { return run.TimeAt(t.Context(), payer) }
		if _, _, err := sheet.Payments(strings.NewReader(text), run.Network, sheet.Options{Now: now}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.40q with %v at Earth and %v at Mars: got %v, want %q", text, atEarth, atMars, err, want)
		}
	}
	for _, text := range []string{fromMars, string(transfers)} {
		expect("ahead", text, outpostWithClock{now: after}, outpostWithClock{now: before})
		expect("<nil>", text, outpostWithClock{}, outpostWithClock{now: after})
		expect("its clock is not set", text, outpostWithClock{now: after}, outpostWithClock{})
		expect("no majority", text, outpostWithClock{now: after}, outpostWithClock{now: after, down: errors.New("no majority")})
	}
	expect(`ahead: "1999-01-01" in row 3`, fromMars+"b,earth-1:1,mars:2,2.00,1999-01-01\n", outpostWithClock{now: before}, outpostWithClock{now: after})
}
