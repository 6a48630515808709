package service_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

func TestALongAnswerOverHTTP10StatesItsLength(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	batch := &api.PayBatchRequest{}
	for range 100 {
		batch.Payments = append(batch.Payments, &api.Payment{Key: client.NewKey(), From: "earth-1:1", To: "earth-1:2", AmountMinor: 1})
	}
	rig.Must(n.Client(0, 0, client.Config{}).PayBatch(rig.Context(t), batch))(t)
	for kind, body := range map[string]string{
		rpc.ContentType:    string(rig.Must((&api.GetStatementRequest{Account: "earth-1:1", Limit: 100}).MarshalVT())(t)),
		"application/json": `{"account":"earth-1:1","limit":100}`,
	} {
		conn := rig.Must(net.Dial("tcp", n.Address(0, 0)))(t)
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
			apiconnect.LedgerGetStatementProcedure, n.Mint(token.Claims{Role: token.Operator}), kind, len(body), body)
		answer := rig.Must(http.ReadResponse(bufio.NewReader(conn), nil))(t) //nolint:bodyclose // the connection is closed
		const frontBuffer = 4 << 10
		if size := len(rig.Must(io.ReadAll(answer.Body))(t)); size <= frontBuffer || answer.ContentLength != int64(size) {
			t.Errorf("as %s: %s with %d bytes, and a stated length of %d", kind, answer.Status, size, answer.ContentLength)
		}
	}
}

func TestAPaymentByGRPCOverHTTP1GetsItsStatus(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	onlyHTTP1 := new(http.Transport)
	defer onlyHTTP1.CloseIdleConnections()
	c := connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: onlyHTTP1}, "http://"+n.Address(0, 0), connecthttp.WithGRPC()))
	rig.Must(n.Client(0, 0, client.Config{}).GetBalance(rig.Context(t), &api.GetBalanceRequest{Account: "earth-1:1"}))(t) // it has a leader
	ctx := bearing(rig.Context(t), n.Mint(token.Claims{Role: token.Operator}))
	result, err := apiconnect.NewLedgerClient(c).Pay(ctx, &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1})
	if result.GetOutcome() != api.OutcomeAccepted {
		t.Errorf("got %v, %v", result, err)
	}
}
