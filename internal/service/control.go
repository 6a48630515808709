package service

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/zeebo/xxh3"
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
}

// audit logs an operator's work with the token that did it.
func (s *auditLog) audit(who *caller, procedure string, request any, result ...any) {
	s.log.Info("operator call", append([]any{"call", path.Base(procedure), "token", who.ID.String(), "request", fmt.Sprint(request)}, result...)...)
}

// formatWait is how long a command that needs a newer format waits for it. In an upgrade the format
// rises moments after the last replica is back.
const formatWait = 2 * time.Second

// sign names the caller's token in a command, so that the ledger can refuse it if the token has been ended by then.
func (c *caller) sign(command ledger.Control) ledger.Control {
	if command.By = c.tokenID(); !c.Direct && c.NeedsRecord() {
		command.ByLife = new(c.Life)
	}
	return command
}

// control commits an operator's command here. Only the leader can.
func (s *writing) control(ctx context.Context, procedure string, in proto.Message, c ledger.Control) error {
	who := callerOf(ctx)
	c = who.sign(c)
	err := s.node.Control(ctx, c)
	for start := time.Now(); errors.Is(err, ledger.ErrOldFormat) && time.Since(start) < formatWait; {
		time.Sleep(formatWait / 40)
		err = s.node.Control(ctx, c)
	}
	s.audits.audit(who, procedure, in, "error", err)
	return err
}

// keyedRequest is an operator's change that takes effect once.
type keyedRequest interface {
	proto.Message
	GetKey() string
}

// once is write for such a change. local must put the call in its command.
func once[Response any](ctx context.Context, s *writing, procedure string, in keyedRequest, local func(*ledger.Call) (*Response, error)) (*Response, error) {
	if in.GetKey() != "" && !ledger.ValidKey(in.GetKey()) {
		return nil, rpc.Problemf(ledger.InvalidKey.String(), "%s", advice[ledger.InvalidKey])
	}
	return write(ctx, s, procedure, in, func() (*Response, error) {
		fields, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(procedure), in)
		if err != nil {
			return nil, err
		}
		return local(&ledger.Call{Key: in.GetKey(), Fields: xxh3.Hash(fields)})
	})
}

// readBack gives the ledger after a command has committed. The command has had its effect, so a failure here must not be "unavailable".
func (s *writing) readBack(ctx context.Context) (*ledger.Ledger, error) {
	l, err := s.node.Inspect(ctx)
	if err != nil {
		return nil, errNotReadBack()
	}
	return l, nil
}

// change has the leader commit an operator's change that has no result.
func (s *writing) change(ctx context.Context, procedure string, in keyedRequest, c ledger.Control) (*api.Done, error) {
	return once(ctx, s, procedure, in, func(call *ledger.Call) (*api.Done, error) {
		c.Call = call
		return &api.Done{}, s.control(ctx, procedure, in, c)
	})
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
		return &api.ListConjunctionsResponse{FinalPosition: uint64(l.FinalPosition()), Plans: each(l.Plans(), report.DescribePlan), CutOff: cutOff}, nil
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

var errUncheckedVouch = rpc.Problemf(api.ReasonForbidden, "this replica has no majority, so it can't tell whether the token has been revoked; "+
	"run `meridian replica vouch` with no token, and with the admin folder or this replica's own folder as --dir")

// Vouch is about this replica, so it is never forwarded.
func (s *controls) Vouch(ctx context.Context, in *api.VouchRequest) (*api.Done, error) {
	if who := callerOf(ctx); !who.Direct {
		_, err := s.ledgerFrom(ctx, s.node.Inspect)
		if err != nil && !errors.As(err, new(*rpc.Problem)) {
			err = errUncheckedVouch
		}
		if err != nil {
			s.audit(who, apiconnect.LedgerVouchProcedure, in, "error", err)
			return nil, err
		}
	}
	err := s.node.Vouch(ctx, in.DiscardVault)
	s.audit(callerOf(ctx), apiconnect.LedgerVouchProcedure, in, "error", err)
	if err != nil && !errors.Is(err, replica.ErrUnknown) { // with a slow disk it may yet take effect
		return nil, rpc.Problemf(api.ReasonRejected, "%v", err)
	}
	return &api.Done{}, err
}

func errNotReadBack() error {
	return rpc.Problemf(api.ReasonUnknown, "the change was made but could not be read back; repeat the call")
}
