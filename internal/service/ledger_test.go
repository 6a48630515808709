package service_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

var wait = durationpb.New(api.MaxWait)

// onlyFirst runs so many outposts and leaves the rest down, so that nothing new is ever final.
func onlyFirst(outposts entry.Outpost) func(testing.TB, *folder.Replica) service.Node {
	return func(t testing.TB, r *folder.Replica) service.Node {
		if r.Home >= outposts {
			return nil
		}
		return rig.Real(t, r)
	}
}

func available(t *testing.T, c *client.Client, account string) int64 {
	t.Helper()
	return rig.Must(c.GetBalance(rig.Context(t), &api.GetBalanceRequest{Account: account}))(t).GetAvailableMinor()
}

// awaitStatus polls until done, and fails if that never comes.
func awaitStatus(t *testing.T, c *client.Client, done func(*api.Status) bool) *api.Status {
	t.Helper()
	for ctx := rig.Context(t); ; time.Sleep(10 * time.Millisecond) {
		if status := rig.Must(c.GetStatus(ctx, &api.GetStatusRequest{}))(t); done(status) {
			return status
		}
	}
}

// linkIsUp is worth waiting for at earth-2, since what is paid before goes by the slower backlog lane.
func linkIsUp(s *api.Status) bool { return s.Outposts[0].Heard }

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// verdicts gives each answer's reason, or its outcome if it has none.
func verdicts(answers ...*api.Answer) string {
	var words []string
	for _, a := range answers {
		word := a.Outcome
		if a.Reason != "" {
			word += ":" + a.Reason
		}
		if a.Replayed {
			word += ":again"
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

func TestWrites(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Node: onlyFirst(1)})
	var inDoubt atomic.Bool
	watch := func(a client.Attempt) { inDoubt.CompareAndSwap(false, a.InDoubt()) }
	c, ctx := n.Client(0, 0, client.Config{OnAttempt: watch}), rig.Context(t)
	// wantVerdicts lets an answer be a replay only if an attempt since the last check may have acted.
	wantVerdicts := func(t *testing.T, want string, answers ...*api.Answer) {
		t.Helper()
		got, resent := verdicts(answers...), inDoubt.Swap(false)
		same := func(got, want string) bool { return got == want || resent && got == want+":again" }
		if !slices.EqualFunc(strings.Fields(got), strings.Fields(want), same) {
			t.Errorf("the answers are %s, want %s", got, want)
		}
	}
	pay := func(key, from, to string, amount int64) *api.Payment {
		return &api.Payment{Key: key, From: from, To: to, AmountMinor: amount}
	}

	t.Run("every replica gives the first answer", func(t *testing.T) {
		first := rig.Must(c.Pay(ctx, payment("k")))(t)
		for slot := range network.Slot(3) {
			replica := n.Client(0, slot, client.Config{Pinned: true, NoBatching: true})
			again := rig.Must(replica.Pay(ctx, payment("k")))(t)
			equal(t, "the replay", verdicts(again)+" "+again.Id, "accepted:again "+first.Id)
			equal(t, "the balance", available(t, replica, "earth-1:1"), rig.Balance-5)
			_, err := replica.Pay(ctx, pay("k", "earth-1:1", "earth-1:2", 6))
			wantReason(t, err, api.ReasonKeyReused)
		}
	})
	t.Run("each row has its own answer", func(t *testing.T) {
		badMemo, badName := pay("f", "earth-1:3", "earth-1:4", 1), pay("g", "earth-1:3", "earth-1:4", 1)
		badMemo.Memo, badName.PayeeName = "\xff", "Holder 5"
		out := rig.Must(c.PayBatch(ctx, &api.PayBatchRequest{Payments: []*api.Payment{
			pay("a", "earth-1:3", "earth-1:4", 1), pay("a", "earth-1:3", "earth-1:4", 1), pay("b", "earth-1:3", "4", 1),
			pay("c", "earth-2:3", "earth-1:4", 1), pay("d", "earth-1:3", "earth-1:4", rig.Balance), pay("", "earth-1:3", "earth-1:4", 1),
			pay("e", "earth-1:3", "earth-1:4", -1), badMemo, badName, pay("h", "earth-1:3", "earth-2:99", 1), pay("i", "earth-1:3", "earth-2:4", 1),
		}}))(t)
		wantVerdicts(t, "accepted accepted:again invalid:invalid_account invalid:wrong_outpost "+
			"refused:insufficient_funds invalid:invalid_key invalid:invalid_amount invalid:invalid_memo refused:payee_name_mismatch refused:unknown_payee accepted", out.Answers...)
		equal(t, "the balance", available(t, c, "earth-1:3"), rig.Balance-2)
		found := rig.Must(c.GetPayment(ctx, &api.GetPaymentRequest{Payer: "earth-1:3", Key: "d", WaitFor: api.StateFinal}))(t)
		equal(t, "the refusal", found.Outcome+":"+found.Reason, "refused:insufficient_funds")
	})
	t.Run("a holder cannot slip another's payment into a batch", func(t *testing.T) {
		holder := n.Client(0, 1, client.Config{Token: holderToken(n, 5), OnAttempt: watch})
		rows := []*api.Payment{pay("a", "earth-1:5", "earth-1:1", 1), pay("b", "earth-1:6", "earth-1:5", 1)}
		out := rig.Must(holder.PayBatch(ctx, &api.PayBatchRequest{Atomic: true, Key: "all", Payments: rows}))(t)
		wantVerdicts(t, "invalid:invalid_batch invalid:forbidden", out.Answers...)
		out = rig.Must(holder.PayBatch(ctx, &api.PayBatchRequest{Payments: rows}))(t)
		wantVerdicts(t, "accepted invalid:forbidden", out.Answers...)
		equal(t, "the other balance", available(t, c, "earth-1:6"), rig.Balance)
	})
	t.Run("an atomic batch is refused whole", func(t *testing.T) {
		out := rig.Must(c.PayBatch(ctx, &api.PayBatchRequest{Atomic: true, Key: "all", Payments: []*api.Payment{
			pay("", "earth-1:7", "earth-1:8", 1), pay("", "earth-1:7", "earth-1:8", rig.Balance),
		}}))(t)
		wantVerdicts(t, "refused:batch_refused refused:insufficient_funds", out.Answers...)
		equal(t, "the balance", available(t, c, "earth-1:7"), rig.Balance)
	})
	t.Run("an atomic batch's key pays once, and keeps its outcome", func(t *testing.T) {
		send := func(key string, rows ...*api.Payment) *api.PayBatchResponse {
			return rig.Must(c.PayBatch(ctx, &api.PayBatchRequest{Atomic: true, Key: key, Payments: rows}))(t)
		}
		wages, fee := pay("", "earth-1:7", "earth-1:8", 1), pay("", "earth-1:8", "earth-1:2", 1)
		paid := send("wages", wages, fee)
		edited := send("wages", fee)
		equal(t, "the outcomes", paid.Outcome+" "+edited.Outcome+":"+edited.Reason, "accepted invalid:key_reused")
		equal(t, "the first answer", edited.Answers[0].FirstAnswer.GetId(), paid.Answers[1].Id)
		found := rig.Must(c.GetPayment(ctx, &api.GetPaymentRequest{Payer: "earth-1:8", Key: "wages"}))(t)
		equal(t, "the second payer's look-up", found.Entry.GetId(), paid.Answers[1].Id)

		small, large := pay("small", "earth-1:7", "earth-1:8", 1), pay("large", "earth-1:7", "earth-1:8", rig.Balance)
		send("bonus", small, large)
		rig.Must(c.Pay(ctx, small))(t)
		again := send("bonus", small, large)
		equal(t, "the replay", fmt.Sprint(again.Outcome, ":", again.Reason, " ", again.Replayed), "refused:insufficient_funds true")
		wantVerdicts(t, "refused:batch_refused:again refused:insufficient_funds:again", again.Answers...)
	})
	t.Run("a gateway's batch key is the whole outpost's, and a holder's is not", func(t *testing.T) {
		send := func(c *client.Client, payer string) []*api.Answer {
			return rig.Must(c.PayBatch(ctx, &api.PayBatchRequest{Atomic: true, Key: "dues", Payments: []*api.Payment{pay("", payer, "earth-1:8", 1)}}))(t).Answers
		}
		wantVerdicts(t, "accepted", send(c, "earth-1:7")...)
		wantVerdicts(t, "invalid:key_reused", send(c, "earth-1:2")...)
		wantVerdicts(t, "accepted", send(n.Client(0, 1, client.Config{Token: holderToken(n, 5), OnAttempt: watch}), "earth-1:5")...)
	})
	t.Run("the largest batch", func(t *testing.T) {
		batch, text := &api.PayBatchRequest{}, strings.Repeat("𝄞", entry.MaxMemoRunes)
		for i := range api.MaxBatch {
			p := pay(fmt.Sprintf("%064d", i), "earth-1:9", "earth-1:10", 1)
			p.Memo = text
			batch.Payments = append(batch.Payments, p)
		}
		rig.Must(c.PayBatch(ctx, batch))(t)
		equal(t, "the balance", available(t, c, "earth-1:9"), rig.Balance-api.MaxBatch)
	})
	t.Run("an account's life", func(t *testing.T) {
		opened := rig.Must(c.OpenAccount(ctx, &api.OpenAccountRequest{Key: "open", Name: "Depot", BalanceMinor: 7}))(t)
		account := opened.Account
		wantVerdicts(t, "accepted accepted accepted refused:frozen accepted accepted refused:account_exists", opened,
			rig.Must(c.Deposit(ctx, &api.CashRequest{Key: "in", Account: account, AmountMinor: 1 << 55}))(t),
			rig.Must(c.Freeze(ctx, &api.FreezeRequest{Key: "freeze", Account: account}))(t),
			rig.Must(c.Pay(ctx, pay("p", account, "earth-1:1", 1)))(t),
			rig.Must(c.Unfreeze(ctx, &api.FreezeRequest{Key: "unfreeze", Account: account}))(t),
			rig.Must(c.Withdraw(ctx, &api.CashRequest{Key: "out", Account: account, AmountMinor: 2}))(t),
			rig.Must(c.OpenAccount(ctx, &api.OpenAccountRequest{Key: "again", Account: account}))(t),
		)
		equal(t, "the balance", available(t, c, account), 1<<55+5)
	})
	t.Run("a repeated request for a token makes one", func(t *testing.T) {
		in := &api.IssueTokenRequest{Key: "k", Role: api.RoleAuditor}
		first := rig.Must(c.IssueToken(ctx, in))(t)
		time.Sleep(time.Until(first.Token.IssuedAt.AsTime().Add(time.Second))) // a new token would expire later
		equal(t, "the secret", rig.Must(c.IssueToken(ctx, in))(t).Secret, first.Secret)
		equal(t, "tokens, the caller's among them", describeTokens(rig.Must(c.ListTokens(ctx, &api.ListTokensRequest{}))(t).Tokens),
			`auditor "" "" revoked=false; operator "" "`+token.AdminLabel+`" revoked=false`)
		other := rig.Must(c.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleOperator}))(t)
		if another := rig.Must(n.Client(0, 0, client.Config{Token: other.Secret}).IssueToken(ctx, in))(t); another.Token.Id == first.Token.Id {
			t.Error("another operator got the same token")
		}
	})
	t.Run("plans and leads", func(t *testing.T) {
		start := time.Now().AddDate(1, 0, 0)
		plan := rig.Must(c.PlanConjunction(ctx, &api.PlanConjunctionRequest{Start: timestamppb.New(start), Duration: durationpb.New(time.Hour), Drain: durationpb.New(0)}))(t)
		equal(t, "the promise", plan.Until.AsTime().Sub(start), time.Hour)
		plans := func() int { return len(rig.Must(c.ListConjunctions(ctx, &api.ListConjunctionsRequest{}))(t).Plans) }
		equal(t, "plans", plans(), 1)
		rig.Must(c.CancelConjunction(ctx, &api.CancelConjunctionRequest{Id: plan.Id}))(t)
		equal(t, "plans left", plans(), 0)
		_, err := c.SetLead(ctx, &api.SetLeadRequest{Lead: durationpb.New(-time.Second)})
		wantReason(t, err, api.ReasonRejected)
	})
}

