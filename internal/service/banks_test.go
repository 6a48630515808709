package service_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
)

// bank is a token of a bank at earth-1, and a client that has it.
type bank struct {
	*client.Client
	*api.IssueTokenResponse
}

// ample is a deposit limit that no test reaches.
var ample = new(int64(1 << 50))

func newBank(t *testing.T, n *rig.Network, accounts string, limit *int64) bank {
	t.Helper()
	in := &api.IssueTokenRequest{Role: api.RoleBank, Accounts: accounts, DepositLimitMinor: limit}
	issued := rig.Must(n.Client(0, 0, client.Config{}).IssueToken(rig.Context(t), in))(t)
	return bank{n.Client(0, 0, client.Config{Token: issued.Secret}), issued}
}

// aimed writes a request in JSON, with those of its fields that have a value in the table. It goes into the messages that are listed as "{}".
func aimed(message protoreflect.MessageDescriptor, values map[string]string) string {
	var pairs []string
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		value, listed := values[fmt.Sprint(message.Name(), ".", field.Name())]
		if !listed {
			value = values[string(field.Name())]
		}
		if value == "{}" {
			value = aimed(field.Message(), values)
		}
		if value != "" && field.IsList() {
			value = "[" + value + "]"
		}
		if value != "" {
			pairs = append(pairs, fmt.Sprintf("%q:%s", field.Name(), value))
		}
	}
	return "{" + strings.Join(pairs, ",") + "}"
}

// answerTo makes any call. It gives the first answer as JSON, or else the reason for the failure.
func answerTo(t *testing.T, c *connect.Client, method protoreflect.MethodDescriptor, secret, body string) (answer, reason string) {
	t.Helper()
	in, out := dynamicpb.NewMessage(method.Input()), dynamicpb.NewMessage(method.Output())
	if err := protojson.Unmarshal([]byte(body), in); err != nil {
		t.Fatal(method.Name(), err)
	}
	ctx, cancel := context.WithCancel(bearing(rig.Context(t), secret))
	defer cancel()
	spec := connect.Spec{Procedure: fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), StreamType: connect.StreamTypeServer}
	eventually(t, spec.Procedure+" to be settled", func() bool {
		stream, err := c.CallServerStream(ctx, spec, in) // in gRPC a unary call is a stream of one
		if err == nil {
			defer stream.Close()
			err = stream.Receive(out)
		}
		reason = reasonOf(err)
		return reason != api.ReasonNoMajority && reason != api.ReasonUnknown
	})
	return protojson.Format(out), reason
}

// The methods and their fields come from the schema, so a new method is tried unasked. It fails here until it keeps the banks apart.
func TestNoCallLetsABankAtAnotherBanksAccount(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	owner, intruder := newBank(t, n, "30000-39999", ample), newBank(t, n, "40000-49999", ample)
	const account, second, private = "earth-1:30000", "earth-1:30001", "Private"
	for _, a := range []string{account, second} {
		rig.Must(owner.OpenAccount(ctx, &api.OpenAccountRequest{Key: a, Account: a, Name: private, BalanceMinor: 1000}))(t)
	}
	paid := rig.Must(owner.Pay(ctx, &api.Payment{Key: "first", From: account, To: second, AmountMinor: 5, Memo: private, EndToEndId: "inv-1"}))(t)
	holder := rig.Must(owner.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleHolder, Account: account, Label: private}))(t)
	quoted := func(text string) string { return `"` + text + `"` }
	values := map[string]string{
		"account": quoted(account), "accounts": quoted(account), "from": quoted(account), "payer": quoted(account), "to": quoted(second),
		"key": `"first"`, "amount_minor": "5", "role": `"holder"`, "within": `"3600s"`, "release_after": `"3600s"`, "since": `{"position":1}`,
		"forward_to": `"earth-1:40000"`, "RenameAccountRequest.name": `"Mine"`, "per_day_minor": "5",
		"id": quoted(paid.Id), "payment": "{}", "payments": "{}", "keys": "{}", "like": "{}",
		"ReturnPaymentRequest.reason": `"AC06"`, "payee": quoted(account), "document": quoted(base64.StdEncoding.EncodeToString(transfers(1, account))),
		"OpenAccountsRequest.accounts": "{}", "FindPaymentsRequest.outpost": `"earth-1"`, "FindReferenceRequest.text": `"inv-1"`, "FindReferenceRequest.since": "", "GetCheckpointRequest.wait": `"0s"`,
		"RevokeTokenRequest.id": quoted(holder.Token.Id), "ListTokensRequest.id": quoted(holder.Token.Id),
		"AuditTrailRequest.since": "", "IssueTokenRequest.accounts": "", "CancelConjunctionRequest.id": "", "GetPaymentRequest.id": "", "PayBatchRequest.key": "", "PayDatedBatchRequest.key": "",
	}
	// These take away what a request can be refused for, so that only its answer can keep the banks apart.
	vague := map[string]string{
		"AccountFeedRequest.account": "", "FindReferenceRequest.account": "", "FindReferenceRequest.payer": "", "all_accounts": "true",
		"like": "", "ListTokensRequest.id": "", "ListTokensRequest.account": "", "RevokeTokenRequest.id": quoted(owner.Token.Id),
		"GetPaymentRequest.id": quoted(paid.Id), "GetPaymentRequest.payer": "", "GetPaymentRequest.key": "",
	}
	for name, value := range values {
		if _, listed := vague[name]; !listed {
			vague[name] = value
		}
	}
	aboutNoAccount := []protoreflect.Name{"GetStatus", "Locate", "ListConjunctions", "GetCredit", "FindPayments", "ListTokens", "ListAccounts", "GetBooks", "GetBankSettlement", "ListDays", "GetReceiptKeys"}

	c, methods := grpcClient(t, n.Address(0, 0)), api.File_meridian_v1_ledger_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		for _, body := range []string{aimed(method.Input(), values), aimed(method.Input(), vague)} {
			switch answer, reason := answerTo(t, c, method, intruder.Secret, body); {
			case reason == api.ReasonForbidden, reason == api.ReasonNotFound && strings.Contains(body, paid.Id):
			case strings.Contains(answer, private), strings.Contains(answer, account), strings.Contains(answer, owner.Token.Id):
				t.Errorf("%s %s shows the other bank's business: %s", method.Name(), body, answer)
			case method.Name() == "GetCheckpoint" && reason == api.ReasonOneCopy: // it is about no account, and this outpost is alone
			case reason == "" && (strings.Contains(answer, quoted(api.ReasonForbidden)) || strings.Contains(body, "all_accounts") || slices.Contains(aboutNoAccount, method.Name())):
			default:
				t.Errorf("%s %s was not forbidden: %q, %s", method.Name(), body, reason, answer)
			}
		}
	}
	statement := rig.Must(n.Client(0, 0, client.Config{Token: holder.Secret}).GetStatement(ctx, &api.GetStatementRequest{Account: account}))(t)
	equal(t, "the account's entries", len(statement.Entries), 2)
	equal(t, "its balance", available(t, owner.Client, account), 995)
	equal(t, "its bank's tokens", len(rig.Must(owner.ListTokens(ctx, &api.ListTokensRequest{}))(t).Tokens), 2)
}

