package holding_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/holding"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

var customer, shop, visitor = Account(Mars, 1), Account(Mars, 2), Account(Earth, 1)

func hold(from, to entry.Account, amount entry.Amount, wait time.Duration) ledger.Request {
	return ledger.Request{Kind: entry.Hold, From: from, To: to, Amount: amount, Release: ledger.ReleaseAfter(wait)}
}

func capture(id entry.ID, amount entry.Amount) ledger.Request {
	return ledger.Request{Kind: request.Capture, From: customer, To: shop, Amount: amount, Of: &id}
}

func void(id entry.ID) ledger.Request {
	return ledger.Request{Kind: entry.Void, From: customer, To: shop, Of: &id}
}

func refund(id entry.ID, to entry.Account, amount entry.Amount) ledger.Request {
	return ledger.Request{Kind: request.Refund, From: shop, To: to, Amount: amount, Of: &id}
}

func wantMoney(o *Outpost, id entry.Account, available, held entry.Amount) {
	o.T.Helper()
	b := o.BalanceOf(id)
	Want(o.T, "what is available and held", [2]entry.Amount{b.Available, b.Held}, [2]entry.Amount{available, held})
}

func TestAHoldEndsOnce(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	id := mars.Request(hold(customer, shop, 600, Day)).ID(Mars)
	wantMoney(mars, customer, 400, 600)
	Want(t, "paying with held money", mars.Pay(customer, shop, 401).Reason, ledger.InsufficientFunds)
	Want(t, "holding it twice", mars.Request(hold(customer, shop, 401, Day)).Reason, ledger.InsufficientFunds)
	Want(t, "a hold for nobody", mars.Request(hold(customer, Account(Earth, 99), 1, Day)).Reason, ledger.UnknownPayee)
	Want(t, "capturing too much", mars.Request(capture(id, 601)).Reason, request.ExceedsHold)
	paid, others := mars.Pay(customer, shop, 400).ID(Mars), mars.Request(hold(shop, customer, 5, Day)).ID(Mars)
	for _, wrong := range []entry.ID{paid, others, {Stream: Mars, Number: 999}, {Stream: Mars, Number: id.Number, Incarnation: 7}, {}} {
		Want(t, "capturing something else", mars.Request(capture(wrong, 1)).Reason, request.UnknownHold)
	}

	mars.UntilSnapshot()
	mars.Crash()
	first, second := capture(id, 450), void(id)
	first.Key, second.Key, first.ByPayee = "order", "order", true
	answers := mars.Submit(&ledger.Batch{Requests: []ledger.Request{first, second, first}})
	Want(t, "the capture", answers[0].Outcome, ledger.Accepted)
	Want(t, "a void in the same command", answers[1].Reason, request.HoldEnded)
	Want(t, "the retry", answers[2], ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: answers[0].Number})
	wantMoney(mars, customer, 150, 0)
	mars.Tick(2 * Day)
	wantMoney(mars, customer, 150, 0)
	wantMoney(mars, shop, 1850, 0)
}

func TestHoldsExpireByTheCommittedClock(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	b := new(ledger.Batch)
	for range 700 {
		r := hold(customer, shop, 1, time.Hour)
		r.Key = mars.NewKey()
		b.Requests = append(b.Requests, r)
	}
	id := mars.Submit(b)[699].ID(Mars)
	mars.Tick(time.Hour - time.Millisecond)
	wantMoney(mars, customer, 300, 700)
	mars.Clock = mars.Clock.Add(time.Millisecond)
	Want(t, "a capture before the step that ends the hold", mars.Request(capture(id, 1)).Reason, request.HoldExpired)
	mars.Tick(0)
	wantMoney(mars, customer, 1000, 0)
}

func TestManyHoldsExpireInAnyOrder(t *testing.T) {
	const holds = 20_000
	mars, rng := NewFoundedOutposts(t)[Mars], rand.New(rand.NewPCG(1, 2))
	mars.Request(ledger.Request{Kind: entry.Deposit, To: customer, Amount: holds})
	for range 10 {
		b := new(ledger.Batch)
		for range holds / 10 {
			r := hold(customer, shop, 1, time.Duration(min(1+rng.IntN(300_000), 3000))*time.Second) // one in a hundred has a time of its own
			r.Key = mars.NewKey()
			b.Requests = append(b.Requests, r)
		}
		mars.Request(capture(mars.Submit(b)[rng.IntN(holds/10)].ID(Mars), 1))
	}
	mars.Tick(time.Hour)
	wantMoney(mars, customer, OpeningBalance+holds-10, 0)
}

