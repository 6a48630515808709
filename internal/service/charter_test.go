package service_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
)

// registry is an outpost whose admin folder names banks.
type registry struct {
	*rig.Network
	t *testing.T
}

func newRegistry(t *testing.T) registry {
	t.Parallel()
	r := registry{rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), t}
	eventually(t, "banks to have names", func() bool { _, err := r.issue("", "first", "9000"); return err == nil })
	return r
}

func (r registry) admin() *client.Client {
	return r.Client(0, 0, client.Config{Token: rig.Must(r.DirectToken(0))(r.t)})
}

func (r registry) issue(key, name, accounts string) (*api.IssueTokenResponse, error) {
	return r.admin().IssueToken(rig.Context(r.t), &api.IssueTokenRequest{Key: key, Role: api.RoleBank, Bank: name, Accounts: accounts, DepositLimitMinor: ample})
}

func (r registry) bank(name, accounts string) bank {
	r.t.Helper()
	issued := rig.Must(r.issue("", name, accounts))(r.t)
	equal(r.t, "the token's bank", issued.Token.Bank, name)
	return bank{r.Client(0, 0, client.Config{Token: issued.Secret}), issued}
}

func (r registry) revoke(b bank) {
	r.t.Helper()
	rig.Must(r.admin().RevokeToken(rig.Context(r.t), &api.RevokeTokenRequest{Id: b.Token.Id}))(r.t)
}

func (r registry) refuses(name, accounts, hint string) {
	r.t.Helper()
	if _, err := r.issue("", name, accounts); client.Reason(err) != api.ReasonRejected || !strings.Contains(err.Error(), hint) {
		r.t.Errorf("%q for %s got %v, and no refusal with %q", name, accounts, err, hint)
	}
}

func TestABankKeepsItsNameAndItsKeysAsItLosesAccounts(t *testing.T) {
	r, ctx := newRegistry(t), rig.Context(t)
	opening := &api.OpenAccountRequest{Key: "customer", BalanceMinor: 7}
	ares := r.bank("ares", "100-199")
	first := rig.Must(ares.OpenAccount(ctx, opening))(t)
	r.refuses("ares", "100-149", ares.Token.Id)
	r.revoke(ares)
	r.refuses("", "100-149", "--bank")
	r.revoke(r.bank("ares", "100-149"))
	r.bank("north", "120-149")
	r.refuses("ares", "700-799", "100-119,700-799")

	ares = r.bank("ares", "100-119")
	equal(t, "its net deposits", ares.Token.GetNetDepositsMinor(), 7)
	equal(t, "the opening's retry", rig.Must(ares.OpenAccount(ctx, opening))(t).Id, first.Id)
	r.revoke(ares)
	other := rig.Must(r.bank("south", "100-119").OpenAccount(ctx, opening))(t)
	equal(t, "whether the next bank's opening is the first's", other.Replayed, false)
}

func TestABankHasOneLimit(t *testing.T) {
	r := newRegistry(t)
	r.bank("ares", "100-199")
	r.refuses("ares", "500-599", "100-199,500-599")
	r.bank("ares", "100-199,500-599")
}

func TestAFormerBanksHoldersTokensStopAHandover(t *testing.T) {
	r, ctx := newRegistry(t), rig.Context(t)
	var issuer *api.IssueTokenResponse
	var holder string
	for life := 1; holder == ""; life *= 2 { // on a starved machine a short token may expire before it is used
		in := &api.IssueTokenRequest{Role: api.RoleBank, Bank: "old", Accounts: "1-5", DepositLimitMinor: ample, Lifetime: seconds(life)}
		issuer = rig.Must(r.admin().IssueToken(ctx, in))(t)
		issued, _ := r.Client(0, 0, client.Config{Token: issuer.Secret}).IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1"})
		holder = issued.GetSecret()
	}
	awaitExpiry(t, r.Network, issuer.Secret)
	r.refuses("new", "1-3", issuer.Token.Id)
	r.bank("new", "2-3") // the old bank keeps that account
	r.refuses("new", "1-3", issuer.Token.Id)
	r.revoke(bank{IssueTokenResponse: issuer})
	r.bank("new", "1-3")
	_, err := r.Client(0, 0, client.Config{Token: holder}).Pay(ctx, payment("take"))
	wantReason(t, err, api.ReasonTokenRevoked)
}

