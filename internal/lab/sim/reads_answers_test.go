package sim

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

func apiBound(b ledger.Bound) *api.Bound {
	switch {
	case b.Accepted != 0:
		return api.AtAcceptance(b.Accepted.UTC())
	case b.Stamp != 0:
		return api.AtTime(entry.Time(b.Stamp).UTC())
	}
	return nil
}

// equal compares the printed forms of two lists of figures.
func (s *served) equal(what string, got, want []any) {
	s.Require(fmt.Sprint(got) == fmt.Sprint(want), "%s at %v is %v, and the model's %v", what, s.at, got, want)
}

func (s *served) recordsOf(entries ...*api.Entry) (records []cells) {
	for _, e := range entries {
		records = append(records, s.readJSON(rig.Must(protojson.MarshalOptions{UseProtoNames: true}.Marshal(e))(s.t))...)
		records[len(records)-1]["amount_minor"] = fmt.Sprint(e.AmountMinor) // JSON leaves out a zero
	}
	return records
}

// waits is unreleased as the API has it. Away from the payee's home, that goes by the clock.
func (m *readModel) waits(r *ledger.Row) bool {
	return m.unreleased(r) || r.Dated() && r.To.Home() != m.home && r.ReleaseAt() > m.now
}

func (s *served) accountAnswers(id entry.Account) {
	if id.None() {
		return
	}
	ctx, m := s.t.Context(), s.model.listed(id)
	got, err := s.client.GetBalance(ctx, &api.GetBalanceRequest{Account: s.name(id)})
	known := slices.ContainsFunc(m.rows, func(r *ledger.Row) bool { return r.Kind == entry.Open && m.isFinal(r) })
	if !s.answered(err, !known, api.ReasonNotFound) {
		return
	}
	ahead := entry.Amount(got.ClearedAheadMinor + s.number(got.SpentAheadMinor))
	want := s.model.of(id).balance(id, ahead)
	s.equal("a balance", []any{got.FinalMinor, got.PendingInMinor, got.PendingOutMinor, got.AvailableMinor != nil}, []any{int64(want.Final), want.PendingIn.Lo, want.PendingOut.Lo, want.AtHome})
	if want.AtHome {
		s.equal("a balance at home", []any{got.GetAvailableMinor(), got.DatedInMinor, got.HeldMinor, got.Frozen}, []any{int64(want.Available), int64(want.DatedIn), int64(want.Held), want.Frozen})
		s.holds(id, m)
	}
	at := s.model.rows[s.chance.IntN(len(s.model.rows))].AcceptedAt
	sum := m.where(func(r *ledger.Row) bool { return r.AcceptedAt < at }).sum(id)
	if got, err = s.client.GetBalance(ctx, &api.GetBalanceRequest{Account: s.name(id), AsOf: api.AtAcceptance(at.UTC())}); s.answered(err, sum < 0, api.ReasonLateCredit) {
		s.equal("a balance by date", []any{got.FinalMinor, true}, []any{int64(sum), sum >= 0})
	}
	s.statementAnswers(id, m)
	if s.chance.IntN(3) == 0 {
		s.statementExports(id, m)
	}
}

func (s *served) holds(id entry.Account, m *readModel) {
	var got, want []string
	request := &api.ListHoldsRequest{Account: s.name(id), Limit: 3}
	for first := true; first || request.Page != ""; first = false {
		page, err := s.client.ListHolds(s.t.Context(), request)
		s.answered(err, false, "")
		for _, hold := range page.Holds {
			got = append(got, hold.Id)
		}
		request.Page = page.NextPage
	}
	for _, r := range m.unended().where(func(r *ledger.Row) bool { return r.Extras.Fields().Until > m.now }).rows {
		want = append(want, s.node.Network().FormatID(r.ID()))
	}
	slices.Sort(got)
	slices.Sort(want)
	s.equal("the list of holds", []any{got}, []any{want})
}

// statementLines is an account's entries, newest first, with their balances.
func (s *served) statementLines(id entry.Account, before, within *readModel, unreleased bool) []line {
	lines := s.accountLines(id, before, within)
	slices.Reverse(lines)
	return slices.DeleteFunc(lines, func(l line) bool { return !unreleased && l.row.From != id && s.model.waits(l.row) })
}

func (s *served) statementAnswers(id entry.Account, m *readModel) {
	period, before, within := s.period(m)
	request := &api.GetStatementRequest{Account: s.name(id), Since: apiBound(period.Since), Until: apiBound(period.Until), Unreleased: s.chance.IntN(2) == 0}
	var got []cells
	leftOut := 0
	for first := true; first || request.Page != ""; first = false {
		request.Limit = 1 + s.chance.Uint32N(400)
		page, err := s.client.GetStatement(s.t.Context(), request)
		s.answered(err, false, "")
		if opening, closing := before.sum(id), before.sum(id)+within.sum(id); first && min(opening, closing) >= 0 {
			s.equal("a statement's ends", []any{page.OpeningMinor != nil, page.GetOpeningMinor(), page.GetClosingMinor()}, []any{true, int64(opening), int64(closing)})
		} else if first {
			s.Require(page.OpeningMinor == nil && page.ClosingMinor == nil, "a statement at %v has ends that are not known", s.at)
		}
		got, leftOut, request.Page = append(got, s.recordsOf(page.Entries...)...), leftOut+int(page.UnreleasedLeftOut), page.NextPage
	}
	s.sameLines("GetStatement", got, s.statementLines(id, before, within, request.Unreleased), append(jsonFields, "unreleased", "balance_minor")...)
	s.equal("the count of entries left out", []any{leftOut}, []any{len(within.rows) - len(got)})
}

