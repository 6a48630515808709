//go:build long

package console_test

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// A browser sends a request again by itself if its connection breaks, and the page sees only the last answer.
func TestTheBrowserSendsAPaymentTwice(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	const twice = `if (name === "Pay") await send();`
	t.Run("and the copy is turned away", func(t *testing.T) {
		h := signIn(t, l, "earth-1:1")
		h.intercept(`if (name === "Pay") { await send(); return Response.json({message: "no_majority: it has none"}, {status: 503}); }`)
		h.payTen("rent")
		h.await("#paid", "Accepted. 10.00")
		h.paid(1)
	})
	t.Run("and the copy is replayed", func(t *testing.T) {
		h := signIn(t, l, "earth-1:2")
		h.intercept(twice)
		h.payTen("rent")
		h.await("#paid", "Accepted. 10.00")
		h.payTen("rent")
		h.submit("#again", "amount", "10")
		h.await("#paid", "Accepted. 10.00")
		h.paid(2)
		h.submit("#pay", "to", "earth-1:99", "amount", "5000")
		h.await("#paid", "Refused. The account has too little available.")
	})
}

func TestTheQuestionCountsEveryLikePaymentOfABusyAccount(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	sell := func() {
		sales := &api.PayBatchRequest{}
		for range 510 {
			sales.Payments = append(sales.Payments, &api.Payment{Key: rand.Text(), From: "earth-1:2", To: "earth-1:1", AmountMinor: 1})
		}
		rig.Must(c.PayBatch(t.Context(), sales))(t)
	}
	pay(t, l, &api.Payment{From: "earth-1:1", To: "earth-1:99", AmountMinor: 10_00, Memo: "by other means"})
	pay(t, l, &api.Payment{From: "earth-1:3", To: "earth-1:99", AmountMinor: 10_00, Memo: "another payer's"})
	h := signIn(t, l, "earth-1:1")
	for _, has := range []string{"a payment", "2 payments", "3 payments"} {
		sell()
		h.payTen("")
		h.await("#paid", fmt.Sprintf("The account has %s of 10.00", has))
		h.submit("#again", "amount", "10")
		h.await("#paid", "Accepted.")
	}

	// One more is made while the holder reads the question.
	h.payTen("")
	h.await("#paid", "The account has 4 payments")
	pay(t, l, &api.Payment{From: "earth-1:1", To: "earth-1:99", AmountMinor: 10_00})
	h.submit("#again", "amount", "10")
	h.await("#paid", "The account has 5 payments")

	staff := newPage(t)
	staff.open(l.Replica(0, 0).API, rig.Must(l.Admin.Token(network.Earth1))(t))
	staff.await("#pay", "Pay")
	staff.submit("#pay", "from", "earth-1:1", "to", "earth-1:99", "amount", "10")
	staff.await("#paid", "The account has 5 payments")
}

// The search of a very busy account uses up the token's share, more than once.
func TestAPaymentWaitsOutTheCostOfItsOwnSearch(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	h := signIn(t, l, "earth-1:1")
	h.intercept(`if (name === "GetStatement" && JSON.parse(body).limit >= 500) return Response.json({entries: [], next_page: "more"});
		if ((name === "FindPayments" || name === "Pay") && (window.limited = !window.limited)) {
			const debug = {reason: "rate_limited", retry_after: "0.1s"};
			return Response.json({code: "resource_exhausted", message: "rate_limited: wait", details: [{type: "meridian.v1.Problem", debug}]}, {status: 429});
		}`)
	h.payTen("")
	h.await("#paid", "Accepted.")
	h.paid(1)
}

func TestAPaymentThatWasRefusedBeforeARestoreCanBeMade(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1})
	holders := map[string]holder{"rent": signIn(t, l, "earth-1:1"), "another memo": signIn(t, l, "earth-1:2")}
	for _, h := range holders {
		h.submit("#pay", "to", "earth-1:99", "amount", "1500", "memo", "rent", "payee_name", "Holder 99")
		h.await("#paid", "Refused. The account has too little")
	}
	pay(t, l, &api.Payment{From: "earth-1:3", To: "earth-1:1", AmountMinor: 600_00})
	pay(t, l, &api.Payment{From: "earth-1:4", To: "earth-1:2", AmountMinor: 600_00})
	pay(t, l, &api.Payment{From: "earth-1:4", To: "earth-1:5", AmountMinor: 1}) // puts on disk that those are committed
	backup := filepath.Join(t.TempDir(), "backup")
	runBackup(t, l, "create", backup)
	pay(t, l, &api.Payment{From: "earth-1:5", To: "earth-2:1", AmountMinor: 1})
	peer := rig.Must(l.Client(network.Earth2))(t)
	defer peer.Close()
	labtest.Await(t, "a payment that the backup lacks to reach earth-2", func() bool {
		return rig.Must(peer.GetBalance(t.Context(), &api.GetBalanceRequest{Account: "earth-2:1"}))(t).FinalMinor > int64(labtest.Balance)
	})
	labtest.Fault(t, l, "kill", "earth-1", "")
	labtest.Fault(t, l, "wipe", "earth-1", "")
	runBackup(t, l, "restore", backup, "--discard=vault", "--keep-tokens", "--yes")
	labtest.Fault(t, l, "restart", "earth-1", "")
	home := rig.Must(l.Client(network.Earth1))(t)
	defer home.Close()
	labtest.Await(t, "the restore to end", func() bool {
		_, err := home.Pay(t.Context(), &api.Payment{Key: "probe", From: "earth-1:6", To: "earth-1:7", AmountMinor: 1})
		return err == nil
	})
	for memo, h := range holders {
		h.submit("#pay", "memo", memo)
		h.await("#paid", "Accepted. 1,500.00")
		h.await("#balance", "100.00")
	}
}

func TestBackFromAnotherPathSignsNobodyIn(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	h := signIn(t, l, "earth-1:1")
	h.do(chromedp.Navigate("http://" + l.Replica(0, 0).API + "/healthz"))
	h.back()
	h.await("#sign-in", "Sign in")
	h.lacks(h.token)
}