func TestABankCannotWidenItsOwnPowers(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	b := newBank(t, n, "1-5", new(int64(0)))
	for _, in := range []*api.IssueTokenRequest{
		{Role: api.RoleOperator}, {Role: api.RoleGateway}, {Role: api.RoleAuditor},
		{Role: api.RoleBank, Accounts: "1-5", DepositLimitMinor: new(int64(1000))},
		{Role: api.RoleHolder, Account: "earth-1:1", Share: &api.Share{PerSecond: 1000}},
	} {
		_, err := b.IssueToken(ctx, in)
		equal(t, in.String(), client.Reason(err), api.ReasonForbidden)
	}
	_, err := b.IssueTokens(ctx, &api.IssueTokensRequest{Accounts: []string{"earth-1:1", "earth-1:6"}})
	wantReason(t, err, api.ReasonForbidden)
}

func TestABanksLimitOutlastsItsTokens(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	operator := n.Client(0, 0, client.Config{})
	deposit := func(c *client.Client, account string, amount int64) string {
		return rig.Must(c.Deposit(ctx, &api.CashRequest{Key: client.NewKey(), Account: account, AmountMinor: amount}))(t).Reason
	}
	deposit(operator, "earth-1:1", 30)
	deposit(operator, "earth-1:6", 7)
	firstRequest := &api.IssueTokenRequest{Key: "first", Role: api.RoleBank, Accounts: "1-5", DepositLimitMinor: new(int64(1000))}
	first := rig.Must(operator.IssueToken(ctx, firstRequest))(t)
	equal(t, "the deposits from before the bank", first.Token.GetNetDepositsMinor(), 30)
	lowered := newBank(t, n, "1-5", new(int64(100)))
	equal(t, "the limit after a late repeat", rig.Must(operator.IssueToken(ctx, firstRequest))(t).Token.GetDepositLimitMinor(), 100)
	equal(t, "up to the limit", deposit(lowered.Client, "earth-1:2", 70), "")

	grown := newBank(t, n, "1-6", nil)
	equal(t, "the deposits with one more account", grown.Token.GetNetDepositsMinor(), 107)
	rig.Must(grown.Withdraw(ctx, &api.CashRequest{Key: "out", Account: "earth-1:3", AmountMinor: 10}))(t)
	equal(t, "beyond the limit", deposit(grown.Client, "earth-1:6", 4), "deposit_limit")
	equal(t, "what was withdrawn", deposit(lowered.Client, "earth-1:1", 3), "")

	_, err := operator.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleBank, Accounts: "6-9", DepositLimitMinor: ample})
	wantReason(t, err, api.ReasonRejected)
	for _, id := range []string{first.Token.Id, lowered.Token.Id, grown.Token.Id} {
		rig.Must(operator.RevokeToken(ctx, &api.RevokeTokenRequest{Id: id}))(t)
	}
	redrawn := newBank(t, n, "6-9", new(int64(0)))
	equal(t, "the deposits of a bank that was drawn anew", redrawn.Token.GetNetDepositsMinor(), 7)
	equal(t, "its deposit", deposit(redrawn.Client, "earth-1:6", 1), "deposit_limit")
}