func (s *served) payment(r *ledger.Row) {
	m, request := s.model, &api.GetPaymentRequest{Id: s.node.Network().FormatID(r.ID())}
	_, err := s.client.GetPayment(s.t.Context(), request)
	s.Require(s.answered(err, m.waits(r), api.ReasonNotFound) != m.waits(r), "%v shows %+v before its release", s.at, r)
	request.Unreleased = true
	got, err := s.client.GetPayment(s.t.Context(), request)
	s.answered(err, false, "")
	s.sameLines("GetPayment", s.recordsOf(got.Entry), []line{s.line(r)}, append(jsonFields, "unreleased", "position")...)
	paysHere, sequels := r.Kind < entry.Hold && !r.To.None() && r.To.Home() == m.home, m.sequelsOf(r.ID())
	if paysHere {
		spendable := got.State != api.StateIncoming && !m.unreleased(r)
		s.Require(got.FinalAtPayee == m.isFinal(r) && (!spendable || got.ExpectedSpendableAt == nil), "%v says of a credit that it has: %v", s.at, got)
	}
	s.Require(got.State == got.Entry.State && (!m.isFinal(r) || got.ExpectedFinalAt == nil) && (!m.waits(r) || !got.ClearedAtPayee), "%v contradicts itself: %v", s.at, got)
	var paid entry.Amount
	for _, later := range sequels.rows {
		paid += later.Amount
	}
	if got.RefundedMinor != nil || paysHere && r.Kind == entry.Payment {
		s.equal("the sum refunded", []any{got.GetRefundedMinor()}, []any{int64(paid)})
	}
	if got.HoldState != "" || r.Kind == entry.Hold && r.Outpost == m.home {
		s.equal("whether a hold is open, captured and ended", []any{got.HoldState == api.HoldOpen, got.HoldState == api.HoldCaptured, got.EndedBy != ""}, []any{len(sequels.rows) == 0, paid > 0, len(sequels.rows) > 0})
	}
}

// homeAccounts lists the outpost's own, in order.
func (m *readModel) homeAccounts() (accounts []entry.Account) {
	for _, r := range m.rows {
		for _, id := range []entry.Account{r.From, r.To} {
			if !id.None() && id.Home() == m.home {
				accounts = append(accounts, id)
			}
		}
	}
	slices.Sort(accounts)
	return slices.Compact(accounts)
}

func (m *readModel) anyOverdrawn() bool {
	return slices.ContainsFunc(m.homeAccounts(), func(id entry.Account) bool { return m.sum(id) < 0 })
}

func (s *served) accountList() {
	at := s.model.rows[s.chance.IntN(len(s.model.rows))].AcceptedAt
	m := s.model.where(func(r *ledger.Row) bool { return s.model.isUnbroken(r) && r.AcceptedAt < at })
	got, want := map[string]int64{}, map[string]int64{}
	request := &api.ListAccountsRequest{AsOf: api.AtAcceptance(at.UTC()), Limit: 5 + s.chance.Uint32N(50)}
	for first := true; first || request.Page != ""; first = false {
		page, err := s.client.ListAccounts(s.t.Context(), request)
		if !s.answered(err, err != nil && m.anyOverdrawn(), api.ReasonLateCredit) {
			return
		}
		for _, a := range page.Accounts {
			if a.FinalMinor != 0 {
				got[a.Account] = a.FinalMinor
			}
		}
		got["total"], request.Page = page.TotalMinor, page.NextPage
	}
	want["total"] = 0
	for _, id := range m.homeAccounts() {
		if sum := int64(m.sum(id)); sum != 0 {
			want[s.name(id)] = sum
			want["total"] += sum
		}
	}
	s.equal("the trial balance", []any{got}, []any{want})
}

func (s *served) flows() {
	period, _, within := s.period(s.model.where(s.model.isFinal))
	got, err := s.client.GetSettlement(s.t.Context(), &api.GetSettlementRequest{Since: apiBound(period.Since), Until: apiBound(period.Until)})
	s.answered(err, false, "")
	gross, name := map[[2]string]int64{}, s.node.Network().Name
	for _, r := range within.rows {
		if !r.To.None() {
			gross[[2]string{name(r.Outpost), name(r.To.Home())}] += int64(r.Amount)
		}
	}
	for _, f := range got.Flows {
		there, back := gross[[2]string{f.From, f.To}], gross[[2]string{f.To, f.From}]
		s.equal("a settlement's flow", []any{f.GrossMinor, f.NetMinor}, []any{there, there - back})
	}
}
