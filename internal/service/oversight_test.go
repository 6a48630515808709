package service_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

// office is an outpost at which the admin folder has named two people.
type office struct {
	*rig.Network
	t                 *testing.T
	admin, alice, bob *client.Client
	secrets           map[string]string
	read              uint64 // of the trail
}

func newOffice(t *testing.T, n *rig.Network) *office {
	o := &office{Network: n, t: t, secrets: map[string]string{"admin": n.Mint(token.Claims{Role: token.Operator, Direct: true})}}
	o.admin = o.as(o.secrets["admin"])
	o.alice, o.bob = o.hire("alice"), o.hire("bob")
	return o
}

func (o *office) as(secret string) *client.Client {
	return o.Client(0, 0, client.Config{Token: secret})
}

func (o *office) hire(person string) *client.Client {
	o.secrets[person] = rig.Must(o.admin.IssueToken(rig.Context(o.t), &api.IssueTokenRequest{Role: api.RoleOperator, Person: person, Label: "desk of " + person}))(o.t).Secret
	return o.as(o.secrets[person])
}

// waiting gives the request that a call has opened.
func (o *office) waiting(_ any, err error) *api.DecisionRequest {
	o.t.Helper()
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || failure.Reason != api.ReasonApprovalNeeded {
		o.t.Fatalf("got %v in place of a request for approval", err)
	}
	return &api.DecisionRequest{Id: failure.Approval.Id}
}

// together has bob approve a call, which is then made again.
func together[T any](o *office, call func() (T, error)) T {
	o.t.Helper()
	rig.Must(o.bob.Approve(rig.Context(o.t), o.waiting(call())))(o.t)
	return rig.Must(call())(o.t)
}

func (o *office) setRule(on bool) {
	o.t.Helper()
	in := &api.SetFourEyesRequest{Required: on, Key: client.NewKey()}
	equal(o.t, "the rule", together(o, func() (*api.FourEyes, error) { return o.alice.SetFourEyes(rig.Context(o.t), in) }).Required, on)
}

// news gives the trail's records since it was last read.
func (o *office) news() []*api.AuditRecord {
	records := rig.Must(o.admin.GetAuditTrail(rig.Context(o.t), &api.AuditTrailRequest{After: o.read}))(o.t).Records
	o.read += uint64(len(records))
	return records
}

func events(records []*api.AuditRecord) string {
	var lines []string
	for _, r := range records {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(r.Event, r.Call, r.Actor.GetPerson(), r.Approver.GetPerson())), " "))
	}
	return strings.Join(lines, "; ")
}

