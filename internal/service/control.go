package service

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/report"
	"meridian.example/meridian/internal/service/rpc"
)

// controls answers an operator's calls about plans, credit, clocks, outposts, replicas and keys.
type controls struct {
	*local
	*reading
	*writing
	*auditLog
	folder *folder.Replica
	reread func(context.Context) error
}

func (s *controls) PlanConjunction(ctx context.Context, in *api.PlanConjunctionRequest) (*api.Plan, error) {
	if in.Start == nil || in.Duration == nil {
		return nil, malformed("a plan needs a start and a duration")
	}
	plan := ledger.NewPlan(missionTime(in.Start), in.Duration.AsDuration(),
		durationOr(in.Notice, ledger.DefaultNotice), durationOr(in.Drain, ledger.DefaultDrain))
	const procedure = apiconnect.LedgerPlanConjunctionProcedure
	return once(ctx, s.writing, procedure, in, func(call *ledger.Call) (*api.Plan, error) {
		if err := s.control(ctx, procedure, in, ledger.Control{Call: call, Plan: &plan}); err != nil {
			return nil, err
		}
		l, err := s.readBack(ctx)
		if err != nil {
			return nil, err
		}
		for _, made := range l.Plans() {
			if plan.Repeats(made) {
				return report.DescribePlan(&made), nil
			}
		}
		return report.DescribePlan(&plan), nil // over or cancelled already
	})
}

func (s *controls) ListConjunctions(ctx context.Context, _ *api.ListConjunctionsRequest) (*api.ListConjunctionsResponse, error) {
	var cutOff []string
	for _, o := range contacts.CutOffBy(s.net(), s.home) {
		cutOff = append(cutOff, s.net().Name(o))
	}
	return inspect(ctx, s.reading, func(l *ledger.Ledger) (*api.ListConjunctionsResponse, error) {
		return &api.ListConjunctionsResponse{FinalPosition: shownPosition(l.Queries), Plans: each(l.Plans(), report.DescribePlan), CutOff: cutOff}, nil
	})
}

func (s *controls) CancelConjunction(ctx context.Context, in *api.CancelConjunctionRequest) (*api.Done, error) {
	if in.Id == 0 {
		return nil, malformed("give the id of the plan, as ListConjunctions shows it")
	}
	const procedure = apiconnect.LedgerCancelConjunctionProcedure
	return once(ctx, s.writing, procedure, in, func(call *ledger.Call) (*api.Done, error) {
		if err := s.control(ctx, procedure, in, ledger.Control{Call: call, CancelPlan: in.Id}); err != nil {
			return nil, err
		}
		return &api.Done{Vault: s.node.AwaitVault(ctx)}, nil
	})
}

func (s *controls) SetLead(ctx context.Context, in *api.SetLeadRequest) (*api.Done, error) {
	if in.Lead == nil {
		return nil, malformed(`give the lead, such as "1320s", or "0s" for none`)
	}
	return s.change(ctx, apiconnect.LedgerSetLeadProcedure, in, ledger.Control{Lead: new(in.Lead.AsDuration())})
}

func (s *controls) AcceptClock(ctx context.Context, in *api.AcceptClockRequest) (*api.AcceptClockResponse, error) {
	const procedure = apiconnect.LedgerAcceptClockProcedure
	return once(ctx, s.writing, procedure, in, func(call *ledger.Call) (*api.AcceptClockResponse, error) {
		now, err := s.node.AcceptClock(ctx, callerOf(ctx).sign(ledger.Control{Call: call}))
		s.audit(callerOf(ctx), procedure, in, "error", err)
		return &api.AcceptClockResponse{Clock: stamp(now)}, err
	})
}

// Vouch is about this replica, so it is never forwarded.
func (s *controls) Vouch(ctx context.Context, in *api.VouchRequest) (*api.Done, error) {
	return s.rescue(ctx, apiconnect.LedgerVouchProcedure, "vouch", in, func() error { return s.node.Vouch(ctx, in.DiscardVault) })
}

// TakeOver is too.
func (s *controls) TakeOver(ctx context.Context, in *api.TakeOverRequest) (*api.Done, error) {
	return s.rescue(ctx, apiconnect.LedgerTakeOverProcedure, "takeover", in, func() error { return s.node.TakeOver(ctx, in) })
}

// rescue does what an operator orders of a replica that may have no majority. command is that of `meridian replica`.
func (s *controls) rescue(ctx context.Context, procedure, command string, in proto.Message, do func() error) (*api.Done, error) {
	if who := callerOf(ctx); !who.Direct {
		_, err := s.ledgerFrom(ctx, s.node.Inspect)
		if err != nil && !errors.As(err, new(*rpc.Problem)) {
			err = rpc.Problemf(api.ReasonForbidden, "this replica has no majority, so it can't tell whether the token has been revoked; "+
				"run `meridian replica %s` with no token, and with the admin folder or this replica's own folder as --dir", command)
		}
		if err != nil {
			s.audit(who, procedure, in, "error", err)
			return nil, err
		}
	}
	err := do()
	s.audit(callerOf(ctx), procedure, in, "error", err)
	if err != nil && !errors.Is(err, replica.ErrUnknown) { // with a slow disk it may yet take effect
		return nil, rpc.Problemf(api.ReasonRejected, "%v", err)
	}
	return &api.Done{}, err
}
