//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAClosedAccountIsToldWhereIncomingMoneyGoes(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 3, Replicas: 1})
	labtest.Fault(t, l, "blackout", "luna", "")
	pay(t, l, &api.Payment{From: "earth-2:1", To: "earth-1:1", AmountMinor: 500})
	h := signIn(t, l, "earth-1:1")
	h.await("#incoming", "5.00 from earth-2:1")
	c := rig.Must(l.Client(0))(t)
	defer c.Close()
	rig.Must(c.CloseAccount(t.Context(), &api.CloseAccountRequest{Key: "close", Account: h.account, ForwardTo: "earth-1:9"}))(t)
	const forwarded = "The account is closed, so its money goes on to earth-1:9."
	h.await("#incoming", forwarded)
	h.click(`#statement [data-id^="earth-2"]`)
	h.await("#statement", forwarded)
}
