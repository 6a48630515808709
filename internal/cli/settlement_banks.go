package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
)

// bankReport is an api.BankSettlement_Position.
type bankReport struct {
	Bank     string   `json:"bank"`
	Opening  int64    `json:"opening_minor,string"`
	Funding  int64    `json:"funding_minor,string"`
	Covered  int64    `json:"covered_minor,string"`
	Moved    int64    `json:"moved_minor,string"`
	Paid     string   `json:"paid_minor"`
	Received string   `json:"received_minor"`
	Net      string   `json:"net_minor"`
	Closing  int64    `json:"closing_minor,string"`
	Accounts []string `json:"accounts,omitempty"`
}

// settleBanks gives the flows between banks as if they were outposts, and the banks' positions.
func settleBanks(ctx context.Context, outpost *client.Client, request *api.GetSettlementRequest) (*api.Settlement, []bankReport, error) {
	s, err := outpost.GetBankSettlement(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	banks := []bankReport{}
	for _, b := range s.Banks {
		banks = append(banks, bankReport{b.Bank, b.OpeningMinor, b.FundingMinor, b.CoveredMinor, b.MovedMinor, b.PaidMinor, b.ReceivedMinor, b.NetMinor, b.ClosingMinor, b.Accounts})
	}
	return &api.Settlement{Flows: s.Flows, FirstPosition: s.FirstPosition, LastPosition: s.LastPosition, Final: s.Final, FinalPosition: s.FinalPosition, Coverage: s.Coverage}, banks, nil
}

var bankColumns = []string{"bank", "opening", "funding", "covered", "moved", "paid", "received", "net", "position"}

func (b *bankReport) cells() []string {
	return []string{
		b.Bank, words.Amount(b.Opening), words.Amount(b.Funding), words.Amount(b.Covered), words.Amount(b.Moved),
		words.Sum(b.Paid), words.Sum(b.Received), words.Sum(b.Net), words.Amount(b.Closing),
	}
}

func (r *settlementReport) writePositions(w io.Writer) {
	rows := newTable(w)
	fmt.Fprintln(rows, strings.ToUpper(strings.Join(bankColumns, "\t")))
	for i := range r.Banks {
		fmt.Fprintln(rows, strings.Join(r.Banks[i].cells(), "\t"))
	}
	rows.Flush()
	fmt.Fprintln(w)
}

func (r *settlementReport) writePositionsCSV(w io.Writer) {
	fmt.Fprintln(w, strings.Join(bankColumns, ",")+",first_position,last_position,final")
	for i := range r.Banks {
		fmt.Fprintf(w, "%s,%d,%d,%t\n", strings.Join(r.Banks[i].cells(), ","), r.FirstPosition, r.LastPosition, r.Final)
	}
}
