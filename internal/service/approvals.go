package service

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/service/rpc"
)

// approvals answers the calls about the rule of four eyes, and opens the requests that wait for it.
type approvals struct {
	*local
	verifier *verifier
	*reading
	*writing
}

const (
	leastWait, mostWait = time.Minute, 30 * 24 * time.Hour
	// listedBytes bounds the requests that a list shows whole, and so its reading of the trail.
	listedBytes = 8 << 10
)

// ask opens a request for a call that the ledger has turned away, and gives the problem that says so.
func (s *approvals) ask(ctx context.Context, call *overseen) error {
	if len(call.whole) > api.MaxAskedBytes {
		return rpc.Problemf(api.ReasonTooLarge, "a request that needs approval has at most %d MiB; send fewer rows at a time", api.MaxAskedBytes>>20)
	}
	act := *call.act
	act.Request, act.Omitted = call.whole, ""
	if _, _, err := showRequest(&act); err != nil {
		return malformed("nobody could read this request to approve it: %v", err)
	}
	if err := s.unwatched.Control(ctx, call.who.sign(ledger.Control{Act: &act, Oversee: &oversight.Command{Ask: true}})); mayTryAgain(err) {
		return errNoLeader
	} else if err != nil {
		return err
	}
	l, err := s.node.Inspect(ctx)
	if err != nil {
		return errNoLeader
	}
	desk, _, now := l.Oversight()
	r := desk.Find(call.who.tokenID(), act.Fields, now)
	if r == nil {
		return rpc.Problemf(api.ReasonRejected, "the request was declined")
	}
	again := "send it again unchanged"
	if call.key != "" {
		again += fmt.Sprintf(", with the key %q", call.key)
	}
	problem := rpc.Problemf(api.ReasonApprovalNeeded, "request %v waits for a second person until %s; once they have run `meridian approval approve %[1]v --at %[3]s`, %s",
		r.ID, words.Time(r.Expires.UTC()), s.net().Name(s.home), again)
	problem.Approval = describeApproval(r, l)
	problem.Approval.Key = call.key
	return problem
}

// spend uses up the approval of a call of many rows. A row that was invalid or put off has left its key unused, and could otherwise act on what the approver never saw.
func (s *approvals) spend(ctx context.Context, call *overseen) error {
	l, err := s.readBack(ctx)
	if err != nil || l == nil || l.Format() < ledger.Format8 {
		return err
	}
	desk, _, now := l.Oversight()
	r := desk.Find(call.who.tokenID(), call.act.Fields, now)
	if r != nil && r.Serves() && s.unwatched.Control(ctx, ledger.Control{Act: &oversight.Act{Call: call.act.Call}, Oversee: &oversight.Command{Spend: r.ID}, Needs: ledger.Format8}) != nil {
		return errNotReadBack()
	}
	return nil
}

func describeParty(p oversight.Party) *api.Actor {
	if p.Token == 0 {
		return nil
	}
	return &api.Actor{Token: token.ID(p.Token).String(), Label: p.Label, Person: p.Person}
}

func describeApproval(r *oversight.Request, l *ledger.Ledger) *api.Approval {
	out := &api.Approval{Id: r.ID.String(), State: api.ApprovalWaiting, Call: r.Call, Asker: describeParty(r.By), AskedAt: stamp(r.Asked), ExpiresAt: stamp(r.Expires)}
	if r.Acted {
		out.State, out.Approver = api.ApprovalDone, describeParty(r.Approver)
	} else if r.Approver.Token != 0 && !l.Revoked(r.Approver.Token) {
		out.State, out.Approver = api.ApprovalApproved, describeParty(r.Approver)
	}
	return out
}

func describeRule(r oversight.Rule) *api.FourEyes {
	return &api.FourEyes{Required: r.On, ExpiresAfter: durationpb.New(r.Lasts())}
}

func requestID(text string) (oversight.RequestID, error) {
	id, err := token.ParseID(text)
	if err != nil {
		return 0, malformed("%.40q is not a request's id, which is 16 hexadecimal digits", text)
	}
	return oversight.RequestID(id), nil
}

