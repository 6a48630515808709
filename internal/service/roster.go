package service

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/report"
)

func (s *controls) GetRoster(ctx context.Context, _ *api.GetRosterRequest) (*api.Roster, error) {
	if _, err := s.node.Inspect(ctx); err != nil {
		return nil, err
	}
	return s.node.Roster()
}

func (s *controls) AddOutpost(ctx context.Context, in *api.AddOutpostRequest) (*api.Roster, error) {
	site, err := s.readSite(ctx, in.Site)
	if err != nil {
		return nil, err
	}
	return s.changeRoster(ctx, apiconnect.LedgerAddOutpostProcedure, in, roster.Command{Seat: site})
}

func (s *controls) MoveOutpost(ctx context.Context, in *api.MoveOutpostRequest) (*api.Roster, error) {
	site, err := s.readSite(ctx, in.Site)
	if err != nil {
		return nil, err
	}
	if site.Slot == s.home {
		return nil, malformed("an outpost that answers needs no move; call the outpost that it is to be restored beside")
	}
	return s.changeRoster(ctx, apiconnect.LedgerMoveOutpostProcedure, in, roster.Command{Move: site})
}

func (s *controls) RetireOutpost(ctx context.Context, in *api.RetireOutpostRequest) (_ *api.Roster, err error) {
	if (in.ForwardTo == "") == (in.Withdraw == "") {
		return nil, malformed("give either forward_to or withdraw")
	}
	if _, err := s.node.Inspect(ctx); err != nil {
		return nil, err
	}
	var command roster.Command
	if in.Withdraw != "" {
		command.Withdraw = new(entry.Outpost)
		*command.Withdraw, err = s.net().Outpost(in.Withdraw)
	} else {
		command.Leave, err = s.net().ParseAccount(in.ForwardTo)
	}
	if err != nil {
		return nil, malformed("%v", err)
	}
	return s.changeRoster(ctx, apiconnect.LedgerRetireOutpostProcedure, in, command)
}

func (s *controls) ExcuseOutpost(ctx context.Context, in *api.ExcuseOutpostRequest) (*api.Roster, error) {
	if _, err := s.node.Inspect(ctx); err != nil {
		return nil, err
	}
	bystander, err := s.net().Outpost(in.Outpost)
	if err != nil {
		return nil, malformed("%v", err)
	}
	return s.changeRoster(ctx, apiconnect.LedgerExcuseOutpostProcedure, in, roster.Command{Excuse: &bystander})
}

// readSite refuses a site with which the network would be unsound.
func (s *controls) readSite(ctx context.Context, in *api.Site) (*roster.Site, error) {
	if in.GetEdition() != 0 || len(in.GetReplicas()) == 0 || (in.Incarnation == 0) != (in.Card == "") {
		return nil, malformed("a site needs replicas and no edition, and a card unless it is a founder's")
	}
	if _, err := s.node.Inspect(ctx); err != nil {
		return nil, err
	}
	site, with, err := report.ReadSite(s.node.Addresses(), in)
	if err == nil {
		err = errors.Join(with.Check(), with.CheckAddresses())
	}
	if err != nil {
		return nil, malformed("%v", err)
	}
	return &site, nil
}

func (s *controls) changeRoster(ctx context.Context, procedure string, in proto.Message, command roster.Command) (*api.Roster, error) {
	return write(ctx, s.writing, procedure, in, func() (*api.Roster, error) {
		if err := s.control(ctx, procedure, in, ledger.Control{Roster: &command}); err != nil {
			return nil, err
		}
		changed, err := s.node.Roster()
		if err != nil {
			return nil, errNotReadBack()
		}
		return changed, nil
	})
}
