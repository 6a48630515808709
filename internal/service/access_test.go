package service_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"connectrpc.com/grpcreflect/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// grpcClient is a stock gRPC client of one replica, without package client in between.
func grpcClient(t testing.TB, address string) *connect.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "http://"+address, connecthttp.WithGRPC(), connecthttp.WithCompressors()))
}

func bearing(ctx context.Context, secret string) context.Context {
	ctx, info := connect.NewClientContext(ctx)
	if secret != "" {
		info.RequestHeader().Set("Authorization", "Bearer "+secret)
	}
	return ctx
}

// try makes any call, and gives the reason that it failed, or "".
func try(t *testing.T, c *connect.Client, method protoreflect.MethodDescriptor, secret, body string) string {
	t.Helper()
	_, reason := answerTo(t, c, method, secret, body)
	return reason
}

func reasonOf(err error) string {
	if err == nil {
		return ""
	}
	if wire, ok := errors.AsType[*connect.Error](err); ok && len(wire.Details()) == 1 {
		if detail, _ := connectproto.UnmarshalErrorDetail(wire.Details()[0]); detail != nil {
			return detail.(*api.Problem).Reason
		}
	}
	return err.Error()
}

// everyCall says which tokens may make each call, apart from upkeep tokens and banks', and gives a request for it.
func everyCall(held, sale, asked *api.Answer) map[protoreflect.Name]struct{ allowed, body string } {
	const (
		operators = "operator"
		auditors  = "auditor operator"
		payers    = "holder gateway operator"
		readers   = "read-only holder gateway auditor operator"
		everyone  = "other " + readers
		pay       = `{"key":"KEY","from":"earth-1:1","to":"earth-1:2","amount_minor":1}`
		account   = `{"account":"earth-1:1"}`
	)
	return map[protoreflect.Name]struct{ allowed, body string }{
		"Pay":               {payers, pay},
		"PayBatch":          {payers, `{"payments":[` + pay + `]}`},
		"PayDated":          {payers, `{"release_after":"60s","payment":` + pay + `}`},
		"PayDatedBatch":     {payers, `{"payments":[{"payment":` + pay + `}]}`},
		"PlaceHold":         {payers, `{"payment":` + pay + `}`},
		"CaptureHold":       {"other " + payers, `{"key":"KEY","id":"` + held.Id + `"}`},
		"ReleaseHold":       {"other " + payers, `{"key":"KEY","id":"` + held.Id + `"}`},
		"Refund":            {payers, `{"key":"KEY","id":"` + sale.Id + `"}`},
		"ReturnPayment":     {operators, `{"key":"KEY","reason":"AC06","id":"` + sale.Id + `"}`},
		"SubmitMessage":     {"gateway operator", `{"document":"` + base64.StdEncoding.EncodeToString(transfers(1, "earth-1:3")) + `"}`},
		"RequestPayment":    {payers, `{"key":"KEY","payee":"earth-1:1","payer":"earth-1:2","amount_minor":1}`},
		"PayRequest":        {payers, `{"key":"KEY","id":"` + asked.Id + `"}`},
		"DeclineRequest":    {payers, `{"key":"KEY","id":"` + asked.Id + `"}`},
		"ListRequests":      {readers, account},
		"CancelPayment":     {payers, `{"key":"KEY","payer":"earth-1:1"}`},
		"CloseAccount":      {operators, `{"key":"KEY","account":"earth-1:4","forward_to":"earth-1:2"}`},
		"RenameAccount":     {operators, `{"key":"KEY","account":"earth-1:1","name":"Ada"}`},
		"LimitAccount":      {operators, `{"key":"KEY","account":"earth-1:1","none":true}`},
		"GetPayment":        {readers, `{"payer":"earth-1:1","key":"first"}`},
		"GetReceipt":        {everyone, `{"wait":"0s","id":"` + sale.Id + `"}`},
		"GetCheckpoint":     {everyone, `{"wait":"0s"}`},
		"GetReceiptKeys":    {everyone, `{}`},
		"LookUpKeys":        {readers, `{"keys":[{"payer":"earth-1:1","key":"first"}]}`},
		"FindPayments":      {everyone, `{"outpost":"earth-1","within":"60s"}`},
		"FindReference":     {readers, `{"account":"earth-1:1","text":"inv-1"}`},
		"GetBalance":        {readers, account},
		"GetStatement":      {readers, account},
		"ListHolds":         {readers, account},
		"ListAccounts":      {everyone, `{}`},
		"GetBooks":          {everyone, `{}`},
		"GetAccountFeed":    {readers, account},
		"FollowAccount":     {readers, account},
		"GetHistory":        {auditors, `{}`},
		"FollowHistory":     {auditors, `{}`},
		"GetHash":           {auditors, `{}`},
		"GetSettlement":     {auditors, `{}`},
		"GetBankSettlement": {auditors, `{}`},
		"CloseDay":          {operators, `{"day":1}`},
		"ListDays":          {everyone, `{}`},
		"OpenAccounts":      {operators, `{"accounts":[{"key":"KEY"}]}`},
		"OpenAccount":       {operators, `{"key":"KEY"}`},
		"Deposit":           {operators, `{"key":"KEY","account":"earth-1:1","amount_minor":100}`},
		"Withdraw":          {operators, `{"key":"KEY","account":"earth-1:1","amount_minor":10}`},
		"Freeze":            {operators, `{"key":"KEY","account":"earth-1:1"}`},
		"Unfreeze":          {operators, `{"key":"KEY","account":"earth-1:1"}`},
		"IssueTokens":       {operators, `{"accounts":["earth-1:1"]}`},
		"IssueToken":        {operators, `{"role":"operator"}`},
		"SignIn":            {"link", `{}`},
		"ListTokens":        {operators, `{}`},
		"RevokeToken":       {operators, `{"id":"0000000000000001"}`},
		"SetFourEyes":       {operators, `{"key":"KEY","required":true}`},
		"ListApprovals":     {auditors, `{}`},
		"Approve":           {operators, `{"id":"0000000000000001"}`},
		"Decline":           {operators, `{"id":"0000000000000001"}`},
		"GetAuditTrail":     {auditors, `{}`},
		"RecordUpkeep":      {"", `{}`},
		"PlanConjunction":   {operators, `{"start":"2200-01-01T00:00:00Z","duration":"3600s"}`},
		"ListConjunctions":  {everyone, `{}`},
		"CancelConjunction": {operators, `{"id":1}`},
		"LoadContacts":      {operators, `{"file":"YSBjb250YWN0ICswICs5IGVhcnRoLTEgZWFydGgtMiA5OTk5OTk5"}`},
		"PreviewContacts":   {operators, `{"file":"YSBjb250YWN0ICswICs5IGVhcnRoLTEgZWFydGgtMiA5OTk5OTk5"}`},
		"ClearContacts":     {operators, `{}`},
		"GetContacts":       {auditors, `{}`},
		"SetCredit":         {operators, `{"credit":"final"}`},
		"GetCredit":         {everyone, `{}`},
		"SetLead":           {operators, `{"lead":"0s"}`},
		"AcceptClock":       {operators, `{}`},
		"RotateKeys":        {operators, `{}`},
		"GetRoster":         {operators, `{}`},
		"AddOutpost":        {operators, `{}`},
		"MoveOutpost":       {operators, `{}`},
		"ExcuseOutpost":     {operators, `{}`},
		"RetireOutpost":     {operators, `{}`},
		"SetReplicas":       {operators, `{}`},
		"TakeOver":          {operators, `{"abort":true}`},
		"Vouch":             {operators, `{}`},
		"GetStatus":         {everyone, `{}`},
		"Locate":            {everyone, `{}`},
	}
}

