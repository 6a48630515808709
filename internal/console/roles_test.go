//go:build long

package console_test

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAGatewayPaysAndOnlyWhatIsAcceptedMovesMoney(t *testing.T) {
	l, p := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), newPage(t)
	p.open(l.Replica(0, 0).API, rig.Must(l.Admin.IssueToken(token.Claims{Role: token.Gateway, Expires: time.Now().Add(time.Hour)}))(t))
	p.await("#map", "you are here")
	for _, c := range []struct{ amount, says string }{{"1,250", "Not sent."}, {"1000.01", "Refused."}, {"1,00", "Accepted"}} {
		p.submit("#pay", "from", "earth-1:1", "to", "earth-1:2", "amount", c.amount)
		p.await("#paid", c.says)
	}
	if p.eval(`document.getElementById("faults").checkVisibility()`) != "false" {
		t.Error("a gateway is offered the fault buttons")
	}
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	if left := rig.Must(c.GetBalance(t.Context(), &api.GetBalanceRequest{Account: "earth-1:1"}))(t).GetAvailableMinor(); left != int64(labtest.Balance-1_00) {
		t.Errorf("the payer has %d left", left)
	}
}
