package money_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/money"
)

func TestMoneyThatIsNotThereStopsTheReplica(t *testing.T) {
	pay := func(from entry.Account, amount entry.Amount) func(*money.Accounts) {
		return func(as *money.Accounts) { as.PendAndBook(new(payment(from, payee, amount))) }
	}
	settle := func(pends bool, e entry.Entry) func(*money.Accounts) {
		return func(as *money.Accounts) {
			if pends {
				as.Pend(&e)
			}
			as.Settle(moves(e))
		}
	}
	deposit := entry.Entry{Kind: entry.Deposit, To: remote, Amount: 5}
	for name, c := range map[string]struct {
		do    func(*money.Accounts)
		stops bool
	}{
		"a payment of the whole balance":  {pay(payer, 100), false},
		"a payment of more":               {pay(payer, 101), true},
		"a negative payment":              {pay(payer, -1), true},
		"a debit of another's account":    {pay(remote, 0), true},
		"a pending credit becomes final":  {settle(true, deposit), false},
		"an unknown credit becomes final": {settle(false, deposit), true},
		"an overdraft becomes final":      {settle(true, payment(remote, payee, 5)), true},
	} {
		t.Run(name, func(t *testing.T) {
			as := newAccounts()
			as.Format.Set(formats.Newest)
			defer func() {
				if failure := recover(); (failure != nil) != c.stops {
					t.Errorf("it ended with %v", failure)
				}
			}()
			c.do(as)
		})
	}
}
