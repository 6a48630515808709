package service

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// Every change that staff make is recorded (R34), and an operator's needs a second person unless it is listed here (R33).
// No handler takes part: oversee describes the call, overseenNode puts that in each of its commands, and the ledger judges them.

// oneIsEnough has the calls that one operator may make under the rule. Some can move money only with certain fields.
var oneIsEnough = map[string]func(*caller, proto.Message) bool{
	apiconnect.LedgerOpenAccountProcedure: func(_ *caller, in proto.Message) bool { return in.(*api.OpenAccountRequest).BalanceMinor == 0 },
	apiconnect.LedgerOpenAccountsProcedure: func(_ *caller, in proto.Message) bool {
		return !slices.ContainsFunc(in.(*api.OpenAccountsRequest).Accounts, func(o *api.OpenAccountRequest) bool { return o.GetBalanceMinor() != 0 })
	},
	apiconnect.LedgerIssueTokenProcedure: func(who *caller, request proto.Message) bool {
		in := request.(*api.IssueTokenRequest)
		return !(&token.Claims{Role: token.Role(in.Role), ReadOnly: in.ReadOnly}).Pays() || who.Direct && in.Person != ""
	},
	apiconnect.LedgerIssueTokensProcedure: func(_ *caller, in proto.Message) bool { return in.(*api.IssueTokensRequest).ReadOnly },

	// These only stop something, and must not wait.
	apiconnect.LedgerFreezeProcedure:        always,
	apiconnect.LedgerRevokeTokenProcedure:   always,
	apiconnect.LedgerCancelPaymentProcedure: always,

	apiconnect.LedgerSignInProcedure:  always,
	apiconnect.LedgerApproveProcedure: always,
	apiconnect.LedgerDeclineProcedure: always,

	// Upkeep.
	apiconnect.LedgerPlanConjunctionProcedure:   always,
	apiconnect.LedgerCancelConjunctionProcedure: always,
	apiconnect.LedgerLoadContactsProcedure:      always,
	apiconnect.LedgerClearContactsProcedure:     always,
	apiconnect.LedgerSetLeadProcedure:           always,
	apiconnect.LedgerAcceptClockProcedure:       always,
	apiconnect.LedgerCloseDayProcedure:          always,

	// An outpost can create money. These commands need the admin folder's keys, which can do so anyway.
	apiconnect.LedgerAddOutpostProcedure:    withFolder,
	apiconnect.LedgerMoveOutpostProcedure:   withFolder,
	apiconnect.LedgerExcuseOutpostProcedure: withFolder,
	apiconnect.LedgerRetireOutpostProcedure: func(who *caller, in proto.Message) bool {
		return who.Direct && in.(*api.RetireOutpostRequest).ForwardTo == "" // it turns away an outpost that never joined
	},
}

func always(*caller, proto.Message) bool { return true }

func withFolder(who *caller, _ proto.Message) bool { return who.Direct }

func needOf(who *caller, procedure string, in proto.Message) oversight.Need {
	switch may := oneIsEnough[procedure]; {
	case who.Role == token.Bank, may != nil && may(who, in):
		return oversight.Nobody
	case procedure == apiconnect.LedgerSetFourEyesProcedure:
		return oversight.Always
	}
	return oversight.UnderRule
}

// overseen is a call by staff or a bank.
type overseen struct {
	connect.ServerStream
	who       *caller
	procedure string
	class     admission.Class
	// act is nil for a read, and until the request has come.
	act *oversight.Act
	// whole and key are the request's, if it may have to wait for approval.
	whole []byte
	key   string
	// waits says that the ledger has asked for approval, and settled that an earlier part of the call has had an effect.
	waits, settled bool
	// committed says that the log has one of the call's commands.
	committed bool
	// spend comes before the call's answer.
	spend func() error
}

// oversee stands before every handler. Holders and gateways pass straight through, as do banks' payments.
func (s *approvals) oversee(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		who := callerOf(ctx)
		if who.Role == token.Holder || who.Role == token.Gateway {
			return next(ctx, spec, stream)
		}
		a := accessOf(spec.Procedure)
		if who.Role == token.Bank && a.ordinary {
			return next(ctx, spec, stream)
		}
		call := &overseen{ServerStream: stream, who: who, procedure: spec.Procedure, class: a.class}
		call.spend = func() error { return s.spend(ctx, call) }
		who.overseen = call
		err := next(ctx, spec, call)
		if call.waits && !call.settled {
			return s.ask(ctx, call)
		}
		return err
	}
}

// Receive describes the request before its handler can change it.
func (c *overseen) Receive(message any) error {
	if err := c.ServerStream.Receive(message); err != nil || c.class.Reads() {
		return err
	}
	in := message.(proto.Message)
	act := &oversight.Act{Call: path.Base(c.procedure), Role: string(c.who.Role), Person: c.who.Person, Need: needOf(c.who, c.procedure, in)}
	var err error
	if act.Request, act.Omitted, err = abridge(in, c.class == admission.Payment); err != nil {
		return malformed("%v", err)
	}
	if act.Need != oversight.Nobody && act.Person != "" {
		if c.whole, err = in.(generated).MarshalVT(); err != nil {
			return malformed("%v", err)
		}
		sum := sha256.New()
		fmt.Fprintln(sum, act.Call)
		sum.Write(c.whole)
		if keyed, ok := in.(keyedRequest); ok {
			c.key = keyed.GetKey()
		}
		if act.Fields = sum.Sum(nil); c.key == "" {
			act.Once = rand.Uint64() | 1
		}
	}
	c.act = act
	return nil
}

