package holding_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/holding"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/ledger/request"
)

const rent = 7

var landlord, tenant = visitor, customer

func ask(from, to entry.Account, wait time.Duration) ledger.Request {
	return ledger.Request{Kind: entry.Ask, From: from, To: to, Amount: rent, Release: ledger.ReleaseAfter(wait)}
}

func honour(id entry.ID, sender entry.Account) ledger.Request {
	return ledger.Request{Kind: request.Honour, From: tenant, To: sender, Amount: rent, Of: &id}
}

func decline(id entry.ID, sender entry.Account) ledger.Request {
	return ledger.Request{Kind: entry.Decline, From: tenant, To: sender, Of: &id}
}

func wantState(o *Outpost, id entry.ID, want query.RequestState) {
	o.T.Helper()
	outcome, err := o.OutcomeOf(new(o.Row(id.Stream, id.Number)))
	Must(o.T, err)
	Want(o.T, "the request's state", outcome.State, want)
}

// listed pages through an account's requests, one at a time.
func listed(o *Outpost, id entry.Account, all bool) (count int) {
	for cursor := []byte{}; cursor != nil; {
		page, err := o.Requests(id, all, cursor, 1)
		Must(o.T, err)
		count, cursor = count+len(page.Rows), page.Next
	}
	return count
}

func TestARequestIsAnsweredOnceAndBothSidesSeeHow(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	send := func(wait time.Duration) entry.ID { return earth.Request(ask(landlord, tenant, wait)).ID(Earth) }
	paid, declined, ignored, lastMinute := send(Day), send(Day), send(Day), send(Day)
	Want(t, "before it has arrived", mars.Request(honour(paid, landlord)).Reason, request.UnknownRequest)
	Converge(all)
	wantMoney(mars, tenant, OpeningBalance, 0)
	Want(t, "the tenant's open requests", listed(mars, tenant, false), 4)
	less, stranger := honour(paid, landlord), honour(paid, landlord)
	less.Amount, stranger.From = rent-1, shop
	for _, wrong := range []ledger.Request{less, stranger, honour(paid, Account(Earth, 2))} {
		Want(t, "on other terms", mars.Request(wrong).Reason, request.UnknownRequest)
	}
	payment := mars.Request(honour(paid, landlord)).ID(Mars)
	mars.Request(decline(declined, landlord))
	mars.UntilSnapshot()
	mars.Crash()
	for _, again := range []ledger.Request{honour(paid, landlord), decline(paid, landlord), honour(declined, landlord)} {
		Want(t, "a second answer", mars.Request(again).Reason, request.RequestAnswered)
	}
	wantState(earth, paid, query.RequestOpen)
	Converge(all)
	Want(t, "a refund of the rent", earth.Request(ledger.Request{Kind: request.Refund, From: landlord, To: tenant, Amount: 1, Of: &payment}).Outcome, ledger.Accepted)

	// Mars is dark as the last two expire.
	mars.Request(honour(lastMinute, landlord))
	for _, o := range all {
		o.Tick(2 * Day)
	}
	Want(t, "after its time", mars.Request(honour(ignored, landlord)).Reason, request.RequestExpired)
	wantState(earth, ignored, query.RequestUnconfirmed)
	wantState(earth, lastMinute, query.RequestUnconfirmed)
	Converge(all)
	for o, account := range map[*Outpost]entry.Account{earth: landlord, mars: tenant} {
		wantState(o, paid, query.RequestPaid)
		wantState(o, declined, query.RequestDeclined)
		wantState(o, ignored, query.RequestExpired)
		wantState(o, lastMinute, query.RequestPaid)
		Want(t, "how many are open, and listed in all", [2]int{listed(o, account, false), listed(o, account, true)}, [2]int{0, 4})
	}
	wantState(all[Ceres], paid, query.RequestUnknown)
	wantMoney(mars, tenant, OpeningBalance-2*rent+1, 0)
}

