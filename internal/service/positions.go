package service

import (
	"context"
	"math/big"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/service/rpc"
)

var errBankNotRecorded = rpc.Problemf(api.ReasonRejected, "the history doesn't give this token's accounts to one bank; that needs every outpost to run this release, "+
	"and after a restore an operator may have to issue the bank a token again")

func (s *queries) GetBankSettlement(ctx context.Context, in *api.GetSettlementRequest) (*api.BankSettlement, error) {
	within, err := period(in.Since, in.Until)
	if err != nil {
		return nil, err
	}
	who := callerOf(ctx)
	who.ChargeAsSweep()
	out := new(api.BankSettlement)
	sums, err := scan(ctx, s.reading, func(l *ledger.Queries) (sums ledger.BankSettlement, err error) {
		var own string
		if !who.Audits() {
			if own = l.Holdings().NameOf(who.Bank.Accounts); own == "" || own == entry.NoBank(s.net().Name(s.home)) {
				return sums, errBankNotRecorded
			}
		}
		if out.Coverage, err = s.periodCoverage(l, within); err != nil {
			return sums, err
		}
		if sums, err = l.BankSettlement(within); own != "" {
			sums.Only(own)
		}
		return sums, err
	})
	if err != nil {
		return nil, err
	}
	out.FirstPosition, out.LastPosition, out.FinalPosition = uint64(sums.Period.First), uint64(sums.Period.Last), uint64(sums.Period.FinalPosition)
	out.Final = settled(&sums.Period, out.Coverage)
	out.Flows = each(sums.Flows, func(f *positions.Flow) *api.Settlement_Flow { return flow(f.From, f.To, f.Gross, f.Back) })
	out.Banks = each(sums.Banks, s.position)
	return out, nil
}

func (s *wording) position(p *positions.Position) *api.BankSettlement_Position {
	out := &api.BankSettlement_Position{
		Bank: p.Bank, OpeningMinor: int64(p.Opening), ClosingMinor: int64(p.Closing), FundingMinor: int64(p.Funding), CoveredMinor: int64(p.Covered),
		MovedMinor: int64(p.Moved), PaidMinor: p.Paid.String(), ReceivedMinor: p.Received.String(), NetMinor: difference(p.Received, p.Paid),
	}
	for home, accounts := range p.Accounts {
		if !accounts.Empty() {
			out.Accounts = append(out.Accounts, s.net().Name(entry.Outpost(home))+":"+accounts.String())
		}
	}
	return out
}

// settled reports whether a settlement's sums can no longer change.
func settled(sums *ledger.Settlement, coverage *api.Coverage) bool {
	return sums.Complete && (coverage == nil || coverage.Complete) || coverage.GetFinal()
}

func flow(from, to string, gross, back entry.Total) *api.Settlement_Flow {
	return &api.Settlement_Flow{From: from, To: to, GrossMinor: gross.String(), NetMinor: difference(gross, back)}
}

func difference(a, b entry.Total) string { return new(big.Int).Sub(a.Big(), b.Big()).String() }