// Send holds the answer back until the call's approval is used up, so that nobody learns which rows are left over while it still serves them.
func (c *overseen) Send(message any) error {
	if c.committed && c.whole != nil && c.class == admission.Payment && c.act.Omitted != "" {
		if err := c.spend(); err != nil {
			return err
		}
	}
	return c.ServerStream.Send(message)
}

// generated is a request's own encoding, which is always the same, and leaves it to the handler to refuse bad UTF-8.
type generated interface {
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

// abridge encodes a request for the trail. It leaves out bytes, which are files or secrets. If the call makes entries it also leaves out rows, since the history has those.
func abridge(in proto.Message, makesEntries bool) (request []byte, omitted string, err error) {
	if payment, ok := in.(*api.Payment); ok && !payment.AllowDuplicate {
		return nil, "", nil // its row says the rest, so the trail keeps that. A second copy in the log slowed single payments by a tenth.
	}
	var names []string
	whole := in.ProtoReflect()
	fields := whole.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		if kind := f.Kind(); (kind == protoreflect.BytesKind || makesEntries && kind == protoreflect.MessageKind && f.IsList()) && whole.Has(f) {
			names = append(names, string(f.Name()))
		}
	}
	if names != nil || len(whole.GetUnknown()) > 0 {
		kept := whole.New()
		whole.Range(func(f protoreflect.FieldDescriptor, value protoreflect.Value) bool {
			if !slices.Contains(names, string(f.Name())) {
				kept.Set(f, value)
			}
			return true
		})
		in = kept.Interface()
	}
	request, err = in.(generated).MarshalVT()
	return request, strings.Join(names, ", "), err
}

// overseenNode is the only way from a handler to the log.
type overseenNode struct{ Node }

var errReadChanges = errors.New("a call that is listed as a read has tried to change the ledger")

// commit runs a command with the act of the call that ctx belongs to.
func commit[T any](ctx context.Context, run func(*oversight.Act) (T, error)) (none T, _ error) {
	call := callerOf(ctx).overseen
	if call == nil {
		return run(nil)
	} else if call.act == nil {
		return none, errReadChanges
	}
	if call.committed && !call.act.Again {
		call.act = new(*call.act)
		call.act.Again = true
	}
	result, err := run(call.act)
	call.waits, call.committed = errors.Is(err, oversight.ErrNeedsApproval), call.committed || err == nil
	return result, err
}

func (n overseenNode) Submit(ctx context.Context, batch *ledger.Batch) (ledger.Receipt, error) {
	// A bank's message may hold payments, which are only in the history, or returns.
	if who := callerOf(ctx); who.overseen == nil || who.Role == token.Bank && !slices.ContainsFunc(batch.Requests, func(r ledger.Request) bool { return r.Kind != entry.Payment }) {
		return n.Node.Submit(ctx, batch)
	}
	return commit(ctx, func(act *oversight.Act) (ledger.Receipt, error) {
		who := callerOf(ctx)
		batch.Act, batch.Token = act, who.tokenID()
		receipt, err := n.Node.Submit(ctx, batch)
		who.overseen.settled = who.overseen.settled || slices.ContainsFunc(receipt.Answers, func(a ledger.Answer) bool { return a.Recorded() })
		return receipt, err
	})
}

func (n overseenNode) Control(ctx context.Context, c ledger.Control) error {
	_, err := commit(ctx, func(act *oversight.Act) (none struct{}, _ error) {
		if err := n.checkRuleKnown(ctx, act, &c); err != nil {
			return none, err
		}
		return none, n.Node.Control(ctx, acted(ctx, c, act))
	})
	return err
}

var errRuleUnknown = rpc.Problemf(api.ReasonHalted, "this outpost is being restored, and its copy may be from before the rule of two people; "+
	"until the other outposts have agreed on the restore, it makes no change that the rule would guard, and issues no token that can pay")

// checkRuleKnown holds back a guarded command until a restore's closing, which says whether the rule is on. Only an excuse may be needed to get there.
// The ledger can't do this, since a restored outpost stays in its copy's format until all its replicas are back. It turns batches away itself.
func (n overseenNode) checkRuleKnown(ctx context.Context, act *oversight.Act, c *ledger.Control) error {
	if act == nil || act.Need == oversight.Nobody || c.Roster != nil && c.Roster.Excuse != nil {
		return nil
	}
	l, err := n.Inspect(ctx)
	if l != nil && err == nil && l.Summary().Recovering {
		return errRuleUnknown
	}
	return err
}

func (n overseenNode) AcceptClock(ctx context.Context, c ledger.Control) (entry.Time, error) {
	return commit(ctx, func(act *oversight.Act) (entry.Time, error) { return n.Node.AcceptClock(ctx, acted(ctx, c, act)) })
}

func acted(ctx context.Context, c ledger.Control, act *oversight.Act) ledger.Control {
	if c.Act = act; c.By == 0 {
		return callerOf(ctx).sign(c)
	}
	return c
}