// upkeepCalls is all that an upkeep token may do.
const upkeepCalls = `GetCheckpoint GetReceiptKeys ListTokens RevokeToken PlanConjunction ListConjunctions CancelConjunction LoadContacts PreviewContacts ClearContacts GetContacts
	GetCheckpoint GetReceiptKeys ListDays GetCredit SetLead AcceptClock RotateKeys GetRoster SetReplicas TakeOver Vouch GetStatus Locate`

func TestEveryCallWithEveryToken(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Node: onlyFirst(1)})
	operator := n.Client(0, 0, client.Config{})
	paid := rig.Must(operator.Pay(rig.Context(t), payment("first")))(t)
	// The token "other" is that of the hold's payee, who may end it, and of the sale's payer, who may not refund it.
	held := rig.Must(operator.PlaceHold(rig.Context(t), &api.PlaceHoldRequest{Payment: &api.Payment{Key: "held", From: "earth-1:1", To: "earth-1:3", AmountMinor: 1}}))(t)
	sale := rig.Must(operator.Pay(rig.Context(t), &api.Payment{Key: "sale", From: "earth-1:3", To: "earth-1:1", AmountMinor: 1}))(t)
	// It is too large to be paid, and so changes no balance.
	asked := rig.Must(operator.RequestPayment(rig.Context(t), &api.PaymentRequest{Key: "ask", Payee: "earth-1:3", Payer: "earth-1:1", AmountMinor: 1 << 40}))(t)
	revoked := rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleOperator}))(t)
	rig.Must(operator.RevokeToken(rig.Context(t), &api.RevokeTokenRequest{Id: revoked.Token.Id}))(t)
	rig.Must(operator.GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)

	own, other := entry.NewAccount(0, 1), entry.NewAccount(0, 3)
	callers := []struct{ name, secret, denial string }{
		{"none", "", api.ReasonNoToken},
		{"nonsense", "nonsense", api.ReasonBadToken},
		{"expired", n.Mint(token.Claims{Role: token.Operator, Expires: time.Now().Add(-time.Second)}), api.ReasonTokenExpired},
		{"revoked", revoked.Secret, api.ReasonTokenRevoked},
		{"foreign", n.Mint(token.Claims{Role: token.Operator, Home: 1}), api.ReasonBadToken},
		{"link", n.Mint(token.Claims{Role: token.Operator, Link: true}), api.ReasonBadToken},
		{"other", n.Mint(token.Claims{Role: token.Holder, Account: other}), api.ReasonForbidden},
		{"read-only", n.Mint(token.Claims{Role: token.Holder, Account: own, ReadOnly: true}), api.ReasonForbidden},
		{"holder", n.Mint(token.Claims{Role: token.Holder, Account: own}), api.ReasonForbidden},
		{"gateway", n.Mint(token.Claims{Role: token.Gateway}), api.ReasonForbidden},
		{"auditor", n.Mint(token.Claims{Role: token.Auditor}), api.ReasonForbidden},
		{"upkeep", rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleUpkeep}))(t).Secret, api.ReasonForbidden},
		{"operator", n.Mint(token.Claims{Role: token.Operator}), api.ReasonForbidden},
	}
	calls := everyCall(held, sale, asked)
	// These are sent empty, since they would change the network under the other calls.
	onceAllowed := map[protoreflect.Name]string{"AddOutpost": api.ReasonMalformed, "MoveOutpost": api.ReasonMalformed, "RetireOutpost": api.ReasonMalformed, "ExcuseOutpost": api.ReasonMalformed}
	// This outpost has no vault and hears no other. TestWhoGetsAReceipt has the rest.
	onceAllowed["GetReceipt"], onceAllowed["GetCheckpoint"] = api.ReasonOneCopy, api.ReasonOneCopy
	onceAllowed["Approve"], onceAllowed["Decline"], onceAllowed["SetFourEyes"] = api.ReasonRejected, api.ReasonRejected, api.ReasonForbidden // the token names no person
	// A read makes sure that the replica has applied the revocation.
	rig.Must(n.Client(0, 1, client.Config{Pinned: true}).GetHash(rig.Context(t), &api.GetHashRequest{}))(t)
	c := grpcClient(t, n.Address(0, 1))
	methods := api.File_meridian_v1_ledger_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		call, listed := calls[method.Name()]
		if !listed {
			t.Fatalf("say who may call %s", method.Name())
		}
		for _, caller := range callers {
			want := caller.denial
			if slices.Contains(strings.Fields(call.allowed), caller.name) || caller.name == "upkeep" && slices.Contains(strings.Fields(upkeepCalls), string(method.Name())) {
				want = onceAllowed[method.Name()]
			}
			body := strings.ReplaceAll(call.body, "KEY", fmt.Sprint(method.Name(), caller.name))
			if got := try(t, c, method, caller.secret, body); got != want {
				t.Errorf("%s with the token %q: got %q, want %q", method.Name(), caller.name, got, want)
			}
		}
	}
	// Only the calls that were allowed moved money.
	if got, want := available(t, operator, "earth-1:1"), int64(rig.Balance-5-12-4+100-10); got != want {
		t.Errorf("the balance is %d, want %d", got, want)
	}

	for number, want := range map[uint32]string{1: "", 2: "", 3: api.ReasonNotFound} {
		secret := n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, number)})
		if got := try(t, c, methods.ByName("GetPayment"), secret, `{"id":"`+paid.Id+`"}`); got != want {
			t.Errorf("holder %d looking up a payment from 1 to 2: got %q, want %q", number, got, want)
		}
	}
}

