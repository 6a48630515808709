package managing_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

// change is a request about an account, from its bank or else from an operator.
type change struct {
	ledger.Request
	byBank bool
}

func (c change) String() string {
	return fmt.Sprintf("%v %d%s (bank: %t)", c.Kind, c.Amount, c.Memo, c.byBank)
}

func everyChange() (all []change) {
	for _, r := range []ledger.Request{
		{Kind: entry.Freeze}, {Kind: entry.Unfreeze}, {Kind: entry.Close, To: neighbour},
		{Kind: entry.Limit}, {Kind: entry.Limit, Amount: 50}, {Kind: entry.Limit, Memo: entry.NoLimit},
	} {
		all = append(all, change{r, false}, change{r, true})
	}
	return all
}

// orders is the table "Who may undo what" of docs/banks.md: what an operator has set on an account, and whether anyone has closed or frozen it.
type orders struct {
	frozen, closed, limited, closedByAnyone, frozenByAnyone bool
	limit                                                   entry.Amount
}

func (o *orders) answer(c change) request.Reason {
	switch loosens := c.Kind == entry.Limit && (c.Memo == entry.NoLimit || c.Amount > o.limit); {
	case c.byBank && o.frozen && (c.Kind == entry.Unfreeze || c.Kind == entry.Close):
		return request.FrozenByOperator
	case c.byBank && (o.limited && loosens || c.Kind == entry.Close && (o.limited || o.closed)):
		return request.SetByOperator
	case o.closedByAnyone && (c.Kind == entry.Limit || c.Kind == entry.Unfreeze && !o.frozenByAnyone):
		return request.AccountClosed
	case c.Kind == entry.Close:
		o.closed, o.closedByAnyone = !c.byBank, true
	case c.byBank:
	case c.Kind == entry.Limit:
		o.limited, o.limit = c.Memo != entry.NoLimit, c.Amount
	default:
		o.frozen = c.Kind == entry.Freeze
	}
	o.frozenByAnyone = c.Kind == entry.Freeze || o.frozenByAnyone && c.Kind != entry.Unfreeze
	return 0
}

// branch is an outpost with a bank.
type branch struct {
	*Outpost
	bank entry.Bank
}

func newBranch(t *testing.T) branch {
	o := NewFoundedOutposts(t)[Mars]
	return branch{o, o.Charter("100-99999")}
}

func (b branch) open() entry.Account {
	opening := ledger.Request{Kind: entry.Open, To: Account(Mars, 0), Amount: 10, Key: b.NewKey()}
	return b.Submit(&ledger.Batch{Bank: b.bank, Requests: []ledger.Request{opening}})[0].Account
}

func (b branch) send(id entry.Account, c change) request.Reason {
	c.From, c.Key = id, b.NewKey()
	batch := &ledger.Batch{Requests: []ledger.Request{c.Request}}
	if c.byBank {
		batch.Bank = b.bank
	}
	return b.Submit(batch)[0].Reason
}

func TestABankUndoesNothingThatAnOperatorHasSet(t *testing.T) {
	b := newBranch(t)
	var lasts []func()
	for _, first := range everyChange() {
		for _, second := range everyChange() {
			for _, third := range everyChange() {
				id, model, what := b.open(), new(orders), fmt.Sprint([]change{first, second, third})
				Want(t, "the first of "+what, b.send(id, first), model.answer(first))
				Want(t, "the second of "+what, b.send(id, second), model.answer(second))
				lasts = append(lasts, func() { Want(t, "the last of "+what, b.send(id, third), model.answer(third)) })
			}
		}
	}
	b.UntilSnapshot()
	b.Crash()
	for _, last := range lasts {
		last()
	}
}

