package service_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

// Earlier Go clients name an option in the Connection header, which means nothing now.
// Each request on such a connection is checked like any other.
func TestTheOldExpressHeaderIsServedAsOrdinaryHTTP(t *testing.T) {
	script := &rig.Script{}
	n := rig.Start(t, rig.Options{Node: script.Node})
	conn := rig.Must(net.Dial("tcp", n.Address(0, 0)))(t)
	defer conn.Close()
	in := bufio.NewReader(conn)
	send := func(secret string, body []byte) int {
		rig.Must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: h\r\nConnection: meridian-express-1\r\nContent-Type: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
			apiconnect.LedgerPayProcedure, rpc.ContentType, secret, len(body), body))(t)
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		rig.Must(io.ReadAll(response.Body))(t)
		return response.StatusCode
	}
	gateway, body := n.Mint(token.Claims{Role: token.Gateway}), rig.Must(proto.Marshal(payment("k")))(t)

	equal(t, "the first", send(gateway, body), http.StatusOK)
	equal(t, "no token", send("", body), http.StatusUnauthorized)
	equal(t, "expired", send(n.Mint(token.Claims{Role: token.Gateway, Expires: time.Unix(1, 0)}), body), http.StatusUnauthorized)
	equal(t, "an auditor", send(n.Mint(token.Claims{Role: token.Auditor}), body), http.StatusForbidden)
	equal(t, "another account", send(n.Mint(token.Claims{Role: token.Holder, Account: 9}), body), http.StatusForbidden)
	equal(t, "malformed", send(gateway, []byte{0xff}), http.StatusBadRequest)
	script.Overloaded.Store(true)
	equal(t, "overloaded", send(gateway, body), http.StatusServiceUnavailable)
	script.Overloaded.Store(false)
	equal(t, "after all that", send(gateway, body), http.StatusOK)
	equal(t, "payments made", script.Accepted(), 2)
}
