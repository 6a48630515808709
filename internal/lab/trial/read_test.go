//go:build long

package trial

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strconv"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
)

// read makes one call about something that exists, and reports whether it was answered.
func read[T interface{ GetFinalPosition() uint64 }](tr *trial, s *site, at replica, what string, ask func() (T, error)) (T, span, bool) {
	call := tr.begin(s)
	answer, err := ask()
	if err != nil {
		tr.count("reads turned away: "+client.Reason(err), 1)
		tr.require(client.Unsettled(err), reads, "%s of %s gave %v", what, at.name, err)
		return answer, call, false
	}
	tr.count("read: "+what, 1)
	tr.end(s, &call, answer.GetFinalPosition())
	return answer, call, true
}

func (tr *trial) readAnything(s *site, at replica) {
	account := pick(pick([]*site{s, pick(tr.sites)}).watched)
	switch rand.IntN(10) {
	case 0, 1:
		tr.readBalance(s, at, account)
	case 2, 3:
		tr.readStatement(s, at, account)
	case 4:
		tr.readHash(s, at)
	case 5:
		tr.readHistory(s, at)
	case 6:
		tr.readPast(s, at, account)
	case 7:
		tr.readSettlement(s, at)
	default:
		tr.readStatus(at)
	}
}

func (tr *trial) readBalance(s *site, at replica, account entry.Account) *api.Balance {
	advised := s.advised(account)
	got, call, ok := read(tr, s, at, "balance", func() (*api.Balance, error) {
		return at.GetBalance(tr.ctx, &api.GetBalanceRequest{Account: tr.account(account)})
	})
	if !ok {
		return nil
	}
	if i := slices.Index(s.watched, account); i >= 0 {
		raiseTime(&s.clearedOf[i], got.ClearedThrough)
	}
	tr.expect(func(r *replay) {
		b := r.books[account]
		final := b.finalAt(got.FinalPosition)
		in, _ := strconv.ParseInt(got.PendingInMinor, 10, 64)
		out, _ := strconv.ParseInt(got.PendingOutMinor, 10, 64)
		all := b.finalAt(r.position)
		right := got.FinalMinor == final.in-final.out && in >= 0 && in <= all.in-final.in && out >= 0 && out <= all.out-final.out
		if right && account.Home() == s.home {
			ahead := b.ahead(got.FinalPosition, got.ClearedThrough)
			spent, _ := strconv.ParseInt(got.SpentAheadMinor, 10, 64)
			right = ahead >= b.ahead(got.FinalPosition, advised) && got.ClearedAheadMinor == min(ahead, got.GetAvailableMinor()) && spent == ahead-got.ClearedAheadMinor && b.during(s, call, func(own standing) bool {
				return got.GetAvailableMinor() == b.available(own.number, got.FinalPosition)+ahead && out == own.out-final.out && got.Frozen == own.frozen
			})
		}
		tr.require(right, reads, "%s showed {%v}, which fits no moment of %+v", at.name, got, call)
	})
	return got
}

func (tr *trial) readPast(s *site, at replica, account entry.Account) {
	position := s.final.Load() - rand.Uint64N(s.final.Load()/2)
	got, _, ok := read(tr, s, at, "past balance", func() (*api.Balance, error) {
		return at.GetBalance(tr.ctx, &api.GetBalanceRequest{Account: tr.account(account), AsOf: api.AtPosition(position)})
	})
	if ok {
		tr.expectAt(position, func(r *replay) {
			tr.require(got.FinalMinor == r.balances[account], reads, "%s showed {%v}, and the history gives %d", at.name, got, r.balances[account])
		})
	}
}

// readLatest asks about the payment that was settled last, which is what a stale replica lacks.
func (tr *trial) readLatest(s *site, at replica) {
	w := s.latest.Load()
	if w == nil || w.atomic {
		return
	}
	got, _, ok := read(tr, s, at, "payment", func() (*api.GetPaymentResponse, error) {
		return at.GetPayment(tr.ctx, &api.GetPaymentRequest{Payer: tr.account(w.rows[0].from), Key: w.keys[0]})
	})
	if a := w.answers[0]; ok {
		tr.require(got.Outcome == a.Outcome && got.Reason == a.Reason && got.Entry.GetId() == a.Id, reads, "%s showed {%v} after {%v}", at.name, got, a)
	}
}

// readStatement reads two pages, which must leave out nothing that is final or acknowledged.
func (tr *trial) readStatement(s *site, at replica, account entry.Account) {
	request := &api.GetStatementRequest{Account: tr.account(account), Limit: 15}
	ask := func() (*api.Statement, error) { return at.GetStatement(tr.ctx, request) }
	first, call, ok := read(tr, s, at, "statement", ask)
	if !ok {
		return
	}
	pages := []*api.Statement{first}
	if request.Page = first.NextPage; request.Page != "" {
		if second, _, ok := read(tr, s, at, "statement", ask); ok {
			pages = append(pages, second)
		}
	}
	tr.expect(func(r *replay) {
		rest := r.books[account].postings
		due := func(m posting) bool {
			return m.position <= first.FinalPosition || m.stream == s.home && m.number <= call.number
		}
		for n, page := range pages {
			for _, row := range page.Entries {
				i, found := r.find(rest, row)
				fault := ""
				switch _, exists := r.find(r.books[account].postings, row); {
				case !exists:
					fault = "is not in the history"
				case !found:
					fault = "is out of order"
				case slices.ContainsFunc(rest[i+1:], due):
					fault = "follows a gap"
				case (row.State == api.StateFinal) != (rest[i].position <= page.FinalPosition):
					fault = "has the wrong state"
				}
				if !tr.require(fault == "", reads, "on page %d of a statement from %s, an entry %s: {%v}", n+1, at.name, fault, row) {
					return
				}
				rest = rest[:i]
			}
			tr.require(page.NextPage != "" || !slices.ContainsFunc(rest, due), reads, "a statement from %s ends early", at.name)
		}
	})
}

