package service

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

// trailCalls reads the audit trail, and adds to it what is done at this replica outside the log.
type trailCalls struct {
	*local
	*reading
	peers  *peers
	folder *folder.Replica
}

// trailPageBytes ends a page of long requests.
const trailPageBytes = 2 << 20

func (s *trailCalls) GetAuditTrail(ctx context.Context, in *api.AuditTrailRequest) (*api.AuditTrail, error) {
	limit, err := pageSize(in.Limit, api.FeedPage, api.MaxPage)
	if err != nil {
		return nil, err
	}
	var since entry.Time
	if in.Since != nil {
		since = missionTime(in.Since)
	}
	page := func(l *ledger.Ledger) (*api.AuditTrail, error) {
		_, trail, _ := l.Oversight()
		out, size := &api.AuditTrail{FinalPosition: uint64(l.FinalPosition())}, 0
		for r, err := range trail.From(min(in.After, trail.Count())+1, since) {
			if err != nil || in.Until != nil && r.At >= missionTime(in.Until) {
				return out, err
			}
			if out.More = len(out.Records) == limit || size >= trailPageBytes; out.More {
				break
			}
			record := s.describeRecord(r)
			out.Records, size = append(out.Records, record), size+len(record.Request)
		}
		return out, nil
	}
	return read(ctx, s.reading, func(l *ledger.Ledger) (*api.AuditTrail, error) {
		return gated(ctx, func(*ledger.Queries) (*api.AuditTrail, error) { return page(l) })(l)
	})
}

func (s *trailCalls) describeRecord(r *oversight.Record) *api.AuditRecord {
	out := &api.AuditRecord{
		Number: r.Number, At: stamp(r.At), Event: r.Event.String(), Call: r.Call, Role: r.Role, Omitted: r.Omitted, Subject: r.Subject,
		Actor: describeParty(oversight.Party{Token: r.Token, Person: r.Person, Label: r.Label}), Approver: describeParty(r.Approver),
		AcceptedRows: uint32(r.Rows), RefusedRows: uint32(r.Refusals),
	}
	if r.First != 0 {
		out.FirstEntry = s.net().FormatID(entry.ID{Stream: s.home, Number: r.First, Incarnation: r.Life})
		out.LastEntry = s.net().FormatID(entry.ID{Stream: s.home, Number: r.Last, Incarnation: r.Life})
	}
	if r.Approval != 0 {
		out.Approval = r.Approval.String()
	}
	// No request may keep the trail from being read.
	act := r.Act
	if row, err := request.ReadRow(act.Row, s.home); err == nil {
		act.Request, _ = s.requestedPayment(row).MarshalVT()
	}
	out.Request, _, _ = showRequest(&act)
	return out
}

// showRequest gives an act's request as JSON, and its key. One that has no JSON, as with bad UTF-8, comes in base64 with the error.
func showRequest(act *oversight.Act) (text, key string, err error) {
	method := api.File_meridian_v1_ledger_proto.Services().Get(0).Methods().ByName(protoreflect.Name(act.Call))
	if method == nil {
		return "", "", nil
	}
	kind, _ := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName()) // the schema is linked in
	in, shown := kind.New().Interface(), []byte(nil)
	if err = in.(generated).UnmarshalVTUnsafe(act.Request); err == nil {
		shown, err = rpc.AppendSetFields(nil, in)
	}
	if err != nil {
		return `{"protobuf_base64":"` + base64.StdEncoding.EncodeToString(act.Request) + `"}`, "", err
	}
	if keyed, ok := in.(keyedRequest); ok {
		key = strings.Clone(keyed.GetKey())
	}
	return string(shown), key, nil
}

// recordLocal follows the calls that change one replica. Those work without a majority, so their records wait on disk until there is one.
func (s *trailCalls) recordLocal(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		who := callerOf(ctx)
		if who.overseen == nil || !isLocal(spec.Procedure) {
			return next(ctx, spec, stream)
		}
		change := &localChange{ServerStream: stream, call: who.overseen, folder: s.folder, log: s.log}
		err := next(ctx, spec, change)
		switch {
		case change.record == nil:
		case change.done, errors.Is(err, replica.ErrUnknown):
			go s.deliver(change.record, change.file)
		default:
			change.file.Forget()
		}
		return err
	}
}