func TestRefundsNeverPassTheirPayment(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	sale := earth.Pay(visitor, shop, 45).ID(Earth)
	dated := earth.Request(ledger.Request{From: visitor, To: shop, Amount: 5, Release: ledger.ReleaseAfter(Day)}).ID(Earth)
	Want(t, "before it has arrived", mars.Request(refund(sale, visitor, 1)).Reason, request.NotRefundable)
	earth.Tick(time.Second)
	mars.Hear(earth)
	Want(t, "while it is incoming", mars.Request(refund(sale, visitor, 1)).Reason, request.NotSpendable)
	Converge(all)
	Want(t, "before its release", mars.Request(refund(dated, visitor, 1)).Reason, request.NotSpendable)
	Want(t, "to someone else", mars.Request(refund(sale, customer, 1)).Reason, request.NotRefundable)
	Want(t, "a part", mars.Request(refund(sale, visitor, 30)).Outcome, ledger.Accepted)
	mars.UntilSnapshot()
	mars.Crash()
	Want(t, "too much in all", mars.Request(refund(sale, visitor, 30)).Reason, request.ExceedsPayment)
	rest := mars.Row(Mars, mars.Request(refund(sale, visitor, 0)).Number)
	Want(t, "the rest", rest.Amount, 15)
	Want(t, "what it names", rest.RefundOf(), sale)
	Want(t, "the rest again", mars.Request(refund(sale, visitor, 0)).Reason, request.ExceedsPayment)
}

func TestAPaymentHasOnlySoManyRefunds(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	mars.Pay(shop, customer, 1)
	sale, b := mars.Pay(customer, shop, holding.MostRefunds+1).ID(Mars), new(ledger.Batch)
	for range holding.MostRefunds + 1 {
		r := refund(sale, customer, 1)
		r.Key = mars.NewKey()
		b.Requests = append(b.Requests, r)
	}
	last := mars.Submit(b)[holding.MostRefunds-1:]
	Want(t, "the last two", [2]ledger.Reason{last[0].Reason, last[1].Reason}, [2]ledger.Reason{0, request.TooManyRefunds})
}

func TestARefundCountsAgainstAPaymentThatARestoreMadeAgain(t *testing.T) {
	for remade, want := range []ledger.Reason{0, request.ExceedsPayment} {
		all := NewFoundedOutposts(t)
		mars, sale := all[Mars], all[Earth].Pay(visitor, shop, 45).ID(Earth)
		Converge(all)
		mars.Request(refund(sale, visitor, 30))
		// The entry gets a new id. Unless it came from a last disk it is another payment, which has only taken the number.
		sale.Incarnation = 7
		mars.Hooks().Restored(ledger.Restoration{}, closing.Closings{{ID: 2, Cuts: []closing.Cut{{Stream: Earth, Count: AccountsEach, Opens: 7, Remade: entry.Number(remade)}}}})
		Want(t, "a second refund", mars.Request(refund(sale, visitor, 30)).Reason, want)
	}
}

// loseKeys drops Mars's entries after the openings, and gives them back without their keys.
func loseKeys(mars *Outpost) {
	mars.Tick(0)
	own := mars.Entries(AccountsEach + 1)
	Must(mars.T, mars.Hooks().Rewind(uint64(len(mars.Log)), []entry.Number{closing.Uncut, AccountsEach, closing.Uncut}))
	Must(mars.T, mars.Hooks().ComeBack(own))
	mars.Tick(0)
}

func TestEntriesThatComeBackWithoutTheirKeysStillCount(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	placing := hold(customer, shop, 60, Day)
	id := mars.Request(placing).ID(Mars)
	sale := mars.Request(capture(id, 45)).ID(Mars)
	mars.Request(refund(sale, customer, 20))
	loseKeys(mars)
	byShop := capture(id, 45)
	byShop.ByPayee = true
	for _, retry := range []ledger.Request{placing, capture(id, 45), byShop, refund(sale, customer, 20), refund(sale, customer, 0)} {
		Want(t, "a retry", mars.Request(retry).Reason, ledger.PossibleDuplicate)
	}
	Want(t, "another capture", mars.Request(capture(id, 15)).Reason, request.HoldEnded)
	Want(t, "another refund", mars.Request(refund(sale, customer, 26)).Reason, request.ExceedsPayment)
	wantMoney(mars, customer, 975, 0)
}

