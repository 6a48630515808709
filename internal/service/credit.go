package service

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func (s *controls) SetCredit(ctx context.Context, in *api.SetCreditRequest) (*api.Credit, error) {
	if in.Credit != api.CreditOnArrival && in.Credit != api.CreditFinal {
		return nil, malformed("give credit as %q or %q", api.CreditOnArrival, api.CreditFinal)
	}
	const procedure = apiconnect.LedgerSetCreditProcedure
	return once(ctx, s.writing, procedure, in, func(call *ledger.Call) (*api.Credit, error) {
		if err := s.control(ctx, procedure, in, ledger.Control{Call: call, Credit: in.Credit}); err != nil {
			return nil, err
		}
		l, err := s.readBack(ctx)
		if err != nil {
			return nil, err
		}
		return s.credit(l), nil
	})
}

func (s *controls) GetCredit(ctx context.Context, _ *api.GetCreditRequest) (*api.Credit, error) {
	return read(ctx, s.reading, func(l *ledger.Ledger) (*api.Credit, error) { return s.credit(l), nil })
}

func (s *controls) credit(l *ledger.Ledger) *api.Credit {
	summary := l.Summary()
	out := &api.Credit{FinalPosition: uint64(l.FinalPosition())}
	for o := range entry.Outpost(len(s.net().Outposts)) {
		choice, last := &api.Credit_Choice{Outpost: s.net().Name(o), Credit: api.CreditFinal}, summary.Credit.Last(o)
		if last.OnArrival {
			choice.Credit = api.CreditOnArrival
		}
		if last.Number != 0 {
			choice.Id, choice.Since = s.net().FormatID(summary.Closings.Name(o, last.Number)), stamp(last.Date)
		}
		out.Outposts = append(out.Outposts, choice)
	}
	return out
}
