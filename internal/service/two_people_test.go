package service_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// startAlone starts one replica of the first of two outposts. It gives the replica too, so that a test can commit what no call can.
func startAlone(t *testing.T) (*office, service.Node) {
	var node service.Node
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		made := onlyFirst(1)(t, r)
		if made != nil {
			node = made
		}
		return made
	}})
	return newOffice(t, n), node
}

// changes classes every call that the schema doesn't mark as a read, by what it needs from an operator under the rule.
var changes = map[string]string{
	"a second person": `Pay PayBatch PayDated PayDatedBatch PlaceHold CaptureHold ReleaseHold Refund ReturnPayment SubmitMessage RequestPayment PayRequest DeclineRequest
		Deposit Withdraw CloseAccount RenameAccount LimitAccount Unfreeze IssueToken IssueTokens SetFourEyes SetCredit RetireOutpost ExcuseOutpost`,
	"nobody": `Freeze RevokeToken CancelPayment OpenAccount OpenAccounts CloseDay PlanConjunction CancelConjunction LoadContacts PreviewContacts ClearContacts SetLead AcceptClock
		Vouch TakeOver RotateKeys SetReplicas SignIn Approve Decline`,
	// These need keys that no token has, and are sent empty here.
	"a folder": `AddOutpost MoveOutpost RecordUpkeep`,
}

var shownPosition = regexp.MustCompile(`"(finalPosition|netDepositsMinor)"`)

// The calls come from the schema, so a new one fails here until it is classed. TestEveryChangeIsGuardedAndRecorded follows each through its approval and its record.
func TestNoRoleGetsPastTheRuleAtRestOrDuringARestore(t *testing.T) {
	for _, restoring := range []bool{false, true} {
		t.Run(fmt.Sprint("restoring=", restoring), func(t *testing.T) {
			t.Parallel()
			o, node := startAlone(t)
			ctx := rig.Context(t)
			calls := everyCall(
				rig.Must(o.admin.PlaceHold(ctx, &api.PlaceHoldRequest{Payment: &api.Payment{Key: "held", From: "earth-1:1", To: "earth-1:3", AmountMinor: 1}}))(t),
				rig.Must(o.admin.Pay(ctx, &api.Payment{Key: "sale", From: "earth-1:3", To: "earth-1:1", AmountMinor: 1}))(t),
				rig.Must(o.admin.RequestPayment(ctx, &api.PaymentRequest{Key: "ask", Payee: "earth-1:3", Payer: "earth-1:1", AmountMinor: 1}))(t))
			bank := rig.Must(token.Peek(o.Admin.Network, newBank(t, o.Network, "1-5", ample).Secret))(t)
			if restoring { // from a copy that lacks the rule. The other outpost never answers, so there is no closing
				rig.Must(0, node.Control(ctx, ledger.Control{Restore: &ledger.Restore{Life: 7, Rank: 1}}))(t)
				o.hire("alice")
				rig.Must(0, node.Control(ctx, ledger.Control{IssueToken: &ledger.Token{ID: 9, Role: api.RoleBank, Accounts: bank.Bank.Accounts}}))(t)
			} else {
				in := &api.SetFourEyesRequest{Required: true, Key: "on", KeepTokens: []string{bank.ID.String()}}
				together(o, func() (*api.FourEyes, error) { return o.alice.SetFourEyes(ctx, in) })
			}
			secrets := map[string]string{"operator": o.secrets["alice"]}
			for role, claims := range map[string]token.Claims{
				"holder": {Role: token.Holder, Account: entry.NewAccount(0, 1)}, "read-only": {Role: token.Holder, Account: entry.NewAccount(0, 1), ReadOnly: true},
				"gateway": {Role: token.Gateway}, "bank": {Role: token.Bank, Bank: bank.Bank}, "auditor": {Role: token.Auditor}, "upkeep": {Role: token.Upkeep},
			} {
				claims.Direct = true // no restore ends such a token
				secrets[role] = o.Mint(claims)
			}
			bodies := map[string]string{"RetireOutpost": `{"forward_to":"earth-2:1"}`, "ExcuseOutpost": `{"outpost":"earth-2"}`, "IssueToken": `{"role":"gateway"}`}
			c, methods := grpcClient(t, o.Address(0, 0)), api.File_meridian_v1_ledger_proto.Services().Get(0).Methods()
			for i := range methods.Len() {
				method := methods.Get(i)
				name, needs := string(method.Name()), ""
				for class, names := range changes {
					if slices.Contains(strings.Fields(names), name) {
						needs = class
					}
				}
				if reads := method.IsStreamingServer() || method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() != 0; needs == "" && !reads {
					t.Errorf("say what %s needs under the rule", name)
				}
				// The operator is first, since a message that another has paid would be replayed to it.
				for _, role := range strings.Fields("operator holder read-only gateway bank auditor upkeep") {
					body := strings.ReplaceAll(calls[method.Name()].body, "KEY", name+role)
					if bodies[name] != "" {
						body = bodies[name]
					}
					answer, reason := answerTo(t, c, method, secrets[role], body)
					var right bool
					switch pays := role == "holder" || role == "gateway" || role == "bank"; {
					case needs == "a folder":
						right = reason == api.ReasonForbidden || reason == api.ReasonMalformed
					case needs != "a second person":
						right = reason != api.ReasonApprovalNeeded
					case role != "operator" && !pays:
						right = reason == api.ReasonForbidden
					case !restoring:
						right = (reason == api.ReasonApprovalNeeded) == (role == "operator")
					case name == "ExcuseOutpost" && role == "operator": // the closing may wait for it
						right = reason != api.ReasonHalted
					default:
						right = reason == api.ReasonHalted || pays && reason == api.ReasonForbidden
					}
					if restoring && (name == "RevokeToken" || name == "GetStatus") && role == "operator" {
						right = reason == ""
					} else if restoring && name != "GetStatus" && shownPosition.MatchString(answer) || role == "upkeep" && strings.Contains(answer, "Minor") {
						right = false
					}
					if !right {
						t.Errorf("%s by the %s got %q, %s", name, role, reason, answer)
					}
				}
			}
		})
	}
}