// Every call comes from the schema, so a new one fails here until it either waits for approval or is listed as needing none.
func TestEveryChangeIsGuardedAndRecorded(t *testing.T) {
	t.Parallel()
	const (
		oneIsEnough = `CloseDay Freeze RevokeToken CancelPayment OpenAccount OpenAccounts PlanConjunction CancelConjunction LoadContacts ClearContacts SetLead AcceptClock Vouch TakeOver`
		// Other tests have these. As they are sent here, they change nothing.
		noChange = `SignIn Approve Decline RecordUpkeep PreviewContacts RotateKeys SetReplicas AddOutpost MoveOutpost`
		// These would change the network under the other calls.
		onlyAsked = `RetireOutpost ExcuseOutpost`
	)
	n, ctx := rig.Start(t, rig.Options{Outposts: 2, Node: onlyFirst(1)}), rig.Context(t)
	o := newOffice(t, n)
	held := rig.Must(o.admin.PlaceHold(ctx, &api.PlaceHoldRequest{Payment: &api.Payment{Key: "held", From: "earth-1:1", To: "earth-1:3", AmountMinor: 1}}))(t)
	sale := rig.Must(o.admin.Pay(ctx, &api.Payment{Key: "sale", From: "earth-1:3", To: "earth-1:1", AmountMinor: 1}))(t)
	asked := rig.Must(o.admin.RequestPayment(ctx, &api.PaymentRequest{Key: "ask", Payee: "earth-1:3", Payer: "earth-1:1", AmountMinor: 1}))(t)
	earlier := rig.Must(o.admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleOperator}))(t).Secret
	o.setRule(true)
	calls, c := everyCall(held, sale, asked), grpcClient(t, n.Address(0, 1))
	bodies := map[string]string{"RetireOutpost": `{"forward_to":"earth-2:1"}`, "ExcuseOutpost": `{"outpost":"earth-2"}`}
	methods := api.File_meridian_v1_ledger_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		name := string(method.Name())
		among := func(list string) bool { return slices.Contains(strings.Fields(list), name) }
		body := strings.ReplaceAll(calls[method.Name()].body, "KEY", name)
		if bodies[name] != "" {
			body = bodies[name]
		}
		o.news()
		got := try(t, c, method, o.secrets["alice"], body)
		if method.IsStreamingServer() || method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() != 0 || among(noChange) {
			equal(t, "the records of "+name, events(o.news()), "")
			continue
		} else if among(oneIsEnough) {
			equal(t, "the answer to "+name, got, "")
			var news string
			eventually(t, "the record of "+name, func() bool { news = events(o.news()); return news != "" })
			equal(t, "the record", news, "done "+name+" alice")
			continue
		}
		equal(t, "the first answer to "+name, got, api.ReasonApprovalNeeded)
		equal(t, name+" by a token from before the rule", try(t, c, method, earlier, body), api.ReasonForbidden)
		if name != "ExcuseOutpost" {
			equal(t, name+" by the admin folder", try(t, c, method, o.secrets["admin"], body), api.ReasonForbidden)
		}
		asked := o.news()
		if events(asked) != "asked "+name+" alice" {
			t.Fatalf("%s has left the records %q", name, events(asked))
		} else if among(onlyAsked) {
			continue
		}
		rig.Must(o.bob.Approve(ctx, &api.DecisionRequest{Id: asked[0].Approval}))(t)
		equal(t, "the approved "+name, try(t, c, method, o.secrets["alice"], body), "")
		// Some of the requests are refused by the rules of money, or come to several commands.
		news := slices.Compact(strings.Split(strings.ReplaceAll(events(o.news()), "refused", "done"), "; "))
		equal(t, "the records", strings.Join(news, "; "), "approved Approve bob bob; done "+name+" alice bob")
		if again := try(t, c, method, o.secrets["alice"], body); strings.Contains(events(o.news()), "done") || again != "" && again != api.ReasonApprovalNeeded {
			t.Errorf("%s has acted twice, or got %q", name, again)
		}
	}
}

func TestNobodyApprovesTheirOwnRequest(t *testing.T) {
	t.Parallel()
	o, ctx := newOffice(t, rig.Start(t, rig.Options{Node: rig.Real})), rig.Context(t)
	issue := func(by *client.Client, in *api.IssueTokenRequest) string {
		return rig.Must(by.IssueToken(ctx, in))(t).Secret
	}
	operators := &api.IssueTokenRequest{Role: api.RoleOperator}
	file := o.Client(0, 0, client.Config{})
	second := o.as(issue(o.alice, operators))
	linked := o.as(rig.Must(o.as(issue(second, &api.IssueTokenRequest{Role: api.RoleOperator, Link: true})).SignIn(ctx, &api.SignInRequest{}))(t).Secret)
	nameless := o.as(issue(file, operators))
	for _, by := range []*client.Client{o.alice, file, nameless} {
		_, err := by.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleOperator, Person: "bob"})
		wantReason(t, err, api.ReasonForbidden)
	}
	_, err := o.admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleOperator, Person: "Alice"})
	wantReason(t, err, api.ReasonMalformed)
	o.setRule(true)
	third := o.as(together(o, func() (*api.IssueTokenResponse, error) {
		return o.alice.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleOperator, Key: "third", Label: "for carol"})
	}).Secret)

	deposit := &api.CashRequest{Key: "cash", Account: "earth-1:1", AmountMinor: 900_000_000_00}
	request := o.waiting(o.alice.Deposit(ctx, deposit))
	for i, own := range []*client.Client{o.alice, second, linked, third, o.hire("alice"), nameless, file, o.admin} {
		if _, err := own.Approve(ctx, request); client.Reason(err) != []string{api.ReasonRejected, api.ReasonForbidden}[i/5] { // the last three name nobody
			t.Errorf("token %d: %v", i, err)
		}
	}
	equal(t, "the request after a repeat", o.waiting(o.alice.Deposit(ctx, deposit)).Id, request.Id)
	o.waiting(o.alice.SetFourEyes(ctx, &api.SetFourEyesRequest{}))
	equal(t, "the balance", available(t, o.admin, "earth-1:1"), rig.Balance)
}