func (tr *trial) sawHash(at replica, position uint64, hash string) {
	tr.expectAt(position, func(r *replay) {
		tr.require(hash == hex.EncodeToString(r.hash.Sum(nil)), oneHistory, "%s showed another history up to position %d", at.name, position)
	})
}

func (tr *trial) readHash(s *site, at replica) uint64 {
	got, _, ok := read(tr, s, at, "hash", func() (*api.GetHashResponse, error) { return at.GetHash(tr.ctx, &api.GetHashRequest{}) })
	if ok {
		tr.sawHash(at, got.Position, got.Hash)
	}
	return got.GetPosition()
}

// readStatus may be stale, but even a replica that is cut off shows only the one history.
func (tr *trial) readStatus(at replica) {
	got, err := at.GetStatus(tr.ctx, &api.GetStatusRequest{})
	if err != nil {
		return
	}
	switch {
	case got.FinalPosition > 0:
		tr.sawHash(at, got.FinalPosition, got.FinalHash)
	case got.FinalHash != "":
		tr.require(got.FinalHash == entry.Hash(sha256.Sum256(nil)).String(), oneHistory, "%s shows the hash %s of an empty history", at.name, got.FinalHash)
	}
	for i, outpost := range got.Outposts {
		raiseTime(&tr.sites[i].cleared, outpost.ClearedThrough)
		for _, alarm := range outpost.Alarms {
			tr.require(alarm.Kind != "fork", oneHistory, "%s reports a fork at %s: %s", at.name, outpost.Name, alarm.Detail)
		}
	}
}

func (tr *trial) readHistory(s *site, at replica) {
	const limit = 5
	since := s.final.Load() - limit
	got, _, ok := read(tr, s, at, "history", func() (*api.HistoryPage, error) {
		return at.GetHistory(tr.ctx, &api.HistoryRequest{Since: api.AtPosition(since), Limit: limit})
	})
	tr.require(!ok || len(got.Entries) == limit, oneHistory, "%s has lost final entries from position %d", at.name, since)
	for i, row := range got.GetEntries() {
		tr.expectAt(since+uint64(i), func(r *replay) {
			tr.require(row.Position == r.position && r.shows(row, r.last), oneHistory, "%s showed {%v} for %+v", at.name, row, r.last)
		})
	}
}

func (tr *trial) readSettlement(s *site, at replica) {
	got, _, ok := read(tr, s, at, "settlement", func() (*api.Settlement, error) { return at.GetSettlement(tr.ctx, &api.GetSettlementRequest{}) })
	if !ok {
		return
	}
	tr.expectAt(got.LastPosition, func(r *replay) {
		for _, flow := range got.Flows {
			from, _ := tr.lab.Network.Outpost(flow.From)
			to, _ := tr.lab.Network.Outpost(flow.To)
			tr.require(flow.GrossMinor == strconv.FormatInt(r.flows[from][to], 10), reads, "%s showed {%v}, and the history gives %d", at.name, flow, r.flows[from][to])
		}
	})
}

// feed follows one account from the start, taking each page from any replica.
type feed struct {
	tr      *trial
	site    *site
	request *api.AccountFeedRequest
	// through is the final position up to which it has been told everything.
	through uint64
	final   []*api.Entry
	seen    map[string]bool
}

func (tr *trial) follow(s *site, account entry.Account) *feed {
	f := &feed{tr: tr, site: s, seen: map[string]bool{}}
	f.request = &api.AccountFeedRequest{Account: tr.account(account), Since: api.AtPosition(1), Limit: 500}
	tr.expect(func(r *replay) {
		all := r.books[account].postings
		due := slices.IndexFunc(all, func(m posting) bool { return m.position > f.through })
		if due < 0 {
			due = len(all)
		}
		tr.require(len(f.final) >= due && len(f.final) <= len(all) &&
			slices.EqualFunc(f.final, all[:len(f.final)], func(row *api.Entry, m posting) bool { return r.shows(row, m.record) }),
			reads, "the feed of %s gave %d final entries, which are not its %d in order", f.request.Account, len(f.final), due)
		tr.count("checked: final entries in feeds", len(f.final))
	})
	return f
}

func (f *feed) poll() {
	tr, at := f.tr, pick(f.site.replicas)
	page, _, ok := read(tr, f.site, at, "feed", func() (*api.AccountFeedPage, error) { return at.GetAccountFeed(tr.ctx, f.request) })
	if !ok {
		return
	}
	for _, row := range page.Entries {
		if row.State == api.StateFinal {
			f.final = append(f.final, row)
		} else {
			tr.require(!f.seen[row.Id], reads, "the feed of %s repeated %s as pending", f.request.Account, row.Id)
		}
		f.seen[row.Id] = true
	}
	if len(page.Entries) < int(f.request.Limit) {
		f.through = page.FinalPosition
	}
	f.request.Cursor, f.request.Since = page.Cursor, nil
}