func TestARewindBringsBackWhoHasSetWhat(t *testing.T) {
	limit := func(perDay entry.Amount, byBank bool) change {
		return change{ledger.Request{Kind: entry.Limit, Amount: perDay}, byBank}
	}
	closure := ledger.Request{Kind: entry.Close, To: neighbour}
	b := newBranch(t)
	for _, kept := range [][]change{nil, {limit(50, false)}, {limit(5, true)}, {limit(50, false), limit(5, true), limit(7, true)}, {{closure, true}}, {{closure, false}}} {
		for _, dropped := range everyChange() {
			id, model := b.open(), new(orders)
			for _, c := range kept {
				Want(t, c.String(), b.send(id, c), model.answer(c))
			}
			keep := Uncut()
			b.Tick(time.Second)
			keep[Mars] = b.Count(Mars)
			b.send(id, dropped)
			b.Tick(time.Second)
			Must(t, b.Hooks().Rewind(uint64(len(b.Log)), keep))
			for _, c := range []change{limit(51, true), limit(50, true), {closure, true}} {
				Want(t, fmt.Sprint(c, " after ", kept, " without ", dropped), b.send(id, c), model.answer(c))
			}
		}
	}
}

func TestAFreezeOutlastsAClosing(t *testing.T) {
	for _, held := range []entry.Amount{OpeningBalance, OpeningBalance - 1} {
		mars := NewFoundedOutposts(t)[Mars]
		id := mars.Request(ledger.Request{Kind: entry.Hold, From: leaver, To: neighbour, Amount: held, Release: ledger.ReleaseAfter(Day)}).ID(Mars)
		capture := ledger.Request{Kind: request.Capture, From: leaver, To: neighbour, Amount: held, Of: &id}
		mars.Request(ledger.Request{Kind: entry.Freeze, From: leaver})
		mars.Request(closeInto(leaver, neighbour))
		Want(t, "what is forwarded", mars.BalanceOf(neighbour).Available, 2*OpeningBalance-held)
		Want(t, "the capture", mars.Request(capture).Reason, request.Frozen)
		Want(t, "the unfreeze", mars.Request(ledger.Request{Kind: entry.Unfreeze, From: leaver}).Outcome, ledger.Accepted)
		Want(t, "the capture after it", mars.Request(capture).Outcome, ledger.Accepted)
	}
}

func TestABanksClosingKeepsNoOperatorFromFreezing(t *testing.T) {
	b := newBranch(t)
	id := b.open()
	hold := b.Request(ledger.Request{Kind: entry.Hold, From: id, To: neighbour, Amount: 10, Release: ledger.ReleaseAfter(Day)}).ID(Mars)
	Want(t, "the bank's closure", b.send(id, change{ledger.Request{Kind: entry.Close, To: neighbour}, true}), 0)
	Want(t, "the operator's freeze", b.send(id, change{ledger.Request{Kind: entry.Freeze}, false}), 0)
	Want(t, "the capture", b.Request(ledger.Request{Kind: request.Capture, From: id, To: neighbour, Amount: 10, Of: &hold}).Reason, request.Frozen)
}

func TestADaysTotalNeverWraps(t *testing.T) {
	const big = 1 << 56
	mars := NewFoundedOutposts(t)[Mars]
	mars.Request(ledger.Request{Kind: entry.Deposit, To: leaver, Amount: big})
	for round := range 260 {
		mars.Request(ledger.Request{Kind: entry.Limit, From: leaver, Memo: entry.NoLimit})
		Want(t, "there", mars.Pay(leaver, neighbour, big).Outcome, ledger.Accepted)
		Want(t, "back", mars.Pay(neighbour, leaver, big).Outcome, ledger.Accepted)
		mars.Request(ledger.Request{Kind: entry.Limit, From: leaver, Amount: 100})
		Want(t, fmt.Sprint("a payment after round ", round), mars.Pay(leaver, neighbour, 1).Reason, request.DailyLimit)
	}
	mars.Tick(Day)
	Want(t, "the next day", mars.Pay(leaver, neighbour, 100).Outcome, ledger.Accepted)
}
