package audit

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// startOutposts gives a network, a client of its first outpost, and a function that fails the test on an error.
func startOutposts(t *testing.T, n int) (*lab.Lab, *client.Client, func(any, error)) {
	l := labtest.Start(t, lab.Options{Outposts: n, Replicas: 1, Openings: network.Listed(labtest.Openings(n, 2))})
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	home, err := l.Client(0)
	must(home, err)
	t.Cleanup(func() { home.Close() })
	return l, home, must
}

func TestANameOrLimitThatIsNotFinalYetBreaksNoRule(t *testing.T) {
	l, home, must := startOutposts(t, 3)
	other, err := l.Client(1)
	must(other, err)
	defer other.Close()
	change := func(name string, limit int64) (id string) {
		must(home.LimitAccount(t.Context(), &api.LimitAccountRequest{Key: "limit " + name, Account: "earth-1:1", Limit: &api.LimitAccountRequest_PerDayMinor{PerDayMinor: limit}}))
		answer, err := home.RenameAccount(t.Context(), &api.RenameAccountRequest{Key: name, Account: "earth-1:1", Name: name})
		must(answer, err)
		labtest.Await(t, "the name to cross", func() bool {
			b, _ := other.GetBalance(t.Context(), &api.GetBalanceRequest{Account: "earth-1:1"}) // it is tried again
			return b.GetName() == name
		})
		return answer.Id
	}
	a, id := Audit{Network: l.Network, Clients: []*client.Client{home, other, nil}}, change("Ada", 5)
	for _, c := range a.Clients[:2] {
		must(c.GetPayment(t.Context(), &api.GetPaymentRequest{Id: id, WaitFor: api.StateFinal}))
	}
	must(l.Fault(t.Context(), "blackout", l.Network.Name(2), ""))
	change("Bo", 6)
	if result, err := a.Run(t.Context()); err != nil || !result.Verified {
		t.Errorf("got %+v, %v", result, err)
	}
}

func TestAClosedAccountNeedNotShowItsLimit(t *testing.T) {
	l, home, must := startOutposts(t, 1)
	must(home.LimitAccount(t.Context(), &api.LimitAccountRequest{Key: "limit", Account: "earth-1:1", Limit: &api.LimitAccountRequest_PerDayMinor{PerDayMinor: 5}}))
	closed, err := home.CloseAccount(t.Context(), &api.CloseAccountRequest{Key: "close", Account: "earth-1:1", ForwardTo: "earth-1:2"})
	must(closed, err)
	must(home.GetPayment(t.Context(), &api.GetPaymentRequest{Id: closed.Id, WaitFor: api.StateFinal}))
	a := Audit{Network: l.Network, Clients: []*client.Client{home}}
	if result, err := a.Run(t.Context()); err != nil || !result.Verified {
		t.Errorf("got %+v, %v", result, err)
	}
}