func TestAnApprovalIsForExactlyOneRequest(t *testing.T) {
	t.Parallel()
	o, ctx := newOffice(t, rig.Start(t, rig.Options{Node: rig.Real})), rig.Context(t)
	before := rig.Must(o.alice.Pay(ctx, payment("before")))(t)
	o.setRule(true)
	equal(t, "a retry from before the rule", rig.Must(o.alice.Pay(ctx, payment("before")))(t).Id, before.Id)
	cash := func(key string, amount int64) *api.CashRequest {
		return &api.CashRequest{Key: key, Account: "earth-1:5", AmountMinor: amount}
	}
	request := o.waiting(o.alice.Deposit(ctx, cash("a", 10)))
	shown := rig.Must(o.bob.ListApprovals(ctx, &api.ListApprovalsRequest{Id: request.Id}))(t).Approvals[0]
	equal(t, "the request", shown.Request, `{"key":"a","account":"earth-1:5","amount_minor":"10"}`)
	rig.Must(o.bob.Approve(ctx, request))(t)
	o.waiting(o.alice.Deposit(ctx, cash("a", 11)))
	o.waiting(o.alice.Deposit(ctx, cash("b", 10)))
	o.waiting(o.alice.Withdraw(ctx, cash("a", 10)))
	o.waiting(o.bob.Deposit(ctx, cash("a", 10)))
	o.news()
	first := rig.Must(o.alice.Deposit(ctx, cash("a", 10)))(t)
	equal(t, "the repeat", rig.Must(o.alice.Deposit(ctx, cash("a", 10)))(t).Id, first.Id)
	done := o.news()
	equal(t, "the trail", events(done), "done Deposit alice bob")
	equal(t, "its record", fmt.Sprint(done[0].FirstEntry, done[0].Actor.Label, done[0].Approver.Label, done[0].Approval), first.Id+"desk of alice"+"desk of bob"+request.Id)

	declined := o.waiting(o.alice.Deposit(ctx, cash("c", 100)))
	rig.Must(o.bob.Approve(ctx, declined))(t)
	rig.Must(o.bob.Decline(ctx, declined))(t)
	if again := o.waiting(o.alice.Deposit(ctx, cash("c", 100))); again.Id == declined.Id {
		t.Error("a late approval of the declined request would pass for the new one's")
	}

	stolen := o.hire("carol")
	rig.Must(stolen.Approve(ctx, o.waiting(o.alice.Deposit(ctx, cash("d", 1000)))))(t)
	rig.Must(o.alice.RevokeToken(ctx, &api.RevokeTokenRequest{Id: rig.Must(token.Peek(o.Admin.Network, o.secrets["carol"]))(t).ID.String()}))(t)
	o.waiting(o.alice.Deposit(ctx, cash("d", 1000)))
	o.waiting(o.alice.OpenAccount(ctx, &api.OpenAccountRequest{Key: "open", BalanceMinor: 1}))
	o.waiting(o.alice.OpenAccounts(ctx, &api.OpenAccountsRequest{Accounts: []*api.OpenAccountRequest{{Key: "x"}, {Key: "y", BalanceMinor: 1}}}))
	for _, role := range []string{api.RoleGateway, api.RoleBank} {
		in := &api.IssueTokenRequest{Role: role}
		if role == api.RoleBank {
			in.Accounts, in.DepositLimitMinor = "1-9", new(int64(5))
		}
		o.waiting(o.alice.IssueToken(ctx, in))
	}
	equal(t, "the balance", available(t, o.admin, "earth-1:5"), rig.Balance+10)
}

