package payrun

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

const (
	// A forecast reads up to maxForecastReads accounts, forecastReaders at a time.
	maxForecastReads = 10_000
	forecastReaders  = 16
	// Warnings beyond maxWarnings are only counted.
	maxWarnings = 100
)

// sighting is an account as one outpost sees it. A payee is looked up at the
// payer's home, since that is where its row is judged.
type sighting struct {
	at      entry.Outpost
	account entry.Account
}

// Forecast warns of what would be refused, as things stand, among the rows that
// Preview marked as New. It says how many rows it could not check.
func (r *Run) Forecast(ctx context.Context, rows []*Row) (warnings []string) {
	rows = having(New, rows)
	seen, err := r.readAccounts(ctx, rows)
	statuses := map[entry.Outpost]*api.Status{}
	for _, row := range rows {
		if home := row.From.Home(); err == nil && statuses[home] == nil {
			statuses[home], err = RetryRateLimited(ctx, r.Outposts[home].GetStatus, &api.GetStatusRequest{})
		}
	}
	if err != nil {
		return []string{fmt.Sprintf("funds, payees and release times were not checked: %v", err)}
	}
	owed, unchecked := map[entry.Account]entry.Total{}, 0
	for _, row := range rows {
		if _, read := seen[sighting{row.From.Home(), row.From}]; read {
			total := owed[row.From]
			total.Add(row.Amount)
			owed[row.From] = total
		}
		switch payee, read := seen[sighting{row.From.Home(), row.To}]; {
		case membership(statuses[row.From.Home()], row.From.Home()) == api.MemberRetired:
			warnings = append(warnings, fmt.Sprintf("row %d: %s has retired, and pays no more", row.Row, r.Network.Name(row.From.Home())))
		case row.To.Home() != row.From.Home() && slices.Contains([]string{api.MemberLeaving, api.MemberRetired}, membership(statuses[row.From.Home()], row.To.Home())):
			warnings = append(warnings, fmt.Sprintf("row %d: %s takes no more payments, since it is leaving the network or has left", row.Row, r.Network.Name(row.To.Home())))
		case !read:
			unchecked++
		case payee == nil:
			warnings = append(warnings, fmt.Sprintf("row %d: %s knows of no payee %s", row.Row, r.Network.Name(row.From.Home()), r.Network.FormatAccount(row.To)))
		case payee.ForwardLost:
			warnings = append(warnings, fmt.Sprintf("row %d: %s is closed", row.Row, payee.Account))
		case payee.ForwardTo != "":
			warnings = append(warnings, fmt.Sprintf("row %d: %s is closed, and its money went to %s", row.Row, payee.Account, payee.ForwardTo))
		case row.PayeeName != "" && !words.SameName(row.PayeeName, payee.Name):
			warnings = append(warnings, fmt.Sprintf("row %d: the name of %s is %q, not %q", row.Row, payee.Account, payee.Name, row.PayeeName))
		}
	}
	warnings = slices.Concat(r.payerWarnings(seen, owed), warnings, r.releaseWarnings(statuses, rows))
	if more := len(warnings) - maxWarnings; more > 0 {
		warnings = append(warnings[:maxWarnings], fmt.Sprintf("there are %d more like these", more))
	}
	switch {
	case unchecked == 0:
	case len(seen) >= maxForecastReads:
		warnings = append(warnings, fmt.Sprintf("a dry run reads %d accounts, so %d rows were not checked in full", maxForecastReads, unchecked))
	default:
		warnings = append(warnings, fmt.Sprintf("this token may not read the payees of %d rows, so they are checked only when you pay", unchecked))
	}
	return warnings
}

// membership gives the state that a status shows for an outpost, or "" if it knows of no such outpost.
func membership(status *api.Status, of entry.Outpost) string {
	if int(of) >= len(status.Outposts) {
		return ""
	}
	return status.Outposts[of].Membership.GetState()
}

func (r *Run) payerWarnings(seen map[sighting]*api.Balance, owed map[entry.Account]entry.Total) (warnings []string) {
	for _, payer := range slices.Sorted(maps.Keys(owed)) {
		switch b := seen[sighting{payer.Home(), payer}]; {
		case b == nil:
			warnings = append(warnings, "there is no payer "+r.Network.FormatAccount(payer))
		case b.ForwardTo != "" || b.ForwardLost:
			warnings = append(warnings, b.Account+" is closed")
		case b.Frozen:
			warnings = append(warnings, b.Account+" is frozen")
		case owed[payer].Big().Cmp(big.NewInt(b.GetAvailableMinor())) > 0:
			warnings = append(warnings, fmt.Sprintf("%s has %s available, and its rows need %s", b.Account, words.Amount(b.GetAvailableMinor()), words.Sum(owed[payer].String())))
		case b.PerDayMinor != nil && owed[payer].Big().Cmp(big.NewInt(*b.PerDayMinor-b.PaidTodayMinor)) > 0:
			warnings = append(warnings, fmt.Sprintf("%s has %s of its daily limit left, and its rows need %s", b.Account, words.Amount(max(*b.PerDayMinor-b.PaidTodayMinor, 0)), words.Sum(owed[payer].String())))
		}
	}
	return warnings
}

// readAccounts gives the accounts of the first rows, with nil for one that its outpost doesn't know.
func (r *Run) readAccounts(ctx context.Context, rows []*Row) (map[sighting]*api.Balance, error) {
	seen := map[sighting]*api.Balance{}
	for _, row := range rows {
		for _, account := range []entry.Account{row.From, row.To} {
			if len(seen) < maxForecastReads && r.MayRead(account) {
				seen[sighting{row.From.Home(), account}] = nil
			}
		}
	}
	wanted := slices.Collect(maps.Keys(seen))
	balances := make([]*api.Balance, len(wanted))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(forecastReaders)
	for i, s := range wanted {
		group.Go(func() (err error) {
			balances[i], err = RetryRateLimited(ctx, r.Outposts[s.at].GetBalance, &api.GetBalanceRequest{Account: r.Network.FormatAccount(s.account)})
			if client.Reason(err) == api.ReasonNotFound {
				balances[i], err = nil, nil
			}
			return err
		})
	}
	err := group.Wait()
	for i, s := range wanted {
		seen[s] = balances[i]
	}
	return seen, err
}