func TestReflectionNeedsAToken(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	list := func(secret string) ([]protoreflect.FullName, error) {
		stream := grpcreflect.NewClient(grpcClient(t, n.Address(0, 0))).NewStream(bearing(rig.Context(t), secret))
		defer stream.Close()
		return stream.ListServices()
	}
	if services := rig.Must(list(n.Mint(token.Claims{Role: token.Gateway})))(t); !slices.Contains(services, apiconnect.LedgerName) {
		t.Errorf("reflection lists %v", services)
	}
	if _, err := list(""); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("with no token: %v", err)
	}
}

func TestAHoldersTokenNeedsAnOpenAccount(t *testing.T) {
	t.Parallel()
	operator := rig.Start(t, rig.Options{Node: rig.Real}).Client(0, 0, client.Config{})
	ctx, in := rig.Context(t), &api.IssueTokenRequest{Key: "k", Role: api.RoleHolder, Account: "earth-1:999"}
	_, err := operator.IssueToken(ctx, in)
	equal(t, "the reason", client.Reason(err), api.ReasonNotFound)
	equal(t, "tokens", len(rig.Must(operator.ListTokens(ctx, &api.ListTokensRequest{}))(t).Tokens), 0)
	rig.Must(operator.OpenAccount(ctx, &api.OpenAccountRequest{Key: "open", Account: in.Account}))(t)
	equal(t, "the account", rig.Must(operator.IssueToken(ctx, in))(t).Token.Account, in.Account)
}

