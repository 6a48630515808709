package service

import (
	"bytes"
	"context"
	"errors"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/service/clearing"
	"meridian.example/meridian/internal/service/rpc"
)

var errLongMessage = rpc.Problemf(api.ReasonTooLarge, "a call takes up to %d payments or %d returns; split the message, or send it with `meridian message`", api.MaxBatch, api.MaxReturns)

// SubmitMessage is carried out at the leader, by the handlers of the calls that the message stands for.
func (h handlers) SubmitMessage(ctx context.Context, in *api.SubmitMessageRequest) (*api.MessageReport, error) {
	if len(in.ProtoReflect().GetUnknown()) > 0 {
		return nil, errUnknownField
	}
	s := h.payments
	return write(ctx, s.writing, apiconnect.LedgerSubmitMessageProcedure, in, func() (*api.MessageReport, error) {
		m, err := clearing.Read(bytes.NewReader(in.Document), s.net(), api.MaxBatch)
		if errors.Is(err, clearing.ErrTooMany) || err == nil && m.Returns() && len(m.Transactions) > api.MaxReturns {
			return nil, errLongMessage
		}
		here := clearing.Outpost{Calls: h, Name: s.net().Name(s.home), Now: s.node.Now().UTC(), Explain: explainProblem, AllowDuplicate: in.AllowDuplicate, Status: s.node.Status()}
		if err == nil {
			err = here.Check(m)
		}
		if err != nil {
			return nil, malformed("%v", err)
		}
		if err := callerOf(ctx).AdmitRows(ctx, len(m.Transactions)); err != nil {
			return nil, err
		}
		report, err := here.Settle(ctx, m)
		if err != nil && len(report.Statuses) > 0 {
			return nil, rpc.Problemf(api.ReasonUnknown, "only some of the message was carried out, so send it again: %v", err)
		} else if err != nil {
			return nil, err
		}
		return clearing.Describe(report)
	})
}

func explainProblem(err error) (reason, message string) {
	if problem, ok := errors.AsType[*rpc.Problem](err); ok {
		return problem.Reason, problem.Message
	}
	return "", ""
}
