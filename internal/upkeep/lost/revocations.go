package lost

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
)

// Revocation is a token that an old copy has as revoked, and the running outpost doesn't.
type Revocation struct {
	ID      string `json:"id"`
	Role    string `json:"role,omitempty"`
	Account string `json:"account,omitempty"`
	Label   string `json:"label,omitempty"`
	// MayWork is false if a restore has ended the token anyway.
	MayWork bool `json:"may_work"`
}

// findLostRevocations leaves out the tokens that have expired, and used sign-in links, since a restore ends every link.
func findLostRevocations(ctx context.Context, n *network.Network, old *ledger.Ledger, outpost *client.Client) ([]*Revocation, error) {
	lost := map[string]*Revocation{}
	for t := range old.Tokens(0) {
		if id := token.ID(t.ID); (t.Revoked || t.Issuer != 0 && old.Revoked(t.ID)) && id != id.OfLink() && (t.Expires.IsZero() || t.Expires.After(time.Now())) {
			lost[id.String()] = &Revocation{ID: id.String(), Role: t.Role, Account: n.FormatAccount(t.Account), Label: t.Label}
		}
	}
	restoredSince := false
	for request, more := (&api.ListTokensRequest{}), true; more && len(lost) > 0; more = request.Page != "" {
		page, err := outpost.ListTokens(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("list the tokens, to compare revocations: %w", err)
		}
		for _, t := range page.Tokens {
			if t.Revoked {
				delete(lost, t.Id)
			} else if lost[t.Id] != nil {
				lost[t.Id].MayWork = true
			}
		}
		request.Page, restoredSince = page.NextPage, page.AdminLife != 0 && page.AdminLife != uint64(old.AdminLife())
	}
	for _, t := range lost { // only a restore ends a token for having no record
		t.MayWork = t.MayWork || !restoredSince
	}
	return slices.SortedFunc(maps.Values(lost), func(a, b *Revocation) int { return cmp.Compare(a.ID, b.ID) }), nil
}
