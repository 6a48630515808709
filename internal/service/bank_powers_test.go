package service_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// everyRole gives a client for each kind of token that could be aimed at earth-1:1.
func everyRole(t *testing.T, n *rig.Network) map[string]*client.Client {
	operator := n.Client(0, 0, client.Config{})
	all := map[string]*client.Client{"operator": operator, "bank": newBank(t, n, "1-5", ample).Client, "other bank": newBank(t, n, "6-9", ample).Client}
	for role, account := range map[string]string{api.RoleHolder: "earth-1:1", api.RoleGateway: "", api.RoleAuditor: ""} {
		issued := rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: role, Account: account}))(t)
		all[role] = n.Client(0, 0, client.Config{Token: issued.Secret})
	}
	return all
}

func TestEveryRoleAgainstEveryChangeOfAnAccount(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	roles := everyRole(t, n)
	try := func(role, change string) string {
		const account = "earth-1:1"
		var a *api.Answer
		var err error
		switch c, key := roles[role], client.NewKey(); change {
		case "freeze":
			a, err = c.Freeze(ctx, &api.FreezeRequest{Key: key, Account: account})
		case "unfreeze":
			a, err = c.Unfreeze(ctx, &api.FreezeRequest{Key: key, Account: account})
		case "rename":
			a, err = c.RenameAccount(ctx, &api.RenameAccountRequest{Key: key, Account: account, Name: role})
		case "limit":
			a, err = c.LimitAccount(ctx, &api.LimitAccountRequest{Key: key, Account: account, Limit: &api.LimitAccountRequest_PerDayMinor{PerDayMinor: 100}})
		case "lift":
			a, err = c.LimitAccount(ctx, &api.LimitAccountRequest{Key: key, Account: account, Limit: &api.LimitAccountRequest_None{None: true}})
		case "close":
			a, err = c.CloseAccount(ctx, &api.CloseAccountRequest{Key: key, Account: account, ForwardTo: "earth-1:2"})
		}
		return client.Reason(err) + a.GetReason()
	}
	// Every role tries each change, and the operator last. The answers are the bank's.
	for i, step := range [][2]string{
		{"rename", ""}, {"rename", ""},
		{"limit", ""}, {"limit", ""}, {"lift", "set_by_operator"}, {"lift", ""},
		{"freeze", ""}, {"freeze", ""}, {"close", "frozen_by_operator"}, {"close", "frozen_by_operator"}, {"unfreeze", "frozen_by_operator"}, {"close", "set_by_operator"},
	} {
		what := fmt.Sprintf("step %d, %s, by the ", i, step[0])
		for _, role := range []string{api.RoleHolder, api.RoleGateway, api.RoleAuditor, "other bank"} {
			equal(t, what+role, try(role, step[0]), api.ReasonForbidden)
		}
		equal(t, what+"bank", try("bank", step[0]), step[1])
		equal(t, what+"operator", try("operator", step[0]), "")
	}
}

func TestANewBankNeedsADepositLimit(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	_, err := n.Client(0, 0, client.Config{}).IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleBank, Accounts: "100-199"})
	wantReason(t, err, api.ReasonRejected)
	newBank(t, n, "100-199", new(int64(7)))
	equal(t, "the limit of a bank that grows", newBank(t, n, "100-299", nil).Token.GetDepositLimitMinor(), 7)
}

// alarmed is a node whose alarm names an account.
type alarmed struct{ service.Node }

func (n alarmed) Status() *api.Status {
	s := n.Node.Status()
	s.Outposts[0].Alarms = []*api.OutpostStatus_Alarm{{Kind: "unforwarded", Detail: "starting with earth-1:10"}}
	return s
}

func TestAnAlarmNamesAccountsOnlyToThoseWhoMayReadThemAll(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return alarmed{rig.Real(t, r)} }})
	for role, c := range everyRole(t, n) {
		status := rig.Must(c.GetStatus(rig.Context(t), &api.GetStatusRequest{}))(t).String()
		equal(t, "whether the "+role+" sees the alarm", strings.Contains(status, "unforwarded"), true)
		equal(t, "whether the "+role+" sees the account", strings.Contains(status, "earth-1:10"), role == api.RoleOperator || role == api.RoleAuditor)
	}
}

