package lost

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// holders tells whether accounts of an old copy are the same ones at the running outpost. The two sides of a
// fork can give one number to two holders, who may even have one name. So an account is known by the entry that opened it.
type holders struct {
	network *network.Network
	old     *ledger.Ledger
	outpost *client.Client
	// vouched are the accounts that the operator has opened again for their old holders.
	vouched map[entry.Account]bool
	changes map[entry.Account]string
	// lostOpenings has, for each home that has been searched, the accounts whose openings only the old copy has.
	lostOpenings map[entry.Outpost]map[entry.Account]bool
}

func newHolders(n *network.Network, old *ledger.Ledger, outpost *client.Client, vouched map[entry.Account]bool) *holders {
	return &holders{n, old, outpost, vouched, map[entry.Account]string{}, map[entry.Outpost]map[entry.Account]bool{}}
}

// change says what has become of the first of the accounts that may not be its old holder's, if there is one.
func (h *holders) change(ctx context.Context, accounts ...entry.Account) (change string, err error) {
	for _, id := range accounts {
		var known bool
		if change, known = h.changes[id]; !known {
			change, err = h.compare(ctx, id)
			h.changes[id] = change
		}
		if change != "" || err != nil {
			break
		}
	}
	return change, err
}

func (h *holders) compare(ctx context.Context, id entry.Account) (string, error) {
	was, err := h.old.Balance(id)
	if err != nil {
		return "", err
	}
	account := h.network.FormatAccount(id)
	now, err := h.outpost.GetBalance(ctx, &api.GetBalanceRequest{Account: account})
	switch {
	case client.Reason(err) == api.ReasonNotFound:
		return account + " is not open", nil
	case err != nil:
		return "", err
	}
	if h.lostOpenings[id.Home()] == nil {
		if h.lostOpenings[id.Home()], err = h.findLostOpenings(ctx, id.Home()); err != nil {
			return "", err
		}
	}
	switch {
	case !h.lostOpenings[id.Home()][id]: // it is the same account, whatever it is called now
	case now.Name != was.Name:
		return fmt.Sprintf("%s was %q, and is now %q", account, was.Name, now.Name), nil
	case !h.vouched[id]:
		return fmt.Sprintf("%s has been opened again; if that is the same %q, add --same-holder %[1]s", account, was.Name), nil
	}
	return "", nil
}

// findLostOpenings reads one stream of the old copy, from where the running outpost has other entries or none.
func (h *holders) findLostOpenings(ctx context.Context, stream entry.Outpost) (map[entry.Account]bool, error) {
	shared, failure := commonStart(ctx, h.network, h.old, h.outpost, stream)
	opened := map[entry.Account]bool{}
	for first := shared + 1; ; {
		rows, err := h.old.Run(stream, first)
		if err = errors.Join(failure, err, ctx.Err()); err != nil || len(rows) == 0 {
			return opened, err
		}
		for _, row := range rows {
			if row.Kind == entry.Open {
				opened[row.To] = true
			}
		}
		first += entry.Number(len(rows))
	}
}