func TestHoldersTokensFromBeforeTheRuleMustBeKeptOrRevoked(t *testing.T) {
	t.Parallel()
	o, ctx := newOffice(t, rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})), rig.Context(t)
	holder := func(by *client.Client, readOnly bool) *api.IssueTokenResponse {
		return rig.Must(by.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1", ReadOnly: readOnly}))(t)
	}
	b, puppet := newBank(t, o.Network, "1-5", ample), newBank(t, o.Network, "1-5", ample)
	in := &api.SetFourEyesRequest{Required: true, Key: "on", KeepTokens: []string{b.Token.Id}}
	refused := func(hint string) {
		t.Helper()
		if _, err := o.alice.SetFourEyes(ctx, in); client.Reason(err) != api.ReasonRejected || !strings.Contains(err.Error(), hint) {
			t.Fatalf("got %v, and no refusal with %q", err, hint)
		}
	}
	holder(puppet.Client, false)
	rig.Must(o.alice.RevokeToken(ctx, &api.RevokeTokenRequest{Id: puppet.Token.Id, KeepIssued: true}))(t)
	kept := holder(o.alice, false)
	holder(o.alice, true)
	holder(b.Client, false)
	refused("Holders have 2. Revoke those that you doubt, and keep the rest with --keep-holders-until " + kept.Token.IssuedAt.AsTime().Format(time.RFC3339Nano))
	in.KeepHoldersUntil = timestamppb.New(time.Now().Add(time.Hour))
	_, err := o.alice.SetFourEyes(ctx, in)
	wantReason(t, err, api.ReasonMalformed)

	in.KeepHoldersUntil = kept.Token.IssuedAt
	rig.Must(o.bob.Approve(ctx, o.waiting(o.alice.SetFourEyes(ctx, in))))(t)
	slipped := holder(o.alice, false)
	refused("Holders have 1.")
	rig.Must(o.bob.RevokeToken(ctx, &api.RevokeTokenRequest{Id: slipped.Token.Id}))(t)
	rig.Must(o.alice.SetFourEyes(ctx, in))(t)
	rig.Must(o.as(kept.Secret).Pay(ctx, payment("by a customer")))(t)
}

