package service

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/finding"
	"meridian.example/meridian/internal/service/rpc"
)

// detailed is a request that can have details.
type detailed interface {
	GetUetr() string
	GetEndToEndId() string
	GetRemittance() string
}

// detailsOf gives nil for a request that has none.
func detailsOf[Request detailed](in Request) (*entry.Details, *rpc.Problem) {
	if in.GetUetr() == "" && in.GetEndToEndId() == "" && in.GetRemittance() == "" {
		return nil, nil
	}
	uetr, err := entry.ParseUETR(in.GetUetr())
	d := &entry.Details{UETR: uetr, EndToEndID: in.GetEndToEndId(), Remittance: in.GetRemittance()}
	if err = cmp.Or(err, d.Check()); err != nil {
		return nil, rpc.Problemf(api.ReasonInvalidDetails, "%v", err)
	}
	return d, nil
}

// isParty reports whether the caller may read a row's payer or its payee, and so its details.
func (c *caller) isParty(l *ledger.Queries, row *ledger.Row) bool {
	return c.Reads(row.From) || c.Reads(row.To) && !l.NamesLostPayee(row)
}

// addDetails gives rows the details that the caller may see. A feed with late details and a search fill in their own, for accounts that the caller may read.
func addDetails(ctx context.Context, l *ledger.Queries, rows []ledger.Row) error {
	who := callerOf(ctx)
	mayRead := func(row *ledger.Row) bool { return who.isParty(l, row) }
	return cmp.Or(l.AddDetails(rows, mayRead), l.BorrowDetails(rows, mayRead))
}

// withDetails is addDetails for the result of a read.
func withDetails(ctx context.Context, read func(*ledger.Queries) (ledger.Page, error)) func(*ledger.Queries) (ledger.Page, error) {
	return func(l *ledger.Queries) (ledger.Page, error) {
		page, err := read(l)
		if err != nil {
			return page, err
		}
		return page, addDetails(ctx, l, page.Rows)
	}
}

// detailedEntry converts one row, with its details.
func (s *wording) detailedEntry(ctx context.Context, l *ledger.Queries, row *ledger.Row) (*api.Entry, error) {
	rows := []ledger.Row{*row}
	err := addDetails(ctx, l, rows)
	return s.entries(rows)[0], err
}

func countPending(entries []*api.Entry) (pending uint32) {
	for _, e := range entries {
		if e.Details == api.DetailsPending {
			pending++
		}
	}
	return pending
}

// detailsAwaited names the outposts whose details for this one are still on their way.
func (s *local) detailsAwaited(l *ledger.Queries) (names []string) {
	for _, from := range s.incomingDetails(l.Summary()) {
		if from.Awaited {
			names = append(names, from.Outpost)
		}
	}
	return names
}

func (s *local) detailsLost(l *ledger.Queries) (names []string) {
	for stream := range l.Summary().Details.Lossy().All() {
		names = append(names, s.net().Name(stream))
	}
	return names
}

func (s *local) incomingDetails(summary *ledger.Summary) (all []*api.IncomingDetails) {
	awaited, through := summary.Details.Awaited(), map[entry.Outpost]entry.Number{}
	for _, held := range summary.Details.Parcels() {
		if held.To == s.home && len(held.Numbers) > 0 && held.Numbers[0].First == 1 {
			through[held.Stream] = held.Numbers[0].Last
		}
	}
	for stream := range entry.Outpost(len(s.net().Outposts)) {
		if waits := int(stream) < len(awaited) && awaited[stream] > 0; waits || through[stream] > 0 {
			all = append(all, &api.IncomingDetails{Outpost: s.net().Name(stream), Through: uint64(through[stream]), Awaited: waits})
		}
	}
	return all
}

// partyTo gives the label of a search, and says which rows it is about.
func (s *queries) partyTo(ctx context.Context, in *api.FindReferenceRequest) (label, func(*ledger.Queries, *ledger.Row) bool, error) {
	who := callerOf(ctx)
	if in.AllAccounts == (in.Account != "") {
		return label{}, nil, malformed("give an account, or else all_accounts")
	} else if in.AllAccounts {
		return s.ofAccounts("reference", who.Accounts()), who.isParty, nil
	}
	account, err := s.readable(ctx, in.Account)
	if err == nil && account.Home() != s.home {
		err = rpc.Problemf(api.ReasonWrongOutpost, "only its home, %s, has all of an account's details", s.net().Name(account.Home()))
	}
	return s.pageLabel(account), func(l *ledger.Queries, row *ledger.Row) bool {
		return row.From == account || row.To == account && !l.NamesLostPayee(row) && (in.Unreleased || !s.unreleased(row))
	}, err
}

// payerSought gives the payer to which a search is narrowed, if any.
func (s *queries) payerSought(ctx context.Context, in *api.FindReferenceRequest) (entry.Account, error) {
	if in.Payer == "" {
		return 0, nil
	} else if in.AllAccounts {
		return 0, malformed("a payer goes with an account, and not with all_accounts")
	}
	payer, problem := s.account(ctx, in.Payer)
	if problem != nil {
		return 0, problem
	}
	return payer, nil
}

func (s *queries) FindReference(ctx context.Context, in *api.FindReferenceRequest) (*api.FoundReferences, error) {
	asked, sees, accountErr := s.partyTo(ctx, in)
	within, periodErr := period(in.Since, in.Until)
	reference, possible := finding.Parse(in.Text)
	payer, payerErr := s.payerSought(ctx, in)
	switch err := cmp.Or(accountErr, periodErr, payerErr); {
	case err != nil:
		return nil, err
	case !possible:
		return nil, malformed("the text must be a whole UETR, which is a UUID of version 4, or a whole end-to-end id of 1 to %d characters", entry.MaxEndToEndIDRunes)
	case within.Since.Position != 0 || within.Until.Position != 0:
		return nil, malformed("a search's bounds are times, and not positions")
	}
	asked.search, asked.period = xxh3.HashStringSeed(reference.String(), asked.search+1+uint64(payer)), within
	at, err := resume(in.Page, asked)
	if err = cmp.Or(err, at.labelled()); err != nil {
		return nil, err
	}
	var awaited, lost []string
	page, err := scan(ctx, s.reading, func(l *ledger.Queries) (none ledger.Page, err error) {
		if !in.AllAccounts {
			_, err = l.Balance(asked.account)
		}
		if err = cmp.Or(err, l.CheckPeriod(at.period)); err != nil {
			return none, err
		}
		awaited, lost = s.detailsAwaited(l), s.detailsLost(l) // first, so that what arrives meanwhile is found or still counted
		var page ledger.Page
		var whole bool
		if seen := func(row *ledger.Row) bool { return sees(l, row) }; payer.None() {
			page, err = l.FindReference(reference, at.period, seen, at.place)
		} else if page, whole, err = l.FindBetween(reference, payer, asked.account, at.period, seen, at.place); whole {
			awaited, lost = nil, nil
		}
		s.dateCredits(l, page.Rows)
		return page, err
	})
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	return &api.FoundReferences{
		Entries: s.entries(page.Rows), NextPage: cursor{label: at.label, place: page.Next}.encode(), FinalPosition: uint64(page.FinalPosition),
		DetailsAwaited: awaited, DetailsLost: lost,
	}, nil
}
