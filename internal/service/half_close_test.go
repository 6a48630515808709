package service_test

import (
	"net"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestAWaitWhoseCallerHalfClosesGetsTheStateSoFar(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	ctx, c, secret := rig.Context(t), n.Client(0, 0, client.Config{}), n.Mint(token.Claims{Role: token.Gateway})
	paid := rig.Must(c.Pay(ctx, &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}))(t)
	rig.Must(c.GetPayment(ctx, &api.GetPaymentRequest{Id: paid.Id, WaitFor: api.StateFinal}))(t)
	body := `{"account":"earth-1:1","wait":"30s","cursor":"` + rig.Must(c.GetAccountFeed(ctx, &api.AccountFeedRequest{Account: "earth-1:1"}))(t).Cursor + `"}`
	eventually(t, "a page", func() bool { // on a starved machine, the read may take longer than it is given
		call := startCall(t, n, secret, apiconnect.LedgerGetAccountFeedProcedure, "application/json", len(body), []byte(body))
		defer call.Close()
		return call.Conn.(*net.TCPConn).CloseWrite() == nil && strings.Contains(call.answer(), `"cursor"`)
	})
}

func TestAStreamWhoseCallerHalfClosesIsNotToldOfALostMajority(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return slowNode{new(rig.Script).Node(t, r)} }})
	feed := startFeed(t, n, n.Mint(token.Claims{Role: token.Gateway}), `{"account":"earth-1:1"}`)
	if err := feed.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	feed.wantReason(api.ReasonUnknown)
}