func TestRevocationEndsAFeed(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: rig.Real})
	operator := n.Client(0, 0, client.Config{})
	issued := rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:2", Label: "shop"}))(t)
	rig.Must(operator.GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t) // the openings are no longer pending
	stream := rig.Must(apiconnect.NewLedgerClient(grpcClient(t, n.Address(0, 2))).
		FollowAccount(bearing(rig.Context(t), issued.Secret), &api.AccountFeedRequest{Account: "earth-1:2"}))(t)
	defer stream.Close()
	rig.Must(stream.Receive())(t)

	rig.Must(operator.RevokeToken(rig.Context(t), &api.RevokeTokenRequest{Id: issued.Token.Id}))(t)
	rig.Must(operator.Pay(rig.Context(t), payment("unseen")))(t)
	if page, err := stream.Receive(); reasonOf(err) != api.ReasonTokenRevoked {
		t.Errorf("the feed went on with %v, %v", page, err)
	}
	tokens := rig.Must(operator.ListTokens(rig.Context(t), &api.ListTokensRequest{}))(t).Tokens
	equal(t, "the list", describeTokens(tokens), `holder "earth-1:2" "shop" revoked=true; operator "" "`+token.AdminLabel+`" revoked=false`)
}

func describeTokens(tokens []*api.Token) string {
	var lines []string
	for _, t := range tokens {
		lines = append(lines, fmt.Sprintf("%s %q %q revoked=%t", t.Role, t.Account, t.Label, t.Revoked))
	}
	slices.Sort(lines)
	return strings.Join(lines, "; ")
}

func TestTokensExpireByTheNodesTime(t *testing.T) {
	t.Parallel()
	script := &rig.Script{Ahead: -2 * time.Hour}
	n := rig.Start(t, rig.Options{Node: script.Node})
	for expires, want := range map[time.Duration]string{-time.Hour: "", -3 * time.Hour: api.ReasonTokenExpired} {
		secret := n.Mint(token.Claims{Role: token.Gateway, Expires: time.Now().Add(expires)})
		if _, err := n.Client(0, 0, client.Config{Token: secret}).Pay(rig.Context(t), payment("k")); client.Reason(err) != want {
			t.Errorf("a token that expires in %v by the machine's clock got %v", expires, err)
		}
	}
}

// betweenLedgers knows of no revocation, like a replica that is replacing its ledger.
type betweenLedgers struct{ service.Node }

func (betweenLedgers) Revoked(ledger.TokenID) bool { return false }

func TestReadGoesByTheRevocationsOfTheLedgerThatItReads(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node { return betweenLedgers{rig.Real(t, r)} }})
	operator := n.Client(0, 0, client.Config{})
	issued := rig.Must(operator.IssueToken(rig.Context(t), &api.IssueTokenRequest{Role: api.RoleAuditor}))(t)
	rig.Must(operator.RevokeToken(rig.Context(t), &api.RevokeTokenRequest{Id: issued.Token.Id}))(t)
	_, err := n.Client(0, 0, client.Config{Token: issued.Secret}).GetBalance(rig.Context(t), &api.GetBalanceRequest{Account: "earth-1:2"})
	wantReason(t, err, api.ReasonTokenRevoked)
}
