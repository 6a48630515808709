package service

import (
	"context"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *service) FindPayments(ctx context.Context, in *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	stream, badOutpost := s.net.Outpost(in.Outpost[:min(len(in.Outpost), maxAccountText)])
	cursor, err := decodeCursor(in.Page)
	switch {
	case err != nil:
		return nil, err
	case badOutpost != nil:
		return nil, malformed("%v", badOutpost)
	case in.Within.AsDuration() <= 0:
		return nil, malformed(`within says how far back to look, such as "86400s"`)
	case len(in.Digests) > api.MaxDigests:
		return nil, rpc.Problemf(api.ReasonTooLarge, "one search takes at most %d digests", api.MaxDigests)
	case !slices.IsSorted(in.Digests):
		return nil, malformed("digests must be in rising order")
	}
	who := callerOf(ctx)
	// Packed digests are next to free to decode, and the scan is charged for filtering by them.
	who.cost -= 4 * float64(len(in.Digests)) * (bodyByteCost - discardedByteCost)
	who.waste.neededBytes += digestTextBytes * len(in.Digests)
	page, err := scan(ctx, s, func(l *ledger.Ledger) (ledger.Page, error) {
		since := s.node.Now().Add(-in.Within.AsDuration())
		return l.FindPayments(ledger.Search{Stream: stream, Since: since, Digests: in.Digests, Sees: who.Reads, Only: who.Account}, cursor, api.MaxPage)
	})
	if err != nil {
		return nil, err
	}
	return &api.FoundPayments{Entries: each(page.Rows, s.entry), NextPage: encodeCursor(page.Next), FinalPosition: uint64(page.FinalPosition)}, nil
}