func TestAnOldKeyGivesNoTokenOfTheNextBank(t *testing.T) {
	r := newRegistry(t)
	for _, names := range [][3]string{{"old", "second", "400-499"}, {"", "third", "500-549"}} {
		r.revoke(bank{IssueTokenResponse: rig.Must(r.issue("setup", names[0], names[2]))(t)})
	}
	r.bank("second", "400-499")
	r.revoke(r.bank("between", "500-509"))
	r.bank("third", "500-549")
	rotate(t, r.Network, folder.Rotated{Generation: 1, Oldest: 1})
	_, err := r.issue("setup", "old", "400-499")
	wantReason(t, err, api.ReasonRejected)
	_, err = r.issue("setup", "", "500-549")
	wantReason(t, err, api.ReasonRejected)
}

func TestANewBankIsNotToldThatTheOldOnesRequestsAreItsOwn(t *testing.T) {
	r, ctx := newRegistry(t), rig.Context(t)
	send := func(b bank, key string) string {
		whole, rows := batchFrom("earth-1:1", "", 2, 1), batchFrom("earth-1:1", key+"-row", 2, 1)
		whole.Atomic, whole.Key, whole.Payments[0].Key, whole.Payments[1].Key = true, key+"-batch", "", ""
		rows.Atomic, rows.Key = true, client.NewKey()
		_, paid := b.Pay(ctx, payment(key))
		_, frozen := b.Freeze(ctx, &api.FreezeRequest{Key: key, Account: "earth-1:4"})
		return fmt.Sprintf("%q %q %q %q", client.Reason(paid), client.Reason(frozen),
			rig.Must(b.PayBatch(ctx, whole))(t).Answers[0].Reason, rig.Must(b.PayBatch(ctx, rows))(t).Answers[0].Reason)
	}
	const done = `"" "" "" ""`
	unnamed := newBank(t, r.Network, "1-5", ample)
	equal(t, "the first requests", send(unnamed, "k"), done)
	old := r.bank("old", "1-5")
	equal(t, "their retries, once the bank has a name", send(old, "k"), done)
	r.revoke(unnamed)
	r.revoke(old)

	next, before := r.bank("new", "1-5"), available(t, r.admin(), "earth-1:1")
	equal(t, "the next bank's", send(next, "k"), `"key_reused" "key_reused" "key_reused" "key_reused"`)
	equal(t, "the balance", available(t, r.admin(), "earth-1:1"), before)
	rig.Must(r.admin().Unfreeze(ctx, &api.FreezeRequest{Key: "thaw", Account: "earth-1:4"}))(t)
	for range 2 {
		equal(t, "those under its own keys", send(next, "own"), done)
	}

	keys := func(c *client.Client) (seen string) {
		for _, e := range rig.Must(c.GetAccountFeed(ctx, &api.AccountFeedRequest{AllAccounts: true, Since: &api.Bound{At: &api.Bound_Position{Position: 1}}}))(t).Entries {
			seen += " " + e.Key + " "
		}
		return fmt.Sprint(strings.Contains(seen, " k "), strings.Contains(seen, " own "))
	}
	equal(t, "whether the bank's feed has the old keys, and its own", keys(next.Client), "false true")
	equal(t, "whether an operator's has", keys(r.admin()), "true true")
}

func TestAHolderCannotCancelItsOwnFreeze(t *testing.T) {
	r, ctx := newRegistry(t), rig.Context(t)
	b := r.bank("ares", "1-5")
	holder := r.Client(0, 0, client.Config{Token: rig.Must(b.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1"}))(t).Secret})
	rig.Must(holder.CancelPayment(ctx, &api.CancelPaymentRequest{Payer: "earth-1:1", Key: "review-1"}))(t)
	for _, replayed := range []bool{false, true} {
		frozen := rig.Must(b.Freeze(ctx, &api.FreezeRequest{Key: "review-1", Account: "earth-1:1"}))(t)
		equal(t, "the freeze", fmt.Sprint(frozen.Outcome, frozen.Replayed), fmt.Sprint(api.OutcomeAccepted, replayed))
	}
	equal(t, "a payment under the key", rig.Must(holder.Pay(ctx, payment("review-1")))(t).Reason, "cancelled")
}

func TestTakingAccountsFromAnUnnamedBankIsAHandover(t *testing.T) {
	for what, given := range map[string]struct{ had, name, gets string }{
		"a merger":          {"1-5", "first", "1-5,9000"},
		"one of its ranges": {"1-5,300-399", "north", "1-5"},
	} {
		t.Run(what, func(t *testing.T) {
			r, ctx := newRegistry(t), rig.Context(t)
			unnamed := newBank(t, r.Network, given.had, ample)
			rig.Must(unnamed.Pay(ctx, payment("k")))(t)
			r.revoke(unnamed)
			_, err := r.bank(given.name, given.gets).Pay(ctx, payment("k"))
			equal(t, "the next bank's payment", client.Reason(err), "key_reused")
		})
	}
}