func TestReturnsAndRequestsWaitUntilEveryOutpostReadsThem(t *testing.T) {
	mars := NewOutpost(t, Mars)
	mars.Step(ledger.Step{CommonFormat: ledger.Format6})
	sale := mars.Pay(customer, shop, 5).ID(Mars)
	Want(t, "a refund", mars.Request(refund(sale, customer, 1)).Outcome, ledger.Accepted)
	for _, r := range []ledger.Request{giveBack(sale, customer, 1), ask(shop, tenant, Day), honour(sale, shop), decline(sale, shop)} {
		r.Key = "early"
		p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{r}}, Mars)
		Must(t, err)
		p.Done = func() {}
		mars.Commit(ledger.Proposals{p}.Command(mars.Writes, mars.Clock), ledger.Proposals{p})
		Want(t, "the error", p.Err, ledger.ErrDetailsNotUpgraded)
	}
}

func TestOneSenderCannotFloodAHolder(t *testing.T) {
	for _, sender := range []entry.Account{landlord, shop} {
		all := NewFoundedOutposts(t)
		home, mars := all[sender.Home()], all[Mars]
		send := func(wait time.Duration) ledger.Answer { return home.Request(ask(sender, tenant, wait)) }
		first, second := send(3*Day).ID(home.Self), send(3*Day).ID(home.Self)
		for range holding.MostUnpaid - 2 {
			Want(t, "a request that expires at once", send(time.Millisecond).Outcome, ledger.Accepted)
		}
		Converge(all)
		mars.Request(decline(first, sender))
		Converge(all)
		Want(t, "after expiries and a decline", send(Day).Reason, request.TooManyRequests)
		Want(t, "to another holder", home.Request(ask(sender, Account(Ceres, 1), Day)).Outcome, ledger.Accepted)
		last, sent := second, holding.MostUnpaid
		for ; sent <= holding.MostRequests; sent++ {
			Want(t, "a payment", mars.Request(honour(last, sender)).Outcome, ledger.Accepted)
			Converge(all)
			next := send(time.Hour)
			if last = next.ID(home.Self); next.Outcome != ledger.Accepted {
				break
			}
			Converge(all)
		}
		Want(t, "the requests that were let through", sent, holding.MostRequests)
		home.Tick(Day + time.Second)
		Want(t, "a day later", send(Day).Outcome, ledger.Accepted)
	}
}

func TestPayingARequestIsAPaymentLikeAnyOther(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	id := mars.Request(ask(shop, tenant, Day)).ID(Mars)
	Want(t, "asking nobody", mars.Request(ask(shop, Account(Earth, 99), Day)).Reason, ledger.UnknownPayee)
	held := mars.Request(hold(tenant, shop, OpeningBalance-rent+1, Day)).ID(Mars)
	Want(t, "with held money", mars.Request(honour(id, shop)).Reason, ledger.InsufficientFunds)
	Want(t, "capturing the request", mars.Request(capture(id, rent)).Reason, request.UnknownHold)
	mars.Request(void(held))
	mars.Request(ledger.Request{Kind: entry.Limit, From: tenant, Amount: rent - 1})
	Want(t, "beyond a limit", mars.Request(honour(id, shop)).Reason, request.DailyLimit)
	mars.Request(ledger.Request{Kind: entry.Limit, From: tenant, Memo: entry.NoLimit})
	mars.Request(ledger.Request{Kind: entry.Freeze, From: tenant})
	Want(t, "from a frozen account", mars.Request(honour(id, shop)).Reason, ledger.Frozen)
	Want(t, "a frozen account's request", mars.Request(ask(tenant, shop, Day)).Reason, ledger.Frozen)
	wantState(mars, id, query.RequestOpen)
	mars.Request(ledger.Request{Kind: entry.Close, From: shop, To: visitor})
	Want(t, "to a closed account", mars.Request(honour(id, shop)).Reason, request.PayeeClosed)
	Want(t, "a closed account's request", mars.Request(ask(shop, tenant, Day)).Reason, request.AccountClosed)
	wantState(mars, id, query.RequestVoid)
	Want(t, "the open requests", listed(mars, tenant, false), 0)
}

