package service_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// rotate changes the keys of an outpost that has one replica.
func rotate(t *testing.T, n *rig.Network, next folder.Rotated) {
	t.Helper()
	c, rotation := n.Client(0, 0, client.Config{Token: rig.Must(n.DirectToken(0))(t)}), rig.Must(n.Rotation(0, next))(t)
	if err := rotation.Commit(); err != nil {
		t.Fatal(err)
	}
	rig.Must(c.RotateKeys(rig.Context(t), &api.RotateKeysRequest{Delivery: rig.Must(rotation.For(0))(t)}))(t)
}

// callAcross sends a call's headers with a token that an old disk has signed, then rotates the keys, and then sends the body. It gives an operator's client.
func callAcross(t *testing.T, next folder.Rotated, procedure, body string) *client.Client {
	node := new(admitting)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: node.over})
	eventually(t, "the replica to apply its log", node.caughtUp.Load)
	rig.Must(n.Client(0, 0, client.Config{}).Pay(rig.Context(t), payment("first")))(t)
	disk := rig.Must(folder.Load(folder.ReplicaDir(n.Root(), n.Network, 0, 0)))(t)
	forged, _, err := token.NewAuthority(n.Network, 0, disk.Keys).Issue(token.Claims{Role: token.Operator, ID: watchedID, Expires: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	conn := rig.Must(net.Dial("tcp", n.Address(0, 0)))(t)
	defer conn.Close()
	rig.Must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n",
		procedure, n.Address(0, 0), forged, len(body)))(t)
	eventually(t, "the token to be checked", node.checked.Load)
	rotate(t, n, next)
	_, _ = io.WriteString(conn, body) // the replica may have ended the call already
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
		response.Body.Close()
	}
	return n.Client(0, 0, client.Config{})
}

func TestACallThatBeganUnderEndedKeysDoesNothing(t *testing.T) {
	t.Parallel()
	for _, next := range []folder.Rotated{{Generation: 1}, {Generation: 1, Oldest: 1}} {
		c := callAcross(t, next, apiconnect.LedgerPayProcedure, `{"key":"late","from":"earth-1:1","to":"earth-1:2","amount_minor":"1"}`)
		_, err := c.GetPayment(rig.Context(t), &api.GetPaymentRequest{Payer: "earth-1:1", Key: "late"})
		wantReason(t, err, api.ReasonNotFound)
		c = callAcross(t, next, apiconnect.LedgerRevokeTokenProcedure, `{"id":"0000000000000003"}`)
		equal(t, "revocations", len(rig.Must(c.ListTokens(rig.Context(t), &api.ListTokensRequest{}))(t).Tokens), 0)
	}
}

const watchedID = 77

// admitting is a replica that notes when it has checked the token with watchedID.
type admitting struct {
	service.Node
	caughtUp, checked atomic.Bool
}

func (n *admitting) over(t testing.TB, r *folder.Replica) service.Node {
	n.Node = rig.Real(t, r)
	return n
}

func (n *admitting) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	l, err := n.Node.Inspect(ctx)
	n.caughtUp.CompareAndSwap(false, err == nil)
	return l, err
}

func (n *admitting) Revoked(id ledger.TokenID) bool {
	n.checked.CompareAndSwap(false, id == watchedID)
	return n.Node.Revoked(id)
}

func TestTokensThatARotationEndedCountAsRevoked(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	revoked := func(b bank) bool {
		return rig.Must(n.Client(0, 0, client.Config{}).ListTokens(rig.Context(t), &api.ListTokensRequest{Id: b.Token.Id}))(t).Tokens[0].Revoked
	}
	old := newBank(t, n, "100-199", ample)
	rotate(t, n, folder.Rotated{Generation: 1})
	equal(t, "after a plain rotation", revoked(old), false)
	rotate(t, n, folder.Rotated{Generation: 2, Oldest: 2})
	equal(t, "once its keys have ended", revoked(old), true)
	equal(t, "a bank in its place", revoked(newBank(t, n, "100-149", ample)), false)
}
