package service

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *queries) FindPayments(ctx context.Context, in *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	stream, badOutpost := parseName(ctx, s.reading, (*network.Network).Outpost, in.Outpost[:min(len(in.Outpost), maxAccountText)], api.ReasonMalformed)
	switch {
	case badOutpost != nil:
		return nil, badOutpost
	case in.Within.AsDuration() <= 0:
		return nil, malformed(`within says how far back to look, such as "86400s"`)
	case len(in.Digests) > api.MaxDigests:
		return nil, rpc.Problemf(api.ReasonTooLarge, "one search takes at most %d digests", api.MaxDigests)
	case !slices.IsSorted(in.Digests):
		return nil, malformed("digests must be in rising order")
	}
	who := callerOf(ctx)
	who.ChargeDigests(len(in.Digests))
	search := ledger.Search{Stream: stream, Digests: in.Digests, Sees: who.Reads, Only: who.Account}
	if in.Like != nil {
		if err := s.searchLike(ctx, in.Like, &search); err != nil {
			return nil, err
		}
		in.Digests = search.Digests
	}
	asked := s.pageLabel(search.Only)
	asked.search = searchHash(in, stream, who.Role+token.Role(who.Bank.Accounts.String()))
	at, err := resume(in.Page, asked)
	if err != nil {
		return nil, err
	}
	var next string
	page, err := scan(ctx, s.reading, withDetails(ctx, func(l *ledger.Queries) (ledger.Page, error) {
		if err := at.trusted(); err != nil {
			return ledger.Page{}, err
		}
		l.Recent(&search, s.node.Now(), in.Within.AsDuration())
		page, err := l.FindPayments(search, at.place, api.MaxPage)
		next = cursor{label: at.label, place: page.Next}.encode()
		return page, err
	}))
	if err != nil {
		return nil, err
	}
	page.Rows = slices.DeleteFunc(page.Rows, func(row ledger.Row) bool { return !who.Reads(row.From) && s.unreleased(&row) })
	return &api.FoundPayments{Entries: s.entries(page.Rows), NextPage: next, FinalPosition: uint64(page.FinalPosition)}, nil
}

// searchLike narrows a search to one payer, payee and amount. It is for callers that have no XXH3, such as a browser.
func (s *queries) searchLike(ctx context.Context, like *api.FindPaymentsRequest_Like, search *ledger.Search) error {
	if len(search.Digests) > 0 {
		return malformed("give digests or like, and not both")
	}
	from, err := s.readable(ctx, like.From)
	if err != nil {
		return err
	}
	to, problem := s.account(ctx, like.To)
	if problem != nil {
		return problem
	}
	search.Like(from, to, entry.Amount(like.AmountMinor))
	return nil
}

// searchHash stands for a search's terms. The role is one, with a bank's accounts, since it decides what may be found.
func searchHash(in *api.FindPaymentsRequest, stream entry.Outpost, role token.Role) uint64 {
	buf := wire.Int(wire.Bytes(wire.Uint(nil, stream), role), in.Within.AsDuration())
	hash := xxh3.Hash(buf)
	for part := range slices.Chunk(in.Digests, 1024) {
		buf = buf[:0]
		for _, digest := range part {
			buf = binary.LittleEndian.AppendUint32(buf, digest)
		}
		hash = xxh3.HashSeed(buf, hash)
	}
	return hash
}