func TestARequestAheadOfABacklogIsPaidOnceThatHasArrived(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	Converge(all)
	earth.Pay(landlord, shop, 1)
	id := earth.Request(ask(landlord, tenant, Day)).ID(Earth)
	earth.Tick(0)
	mars.Step(earth.Entries(id.Number))
	mars.Tick(0)
	payment := honour(id, landlord)
	payment.Key = "rent"
	Want(t, "behind a gap", mars.Request(payment), ledger.Answer{Outcome: ledger.Invalid, Reason: request.RequestInDoubt})
	Converge(all)
	Want(t, "under the same key", mars.Request(payment).Outcome, ledger.Accepted)
}

func TestAnAnswerThatComesBackWithoutItsKeyStillCounts(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	march, april := mars.Request(ask(shop, tenant, Day)).ID(Mars), mars.Request(ask(shop, tenant, 2*Day)).ID(Mars)
	mars.Request(honour(march, shop))
	loseKeys(mars)
	Want(t, "the request's retry", mars.Request(ask(shop, tenant, Day)).Reason, ledger.PossibleDuplicate)
	Want(t, "the payment's retry", mars.Request(honour(march, shop)).Reason, ledger.PossibleDuplicate)
	Want(t, "the open requests", listed(mars, tenant, false), 1)
	Want(t, "a like payment of another request", mars.Request(honour(april, shop)).Outcome, ledger.Accepted)
	wantMoney(mars, tenant, OpeningBalance-2*rent, 0)
}

func TestARequestThatARestoreMadeAgainIsStillPaid(t *testing.T) {
	all := NewFoundedOutposts(t)
	mars, id := all[Mars], all[Earth].Request(ask(landlord, tenant, Day)).ID(Earth)
	Converge(all)
	mars.Request(honour(id, landlord))
	id.Incarnation = 7
	mars.Hooks().Restored(ledger.Restoration{}, closing.Closings{{ID: 2, Cuts: []closing.Cut{{Stream: Earth, Count: AccountsEach, Opens: 7, Remade: 1}}}})
	Want(t, "under its new id", mars.Request(honour(id, landlord)).Reason, request.RequestAnswered)
}

func TestALostRequestOrAnswerIsNoLongerShown(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	id := earth.Request(ask(landlord, tenant, Day)).ID(Earth)
	Converge(all)
	mars.Request(honour(id, landlord))
	mars.Request(ask(tenant, landlord, Day))
	mars.Tick(0)
	earth.Hear(mars)
	wantState(earth, id, query.RequestPaid)
	Want(t, "the landlord's requests", listed(earth, landlord, true), 2)
	earth.CutMars(AccountsEach, 7)
	wantState(earth, id, query.RequestOpen)
	Want(t, "the landlord's requests", listed(earth, landlord, true), 1)
}

func TestAReopenedAccountNeverSeesItsNumbersEarlierRequests(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	newcomer := mars.Request(ledger.Request{Kind: entry.Open, To: Account(Mars, 0), Amount: 50}).Account
	Converge(all)
	id := earth.Request(ask(landlord, newcomer, Day)).ID(Earth)
	earth.Tick(0)
	mars.Hear(earth)
	Want(t, "the first holder's requests", listed(mars, newcomer, true), 1)
	mars.CutMars(AccountsEach, 7)
	Want(t, "the new opening", mars.Request(ledger.Request{Kind: entry.Open, To: newcomer, Amount: 50}).Outcome, ledger.Accepted)
	Want(t, "the new holder's requests", listed(mars, newcomer, true), 0)
	r := honour(id, landlord)
	r.From = newcomer
	Want(t, "paying it", mars.Request(r).Reason, request.UnknownRequest)
}