func TestWhileAnOutpostIsDown(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 3, Node: onlyFirst(2)})
	home, far, ctx := n.Client(0, 0, client.Config{}), n.Client(1, 0, client.Config{}), rig.Context(t)
	awaitStatus(t, far, linkIsUp)
	id := rig.Must(home.Pay(ctx, &api.Payment{Key: "k", From: "earth-1:1", To: "earth-2:1", AmountMinor: 5}))(t).Id

	seen := rig.Must(far.GetPayment(ctx, &api.GetPaymentRequest{Id: id, WaitFor: api.StateIncoming}))(t)
	equal(t, "at the payee", seen.State, api.StateIncoming)
	if seen.ExpectedFinalAt == nil {
		t.Error("no estimate of when it will be final")
	}
	seen = rig.Must(home.GetPayment(ctx, &api.GetPaymentRequest{Id: id, WaitFor: api.StateFinal, Wait: durationpb.New(20 * time.Millisecond)}))(t)
	equal(t, "at home, after waiting in vain", seen.State, api.StateAccepted)

	b := rig.Must(far.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-2:1"}))(t)
	equal(t, "available and pending", fmt.Sprint(b.GetAvailableMinor(), " ", b.PendingInMinor), fmt.Sprint(rig.Balance, " 5"))
	if b = rig.Must(home.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-2:1"}))(t); b.AvailableMinor != nil {
		t.Error("an outpost other than the home says what is available")
	}
	_, err := home.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-1:1", AsOf: api.AtTime(seen.Entry.Stamp.AsTime().Add(1))})
	wantReason(t, err, api.ReasonNotFinal)
	never := api.AtTime(time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	equal(t, "the settlement is final", rig.Must(home.GetSettlement(ctx, &api.GetSettlementRequest{Until: never}))(t).Final, false)

	// Until its first watermark arrives, earth-2 holds finality back as much as luna does.
	status := awaitStatus(t, home, func(s *api.Status) bool { return s.Outposts[0].HeldBackBy == "luna" })
	equal(t, "heard from luna", status.Outposts[2].Heard, false)
	awaitStatus(t, home, func(s *api.Status) bool { return slices.Contains(s.Location.Outposts[0].Replicas, s.Location.Leader) })
	code, metrics := request(t, n, http.MethodGet, "/metrics", "", nil)
	equal(t, "status of /metrics", code, http.StatusOK)
	for _, want := range []string{
		`meridian_has_majority{outpost="earth-1"}`, `meridian_alarm{kind="fork",outpost="earth-1"}0`, `meridian_disk_free_bytes{`,
		`meridian_watermark_overdue_seconds{outpost="earth-1",stream="luna"}`, `meridian_certificate_expiry_seconds{`,
	} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}