// The batch is settled in parts, and its first were paid before the rule.
func TestALargeBatchIsApprovedWhole(t *testing.T) {
	t.Parallel()
	o, ctx := newOffice(t, rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})), rig.Context(t)
	batch := batchFrom("earth-1:1", "row", api.MaxBatch, 1)
	rig.Must(o.alice.PayBatch(ctx, &api.PayBatchRequest{Payments: batch.Payments[:api.MaxBatch-10]}))(t)
	o.setRule(true)
	request := o.waiting(o.alice.PayBatch(ctx, batch))
	shown := rig.Must(o.bob.ListApprovals(ctx, &api.ListApprovalsRequest{Id: request.Id}))(t).Approvals[0]
	equal(t, "the rows that the approver sees", strings.Count(shown.Request, `"amount_minor"`), api.MaxBatch)
	rig.Must(o.bob.Approve(ctx, request))(t)
	o.news()
	rig.Must(o.alice.PayBatch(ctx, batch))(t)
	done := o.news()
	equal(t, "the trail", fmt.Sprintln(events(done), done[0].AcceptedRows, done[0].Omitted), "done PayBatch alice bob 10 payments\n")
}

func TestTokensFromBeforeTheRuleMustBeNamedOrRevoked(t *testing.T) {
	t.Parallel()
	o, ctx := newOffice(t, rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})), rig.Context(t)
	gateway := func() *api.IssueTokenResponse {
		return rig.Must(o.alice.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleGateway}))(t)
	}
	kept := gateway()
	_, err := o.alice.SetFourEyes(ctx, &api.SetFourEyesRequest{Required: true})
	wantReason(t, err, api.ReasonRejected)
	in := &api.SetFourEyesRequest{Required: true, Key: "on", KeepTokens: []string{kept.Token.Id}}
	rig.Must(o.bob.Approve(ctx, o.waiting(o.alice.SetFourEyes(ctx, in))))(t)
	slipped := gateway()
	_, err = o.alice.SetFourEyes(ctx, in)
	wantReason(t, err, api.ReasonRejected)
	rig.Must(o.bob.RevokeToken(ctx, &api.RevokeTokenRequest{Id: slipped.Token.Id}))(t)
	rig.Must(o.alice.SetFourEyes(ctx, in))(t)

	o.news()
	rig.Must(o.as(kept.Secret).Pay(ctx, payment("by the gateway")))(t)
	equal(t, "the trail", events(o.news()), "")
	o.setRule(false)
	rig.Must(o.alice.Deposit(ctx, &api.CashRequest{Key: "alone", Account: "earth-1:1", AmountMinor: 1}))(t)
	equal(t, "the rule after a late repeat", rig.Must(o.alice.SetFourEyes(ctx, &api.SetFourEyesRequest{Required: true, Key: "on", KeepTokens: in.KeepTokens}))(t).Required, false)
}

func TestABanksChangesAreRecordedAndNeedNoApproval(t *testing.T) {
	t.Parallel()
	o, ctx := newOffice(t, rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})), rig.Context(t)
	o.setRule(true)
	bank := o.as(together(o, func() (*api.IssueTokenResponse, error) {
		return o.alice.IssueToken(ctx, &api.IssueTokenRequest{Key: "bank", Role: api.RoleBank, Accounts: "1-5", DepositLimitMinor: new(int64(5)), Lifetime: durationpb.New(time.Hour)})
	}).Secret)
	o.news()
	rig.Must(bank.Pay(ctx, payment("ordinary")))(t)
	rig.Must(bank.Deposit(ctx, &api.CashRequest{Key: "within", Account: "earth-1:1", AmountMinor: 5}))(t)
	rig.Must(bank.Deposit(ctx, &api.CashRequest{Key: "beyond", Account: "earth-1:1", AmountMinor: 1}))(t)
	rig.Must(bank.IssueTokens(ctx, &api.IssueTokensRequest{Accounts: []string{"earth-1:1", "earth-1:2"}}))(t)
	equal(t, "the trail", events(o.news()), "done Deposit; refused Deposit; done IssueTokens")

	paid := rig.Must(bank.SubmitMessage(ctx, &api.SubmitMessageRequest{Document: transfers(1, "earth-1:3")}))(t)
	equal(t, "a message's payment, and its records", paid.Transactions[0].Status+events(o.news()), "ACSC")
	back := rig.Must(bank.SubmitMessage(ctx, &api.SubmitMessageRequest{Document: returns(1, "earth-1:3")}))(t)
	equal(t, "a message's return, and its records", back.Transactions[0].Status+" "+events(o.news()), "ACSC done SubmitMessage")
}