// localChange is such a call. Its record is on disk before its handler has the request, so that no crash can leave a change without one.
type localChange struct {
	connect.ServerStream
	call   *overseen
	folder *folder.Replica
	log    *slog.Logger
	// record is nil if the call only asks.
	record *api.RecordUpkeepRequest
	file   folder.Unsent
	done   bool
}

func (c *localChange) Receive(message any) error {
	if err := c.ServerStream.Receive(message); err != nil || c.call.act == nil || onlyAsks(c.call.procedure, c.call.act) {
		return err
	}
	c.file = c.folder.NewUnsent()
	if err := c.keep(", with an unknown outcome"); err != nil {
		c.record = nil
		return rpc.Problemf(api.ReasonRejected, "nothing was changed, since the replica can't keep a record of it for the audit trail: %v", err)
	}
	return nil
}

// Send is how a handler says that it has succeeded, even if its caller has hung up.
func (c *localChange) Send(message any) error {
	if c.done = true; c.record != nil {
		if err := c.keep(""); err != nil {
			c.log.Warn("a record for the audit trail will have an unknown outcome if the replica crashes now", "call", c.call.act.Call, "err", err)
		}
	}
	return c.ServerStream.Send(message)
}

func (c *localChange) keep(outcome string) error {
	c.record = &api.RecordUpkeepRequest{Replica: c.folder.Name() + outcome, Token: c.call.who.ID.String(), Act: c.call.act.Append(nil)}
	data, _ := c.record.MarshalVT() // it fails only for a buffer of the wrong size
	if most := rpc.MaxRequestBytes(apiconnect.LedgerRecordUpkeepProcedure); len(data) > most {
		return fmt.Errorf("the record has %d bytes, and the leader takes %d", len(data), most)
	}
	return c.file.Write(data)
}

// deliverUnsent sends the records that an earlier process has left.
func (s *trailCalls) deliverUnsent(files []folder.Unsent) {
	for _, file := range files {
		record := new(api.RecordUpkeepRequest)
		if data, err := file.Read(); err != nil || record.UnmarshalVTUnsafe(data) != nil {
			s.log.Warn("a record for the audit trail can't be read", "file", file, "err", err)
			continue
		}
		s.deliver(record, file)
	}
}

// onlyAsks reports whether a call of that kind has changed nothing.
func onlyAsks(procedure string, act *oversight.Act) bool {
	switch procedure {
	case apiconnect.LedgerGetStatusProcedure, apiconnect.LedgerLocateProcedure:
		return true
	case apiconnect.LedgerRotateKeysProcedure, apiconnect.LedgerSetReplicasProcedure:
		return len(act.Request) == 0 && act.Omitted == ""
	}
	return false
}

// deliver tries for as long as the process runs. Its token is the replica's own, since the call may have ended the caller's.
func (s *trailCalls) deliver(in *api.RecordUpkeepRequest, file folder.Unsent) {
	for wait := leaderPoll; !s.stopped(); wait = min(2*wait, time.Second) {
		if summary := s.node.Summary(); summary != nil && summary.Format < ledger.Format7 && s.node.Standing().HasMajority {
			file.Forget() // that format has no trail
			return
		}
		secret, err := s.folder.DirectToken(token.Operator)
		if leader := s.node.Leader(); err == nil && leader >= 0 {
			_, problem := s.peers.peer(leader).Do(context.Background(), &rpc.Call{
				Procedure: apiconnect.LedgerRecordUpkeepProcedure, Token: secret, Request: in, Response: &api.Done{}, Deadline: time.Now().Add(forwardLimit),
			})
			switch {
			case problem == nil:
				file.Forget()
				return
			case problem.Reason == api.ReasonMalformed, problem.Reason == api.ReasonTooLarge:
				s.log.Error("the leader refuses a record for the audit trail, so it stays in its file", "file", file, "err", problem)
				return
			}
		}
		time.Sleep(wait)
	}
}

func (s *trailCalls) RecordUpkeep(ctx context.Context, in *api.RecordUpkeepRequest) (*api.Done, error) {
	r, act := wire.Reader{Rest: in.Act}, new(oversight.Act)
	act.Read(&r)
	id, badID := token.ParseID(in.Token)
	if badID != nil || r.Close() != nil || !entry.ValidText(in.Replica) {
		return nil, malformed("this is no replica's record")
	}
	act.Need = oversight.Nobody
	return &api.Done{}, s.unwatched.Control(ctx, ledger.Control{Act: act, Oversee: &oversight.Command{Replica: in.Replica, Caller: ledger.TokenID(id)}})
}
