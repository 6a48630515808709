package service_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
)

func TestARepeatedBankTokenRedrawsNothing(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	operator := n.Client(0, 0, client.Config{})
	issue := func(accounts string) *api.IssueTokenResponse {
		return rig.Must(operator.IssueToken(ctx, &api.IssueTokenRequest{Key: "k", Role: api.RoleBank, Accounts: accounts, DepositLimitMinor: ample}))(t)
	}
	rig.Must(operator.RevokeToken(ctx, &api.RevokeTokenRequest{Id: issue("100-199").Token.Id}))(t)
	issue("100-149")
	equal(t, "whether the repeat's token is revoked", issue("100-199").Token.Revoked, true)
	issue("150-199")

	small := issue("500-599")
	issue("500-699")
	equal(t, "the token of a bank that has grown since", issue("500-599").Secret, small.Secret)
}

func TestARepeatGivesTheSameTokensUntilAllHaveEnded(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	// A rotation renews the admin folder's token, and not that of a copy of the folder.
	asAdmin := func() *client.Client { return n.Client(0, 0, client.Config{Token: rig.Must(n.DirectToken(0))(t)}) }
	issue := func(by *client.Client) (ids [2]string) {
		one := rig.Must(by.IssueToken(ctx, &api.IssueTokenRequest{Key: "k", Role: api.RoleGateway}))(t)
		many := rig.Must(by.IssueTokens(ctx, &api.IssueTokensRequest{Key: "k", Accounts: []string{"earth-1:1"}}))(t)
		for i, issued := range append(many.Tokens, one) {
			ids[i] = issued.Token.Id
			equal(t, "whether it is listed as revoked", issued.Token.Revoked, false)
			rig.Must(n.Client(0, 0, client.Config{Token: issued.Secret}).Pay(ctx, payment(client.NewKey())))(t)
		}
		return ids
	}
	copied := asAdmin()
	first := issue(copied)
	rotate(t, n, folder.Rotated{Generation: 1})
	equal(t, "the tokens after a plain rotation", issue(asAdmin()), first)
	rotate(t, n, folder.Rotated{Generation: 2, Oldest: 2})
	second := issue(copied)
	equal(t, "whether an ended token is signed again", second[0] == first[0] || second[1] == first[1], false)
	equal(t, "the tokens of another repeat", issue(asAdmin()), second)
}

func TestABanksNextTokenGetsNeitherASecondSetNorTheFirst(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	request := &api.IssueTokensRequest{Key: "k", Accounts: []string{"earth-1:1"}}
	first := newBank(t, n, "1-5", ample)
	secret := rig.Must(first.IssueTokens(ctx, request))(t).Tokens[0].Secret
	_, err := newBank(t, n, "1-5", nil).IssueTokens(ctx, request)
	wantReason(t, err, api.ReasonRejected)
	equal(t, "the first token's repeat", rig.Must(first.IssueTokens(ctx, request))(t).Tokens[0].Secret, secret)
}

func TestARepeatForAnEndedBankTokenSetsNothingAgain(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}), rig.Context(t)
	issue := func(key, accounts string, limit int64) (*api.IssueTokenResponse, error) {
		admin := n.Client(0, 0, client.Config{Token: rig.Must(n.DirectToken(0))(t)})
		return admin.IssueToken(ctx, &api.IssueTokenRequest{Key: key, Role: api.RoleBank, Accounts: accounts, DepositLimitMinor: &limit})
	}
	rig.Must(issue("found", "100-199", 1000))(t)
	rig.Must(issue("cut", "100-199", 5))(t)
	rig.Must(issue("found", "500-599", 1000))(t)
	rig.Must(issue("grow", "500-699", 1000))(t)
	rotate(t, n, folder.Rotated{Generation: 1, Oldest: 1})

	again := rig.Must(issue("found", "100-199", 1000))(t).Token
	equal(t, "whether the new token is revoked", again.Revoked, false)
	equal(t, "the limit after the repeat", again.GetDepositLimitMinor(), 5)
	_, err := issue("found", "500-599", 1000)
	wantReason(t, err, api.ReasonRejected)
	equal(t, "the limit under a new key", rig.Must(issue("raise", "100-199", 1000))(t).Token.GetDepositLimitMinor(), 1000)
}