func TestTheEndOfANewHoldIsNoDuplicateOfAnOldOnes(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	place := func() entry.ID { return mars.Request(hold(customer, shop, 60, Day)).ID(Mars) }
	captured, released := place(), place()
	mars.Request(capture(captured, 45))
	mars.Request(void(released))
	loseKeys(mars)
	place = func() entry.ID { return mars.Request(hold(customer, shop, 70, Day)).ID(Mars) }
	Want(t, "a new hold's release", mars.Request(void(place())).Outcome, ledger.Accepted)
	Want(t, "a new hold's capture", mars.Request(capture(place(), 45)).Outcome, ledger.Accepted)
	Want(t, "a retry", mars.Request(void(released)).Reason, ledger.PossibleDuplicate)
	wantMoney(mars, customer, 910, 0)
}

func TestTheEndOfAnOpenHoldIsNoDuplicateHoweverOldTheHold(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	place := func() entry.ID { return mars.Request(hold(customer, shop, 60, Day)).ID(Mars) }
	first, second, released := place(), place(), place()
	mars.Request(capture(place(), 45))
	mars.Request(void(released))
	loseKeys(mars)
	Want(t, "an older hold's release", mars.Request(void(first)).Outcome, ledger.Accepted)
	Want(t, "an older hold's capture", mars.Request(capture(second, 45)).Outcome, ledger.Accepted)
	released.Incarnation = 7 // as if its hold had been remade
	Want(t, "a retry that names no hold", mars.Request(void(released)).Reason, ledger.PossibleDuplicate)
	wantMoney(mars, customer, 910, 0)
}

func TestHeldMoneyHidesNoLostCredit(t *testing.T) {
	for _, holdIsFinal := range []bool{false, true} {
		all := NewFoundedOutposts(t)
		earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
		id := mars.Request(hold(customer, shop, 900, Day)).ID(Mars)
		if holdIsFinal {
			Converge(all)
		}
		// Mars spends a credit that never reaches Ceres.
		earth.Pay(visitor, customer, 500)
		for _, o := range all {
			o.Tick(time.Minute)
		}
		mars.Hear(all...)
		Want(t, "spending the credit", mars.Pay(customer, shop, 600).Outcome, ledger.Accepted)
		counts := []entry.Number{AccountsEach, AccountsEach + 2, AccountsEach}
		mars.Request(void(id)) // beyond what is rehearsed
		mars.Tick(time.Second)
		ceres.Hear(mars)
		short, err := ceres.Rehearse(history.Rehearsal{Counts: counts, Spendable: []entry.Stamp{history.Endless, history.Endless, history.Endless}})
		Must(t, err)
		Want(t, "the shortfalls", len(short), 1)
		Want(t, "what is missing", short[0].Amount, 500)
	}
}

func TestHoldsFollowTheStreamThroughCrashesAndRewinds(t *testing.T) {
	for seed := range uint64(6) {
		all, rng := NewFoundedOutposts(t), rand.New(rand.NewPCG(seed, 0))
		mars, ids := all[Mars], []entry.ID{{}}
		trade := func() {
			for range 40 {
				switch id, amount := ids[len(ids)-1-rng.IntN(min(len(ids), 4))], 1+entry.Amount(rng.IntN(9)); rng.IntN(5) {
				case 0, 1:
					ids = append(ids, mars.Request(hold(customer, shop, amount, time.Duration(1+rng.IntN(5))*time.Minute)).ID(Mars))
				case 2:
					mars.Request(capture(id, amount))
				case 3:
					mars.Request(void(id))
				case 4:
					mars.Tick(time.Duration(rng.IntN(100)) * time.Second)
				}
			}
			mars.Tick(0)
			open, available := map[entry.Number]entry.Amount{}, entry.Amount(OpeningBalance)
			for i, e := range mars.Held()[Mars][AccountsEach:] {
				if x := e.Extras.Fields(); e.Kind == entry.Hold {
					open[entry.Number(AccountsEach+i+1)] = x.Sum
				} else {
					Want(t, "the hold that an entry ends", open[x.Other.Number], x.Sum)
					delete(open, x.Other.Number)
					available -= e.Amount
				}
			}
			var held entry.Amount
			for _, sum := range open {
				held += sum
			}
			wantMoney(mars, customer, available-held, held)
		}
		trade()
		mars.UntilSnapshot()
		trade()
		mars.Crash()
		for range 4 {
			own, count := mars.Entries(AccountsEach+1), mars.Summary().View.Count(Mars)
			Must(t, mars.Hooks().Rewind(uint64(len(mars.Log)), []entry.Number{closing.Uncut, entry.Number(rng.Uint64N(uint64(count))), closing.Uncut}))
			if rng.IntN(2) == 0 {
				Must(t, mars.Hooks().ComeBack(own))
			}
			mars.Tick(0)
			trade()
		}
		mars.Tick(time.Hour)
		Want(t, "what is held in the end", mars.BalanceOf(customer).Held, 0)
	}
}