func TestARepeatGivesNoFreshTokenOnceTheFirstIsForgotten(t *testing.T) {
	if testing.Short() {
		t.Skip("a million tokens take minutes under the race detector")
	}
	longtest.Slow(t)
	t.Parallel()
	o, node := startAlone(t)
	ctx := rig.Context(t)
	o.setRule(true)
	one := func(in *api.IssueTokenRequest) func() (*api.IssueTokenResponse, error) {
		in.Key, in.Lifetime = "once", seconds(1)
		return func() (*api.IssueTokenResponse, error) { return o.alice.IssueToken(ctx, in) }
	}
	requests := []func() (*api.IssueTokenResponse, error){
		one(&api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1"}),
		one(&api.IssueTokenRequest{Role: api.RoleBank, Accounts: "1-5", DepositLimitMinor: ample}),
		func() (*api.IssueTokenResponse, error) {
			many, err := o.alice.IssueTokens(ctx, &api.IssueTokensRequest{Key: "once", Accounts: []string{"earth-1:1"}, Lifetime: seconds(1)})
			return append(many.GetTokens(), nil)[0], err
		},
	}
	var last *api.IssueTokenResponse
	for _, request := range requests {
		last = together(o, request)
	}
	awaitExpiry(t, o.Network, last.Secret)
	l := rig.Must(node.Inspect(ctx))(t)
	eventually(t, "the outpost's own clock to pass the expiry", func() bool { _, _, now := l.Oversight(); return now > entry.TimeOf(last.Token.ExpiresAt.AsTime()) })
	// After a million more, the next command makes the outpost forget expired tokens.
	const each = 10_000
	for first := 0; first < tokens.Max; first += each {
		var batch tokens.Batch
		for i := range each {
			batch = batch.With(&ledger.Token{ID: ledger.TokenID(2*(first+i) + 101)})
		}
		rig.Must(0, node.Control(ctx, ledger.Control{IssueTokens: batch}))(t)
	}
	rig.Must(o.alice.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleAuditor}))(t)
	for i, request := range requests {
		if again, err := request(); client.Reason(err) != api.ReasonRejected {
			t.Errorf("request %d, sent again, got %v, %v", i, again.GetToken(), err)
		}
	}
}

func TestADoneApprovalServesNoRowThatItLeftUndone(t *testing.T) {
	t.Parallel()
	o, ctx := newOffice(t, rig.Start(t, rig.Options{Node: rig.Real})), rig.Context(t)
	o.setRule(true)
	batch := batchFrom("earth-1:1", "row", 2, 1)
	first := together(o, func() (*api.PayBatchResponse, error) { return o.alice.PayBatch(ctx, batch) })
	equal(t, "the retry", rig.Must(o.alice.PayBatch(ctx, batch))(t).Answers[1].Id, first.Answers[1].Id)

	gateway := o.as(together(o, func() (*api.IssueTokenResponse, error) {
		return o.alice.IssueToken(ctx, &api.IssueTokenRequest{Key: "gateway", Role: api.RoleGateway})
	}).Secret)
	credit := func(reference string) {
		rig.Must(gateway.Pay(ctx, &api.Payment{Key: reference, From: "earth-1:1", To: "earth-1:2", AmountMinor: 100, EndToEndId: reference}))(t)
	}
	var document string
	for _, reference := range []string{"one", "two"} {
		document += `<TxInf><RtrId>` + reference + `</RtrId><OrgnlEndToEndId>` + reference + `</OrgnlEndToEndId><RtrdIntrBkSttlmAmt Ccy="XXX">1.00</RtrdIntrBkSttlmAmt>` +
			`<RtrRsnInf><Rsn><Cd>AC06</Cd></Rsn></RtrRsnInf><OrgnlTxRef><DbtrAcct><Id><Othr><Id>earth-1:1</Id></Othr></Id></DbtrAcct>` +
			`<CdtrAcct><Id><Othr><Id>earth-1:2</Id></Othr></Id></CdtrAcct></OrgnlTxRef></TxInf>`
	}
	message := &api.SubmitMessageRequest{Document: []byte(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>` +
		`<GrpHdr><MsgId>m</MsgId><NbOfTxs>2</NbOfTxs></GrpHdr>` + document + `</PmtRtr></Document>`)}
	send := func() (*api.MessageReport, error) { return o.alice.SubmitMessage(ctx, message) }
	credit("one")
	equal(t, "the first return", together(o, send).Transactions[0].Status, "ACSC")
	credit("two")
	equal(t, "the second, once it has been approved again", together(o, send).Transactions[1].Status, "ACSC")
}
