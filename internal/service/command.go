package service

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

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

func errNotReadBack() error {
	return rpc.Problemf(api.ReasonUnknown, "the change was made but could not be read back; repeat the call")
}

// change has the leader commit an operator's change that has no result.
func (s *writing) change(ctx context.Context, procedure string, in keyedRequest, c ledger.Control) (*api.Done, error) {
	return once(ctx, s, procedure, in, func(call *ledger.Call) (*api.Done, error) {
		c.Call = call
		return &api.Done{}, s.control(ctx, procedure, in, c)
	})
}

// submit settles a batch within its token's share. Only the leader can.
func (s *writing) submit(ctx context.Context, batch *ledger.Batch) ([]ledger.Receipt, error) {
	// A restore ends tokens until the outpost serves again, so the order of these two matters.
	if err := s.node.TakesPayments(); err != nil {
		return nil, err
	}
	who := callerOf(ctx)
	if err := s.verifier.endedMeanwhile(who.Claims, s.node); err != nil {
		return nil, err
	}
	return who.Submit(ctx, s.node, batch)
}