func TestRevokingABanksTokenEndsThoseThatItIssued(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	operator, stolen, sound := n.Client(0, 0, client.Config{}), newBank(t, n, "1-5", ample), newBank(t, n, "1-5", nil)
	holder := func(by *client.Client, link bool) *api.IssueTokenResponse {
		return rig.Must(by.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1", Link: link}))(t)
	}
	thiefs := rig.Must(stolen.IssueTokens(ctx, &api.IssueTokensRequest{Accounts: []string{"earth-1:1"}}))(t).Tokens
	thiefs = append(thiefs, holder(stolen.Client, false))
	others, link := []*api.IssueTokenResponse{holder(sound.Client, false), holder(operator, false)}, holder(stolen.Client, true)
	wantGood := func(what string, good bool, tokens []*api.IssueTokenResponse) {
		for _, issued := range tokens {
			_, err := n.Client(0, 0, client.Config{Token: issued.Secret}).Pay(ctx, payment(client.NewKey()))
			equal(t, "the payment with "+what, client.Reason(err), map[bool]string{false: api.ReasonTokenRevoked}[good])
			equal(t, "the listing of "+what+" as revoked", rig.Must(operator.ListTokens(ctx, &api.ListTokensRequest{Id: issued.Token.Id}))(t).Tokens[0].Revoked, !good)
		}
	}
	sparing := &api.RevokeTokenRequest{Id: stolen.Token.Id, KeepIssued: true}
	_, err := stolen.RevokeToken(ctx, sparing)
	wantReason(t, err, api.ReasonForbidden)
	rig.Must(operator.RevokeToken(ctx, sparing))(t)
	wantGood("a token that was spared", true, thiefs)

	rig.Must(operator.RevokeToken(ctx, &api.RevokeTokenRequest{Id: stolen.Token.Id}))(t)
	wantGood("the thief's token", false, thiefs)
	wantGood("another issuer's token", true, others)
	_, err = n.Client(0, 0, client.Config{Token: link.Secret}).SignIn(ctx, &api.SignInRequest{})
	wantReason(t, err, api.ReasonTokenRevoked)
}

func TestNoCoverIsSettledByABankOrFromItsAccounts(t *testing.T) {
	t.Parallel()
	roles := everyRole(t, rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}))
	for _, c := range [][3]string{{"bank", "earth-1:1", api.ReasonForbidden}, {"operator", "earth-1:1", api.ReasonRejected}, {"operator", "earth-1:10", ""}} {
		a, err := roles[c[0]].Withdraw(rig.Context(t), &api.CashRequest{Key: "k", Account: c[1], AmountMinor: 1, Memo: entry.SettlementMemo})
		equal(t, "the "+c[0]+"'s settlement from "+c[1], client.Reason(err)+a.GetReason(), c[2])
	}
}

// A bank may do with its own accounts what a gateway may, and these things besides.
func TestEveryCallWithABanksToken(t *testing.T) {
	t.Parallel()
	const besides = `OpenAccount OpenAccounts Deposit Withdraw Freeze Unfreeze CloseAccount RenameAccount LimitAccount ReturnPayment IssueTokens ListTokens GetBankSettlement`
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	bank := newBank(t, n, "1-20", ample)
	held := rig.Must(bank.PlaceHold(ctx, &api.PlaceHoldRequest{Payment: &api.Payment{Key: "held", From: "earth-1:1", To: "earth-1:3", AmountMinor: 1}}))(t)
	sale := rig.Must(bank.Pay(ctx, &api.Payment{Key: "sale", From: "earth-1:3", To: "earth-1:1", AmountMinor: 1}))(t)
	asked := rig.Must(bank.RequestPayment(ctx, &api.PaymentRequest{Key: "ask", Payee: "earth-1:3", Payer: "earth-1:1", AmountMinor: 1}))(t)
	calls, c, methods := everyCall(held, sale, asked), grpcClient(t, n.Address(0, 0)), api.File_meridian_v1_ledger_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		name := methods.Get(i).Name()
		may := strings.Contains(calls[name].allowed, "gateway") || slices.Contains(strings.Fields(besides), string(name))
		if got := try(t, c, methods.Get(i), bank.Secret, strings.ReplaceAll(calls[name].body, "KEY", string(name))); may == (got == api.ReasonForbidden) {
			t.Errorf("%s got %q", name, got)
		}
	}
}
