//go:build long

package console_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// The links into earth-1 are so narrow that its backlog takes longer than the test.
func TestEveryoneSeesWhatHasClearedAhead(t *testing.T) {
	n := network.Scaled(3, 1)
	for i := range n.Links {
		if l := &n.Links[i]; l.To == network.Earth1 {
			l.Rate, l.Delay = 8000, 20*time.Second
		}
	}
	openings := labtest.Openings(3, 2)
	for i := range openings {
		if openings[i].Account.Home() == network.Earth2 {
			openings[i].Balance = 1 << 50
		}
	}
	l := labtest.Start(t, lab.Options{Network: n, Speed: 20, Openings: network.Listed(openings)})
	author := rig.Must(l.Client(network.Earth2))(t)
	defer author.Close()
	labtest.Await(t, "earth-2 to hear which formats the others read", func() bool {
		s := rig.Must(author.GetStatus(t.Context(), &api.GetStatusRequest{}))(t)
		return s.FinalPosition > 0 && s.Outposts[network.Earth1].ReadsFormat >= 3 && s.Outposts[network.Luna].ReadsFormat >= 3
	})
	payee, payer := signIn(t, l, "earth-1:1"), newPage(t)
	issued := rig.Must(author.IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-2:1"}))(t)
	payer.open(l.Replica(network.Earth2, 0).API, issued.Secret)
	payer.await("#pay", "Pay")

	labtest.Fault(t, l, "blackout", "earth-1", "")
	for b := range 100 {
		batch := &api.PayBatchRequest{}
		for i := range 5000 {
			batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint(b, "-", i), From: "earth-2:2", To: "luna:1", AmountMinor: 1 + rand.Int64N(1<<30)})
		}
		if b == 70 { // this one stays in the backlog
			batch.Payments[0].To, batch.Payments[0].AmountMinor = "earth-1:2", 7_00
		}
		rig.Must(author.PayBatch(t.Context(), batch))(t)
	}
	payer.submit("#pay", "to", "earth-1:1", "amount", "12.50")
	payer.await("#paid", "Accepted.")
	payer.lacks("It has reached the payee's account.")
	payee.lacks("cleared ahead")
	labtest.Fault(t, l, "restore", "earth-1", "")

	payee.await("#balance", "1,012.50available to spend now")
	payee.await("#balance", "12.50 of it is not final yet")
	payee.await("#statement", "12.50 from other outposts has cleared ahead")
	payer.await("#paid", "It has reached the payee's account.")
	payee.submit("#pay", "to", "earth-1:2", "amount", "1010")
	payee.await("#balance", "2.50 of it is not final yet")

	// What has cleared ahead, and has yet to arrive, is not taken off what is on its way.
	shop := signIn(t, l, "earth-1:2")
	shop.await("#balance", "7.00 of it is not final yet")
	labtest.Fault(t, l, "kill", "luna", "") // so that nothing more can clear
	pay(t, l, &api.Payment{From: "earth-2:2", To: shop.account, AmountMinor: 20_00})
	shop.await("#incoming", "20.00 from earth-2:2")
	shop.await("#balance", "with 20.00 more on its way")
	labtest.Fault(t, l, "restart", "luna", "")

	staff := newPage(t)
	staff.open(l.Replica(network.Earth2, 0).API, rig.Must(l.Admin.Token(network.Earth2))(t))
	staff.await("#links", "Advising earth-1 of its credits up to")
	staff.until(`[...document.querySelector("#outposts tbody tr").cells].some((c) => / to \d{4}-/.test(c.textContent))`)
	metrics := request(t, http.MethodGet, "http://"+l.Replica(network.Earth2, 0).API+"/metrics", "").body
	for _, series := range []string{`credit_lag_seconds{`, `advice_lag_seconds{outpost="earth-2",to="earth-1"}`, `advice_bytes{outpost="earth-2",to="earth-1"}`} {
		if !strings.Contains(metrics, "meridian_"+series) {
			t.Errorf("the metrics lack %s", series)
		}
	}
}

func TestHoldersSeeACreditClearOnArrivalWhileAnOutpostIsDark(t *testing.T) {
	t.Parallel()
	l, _ := start(t, triangle())
	rig.Must(l.SetCredit(t.Context(), "on-arrival", network.Earth1))(t)
	labtest.Fault(t, l, "blackout", "luna", "")
	c := rig.Must(l.Client(network.Earth2))(t)
	defer c.Close()
	payee, payer := signIn(t, l, "earth-1:1"), newPage(t)
	issued := rig.Must(c.IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-2:1"}))(t)
	payer.open(l.Replica(network.Earth2, 0).API, issued.Secret)
	payer.await("#pay", "Pay")
	payer.submit("#pay", "to", "earth-1:1", "amount", "12.50")
	payee.await("#balance", "12.50 of it is not final yet")
	payer.await("#paid", "It has reached the payee's account.")
}
