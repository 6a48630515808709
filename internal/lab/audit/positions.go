package audit

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
)

// comparePositions holds the banks' figures that an outpost gives against those of the part of its history that was replayed.
func comparePositions(ctx context.Context, checker *check.Checker, c *client.Client, at entry.Outpost, history *check.Summary) error {
	if history.Positions == nil || history.ResumedAt == history.Length {
		return nil
	}
	s, err := c.GetBankSettlement(ctx, &api.GetSettlementRequest{Since: api.AtPosition(uint64(history.ResumedAt) + 1), Until: api.AtPosition(uint64(history.Length))})
	if err != nil {
		return err
	}
	shown := check.Positions{}
	var nets []string
	for _, b := range s.Banks {
		shown[b.Bank] = check.BankFigures{
			Opening: entry.Amount(b.OpeningMinor), Funding: entry.Amount(b.FundingMinor), Covered: entry.Amount(b.CoveredMinor),
			Moved: entry.Amount(b.MovedMinor), Closing: entry.Amount(b.ClosingMinor), Paid: map[string]string{},
		}
		nets = append(nets, b.NetMinor)
	}
	for _, f := range s.Flows {
		if payer, listed := shown[f.From]; !listed {
			checker.Fail(check.RulePosition, "%s pays %s, and has no position", f.From, f.To)
		} else if f.GrossMinor != "0" {
			payer.Paid[f.To] = f.GrossMinor
		}
	}
	checker.SawPositions(at, history, shown, nets)
	return nil
}