func (s *approvals) ListApprovals(ctx context.Context, in *api.ListApprovalsRequest) (_ *api.ApprovalList, err error) {
	var only oversight.RequestID
	if in.Id != "" {
		if only, err = requestID(in.Id); err != nil {
			return nil, err
		}
	}
	return inspect(ctx, s.reading, func(l *ledger.Ledger) (*api.ApprovalList, error) {
		return gated(ctx, func(*ledger.Queries) (*api.ApprovalList, error) { return listApprovals(l, only) })(l)
	})
}

func listApprovals(l *ledger.Ledger, only oversight.RequestID) (*api.ApprovalList, error) {
	desk, trail, now := l.Oversight()
	if l.Summary().Recovering && !desk.Rule.On { // the other outposts may know that it is on
		return nil, errRuleUnknown
	}
	out := &api.ApprovalList{FourEyes: describeRule(desk.Rule), FinalPosition: shownPosition(l.Queries)}
	for _, r := range desk.Requests {
		if now >= r.Expires || only != 0 && r.ID != only {
			continue
		}
		approval := describeApproval(&r, l)
		if out.Approvals = append(out.Approvals, approval); only == 0 && r.Size > listedBytes {
			continue
		}
		for asked, err := range trail.From(r.Record, 0) {
			if err != nil {
				return nil, err
			}
			if approval.Request, approval.Key, err = showRequest(&asked.Act); err != nil {
				return nil, err
			}
			break
		}
	}
	if only != 0 && out.Approvals == nil {
		return nil, rpc.Problemf(api.ReasonNotFound, "%v", oversight.ErrNoRequest)
	}
	return out, nil
}

func (s *approvals) Approve(ctx context.Context, in *api.DecisionRequest) (*api.Done, error) {
	return s.decide(ctx, apiconnect.LedgerApproveProcedure, in, func(id oversight.RequestID) oversight.Command { return oversight.Command{Approve: id} })
}

func (s *approvals) Decline(ctx context.Context, in *api.DecisionRequest) (*api.Done, error) {
	return s.decide(ctx, apiconnect.LedgerDeclineProcedure, in, func(id oversight.RequestID) oversight.Command { return oversight.Command{Decline: id} })
}

func (s *approvals) decide(ctx context.Context, procedure string, in *api.DecisionRequest, command func(oversight.RequestID) oversight.Command) (*api.Done, error) {
	id, err := requestID(in.Id)
	if err != nil {
		return nil, err
	}
	return write(ctx, s.writing, procedure, in, func() (*api.Done, error) {
		return &api.Done{}, s.control(ctx, procedure, in, ledger.Control{Oversee: new(command(id))})
	})
}

func (s *approvals) SetFourEyes(ctx context.Context, in *api.SetFourEyesRequest) (*api.FourEyes, error) {
	setting := oversight.Setting{Rule: oversight.Rule{On: in.Required, Wait: durationOr(in.ExpiresAfter, oversight.DefaultWait)}}
	if setting.Wait < leastWait || setting.Wait > mostWait {
		return nil, malformed("requests expire after a time from a minute to 30 days")
	}
	const procedure = apiconnect.LedgerSetFourEyesProcedure
	return once(ctx, s.writing, procedure, in, func(call *ledger.Call) (*api.FourEyes, error) {
		var err error
		if setting.Seen, err = s.checkKept(ctx, in); err != nil {
			return nil, err
		}
		if call.Key == "" { // the approval then serves only one call
			call = nil
		}
		if err := s.control(ctx, procedure, in, ledger.Control{Call: call, Oversee: &oversight.Command{Set: &setting}}); err != nil {
			return nil, err
		}
		l, err := s.readBack(ctx)
		if err != nil {
			return nil, err
		}
		desk, _, _ := l.Oversight()
		out := describeRule(desk.Rule)
		out.Vault = s.node.AwaitVault(ctx)
		return out, nil
	})
}
