package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
)

// lookers is how many calls of LookUpKeys are on their way to one outpost at once.
const lookers = 8

var errShort = errors.New("the outpost did not answer every row")

// recall settles the rows that earlier runs have settled. It sets the others to New, at their first unused key.
func (r *Run) recall(ctx context.Context, rows []*Row, advance func(rows int)) error {
	// A row whose payer has changed is looked for under the old one first.
	var probes []*Row
	moved := map[*Row]*Row{}
	for _, row := range rows {
		if old := r.earlierPayer(row); old != row.From && row.Status == Unsettled {
			probe := row.from(old)
			probes, moved[row] = append(probes, probe), probe
		}
	}
	stuck := r.byOutpost(probes, func(batch []*Row) error { return r.follow(ctx, batch, true) })
	own := make([]*Row, 0, len(rows))
	for _, row := range rows {
		switch probe := moved[row]; {
		case probe == nil && row.Status == Unsettled, probe != nil && probe.Status == New:
			own = append(own, row)
		case probe == nil:
		case probe.ID != "":
			r.paidFromAnother(row, probe)
		default:
			row.settle(probe.Status, "", probe.Reason, probe.Message)
			row.DuplicateOf, row.KeyLost = probe.DuplicateOf, probe.KeyLost
		}
	}
	return cmp.Or(r.byOutpost(own, func(batch []*Row) error {
		defer advance(len(batch))
		return r.follow(ctx, batch, r.RetryRefused)
	}), stuck)
}

// from gives the row as another payer would have sent it.
func (r *Row) from(payer entry.Account) *Row {
	probe := &Row{Payment: r.Payment, chain: r.chain, allowed: r.allowed}
	probe.From = payer
	return probe
}

// follow goes to the end of each row's chain. With retry, a row that was only ever refused is New.
func (r *Run) follow(ctx context.Context, rows []*Row, retry bool) error {
	for _, row := range rows {
		row.Status, row.attempt, row.cancelled = Unsettled, 0, 0
	}
	if err := r.walk(ctx, rows, r.passKey); err != nil {
		return err
	}
	if err := r.findCancelled(ctx, having(Unsettled, rows)); err != nil {
		return err
	}
	var unpaid, doubted []*Row
	for _, row := range having(Unsettled, rows) {
		switch refused := row.attempt > row.cancelled; {
		case row.hasSender():
			row.attempt, row.cancelled = row.OriginalAttempt, 0
			unpaid = append(unpaid, row)
		case refused && row.Reason == ReasonInDoubt:
			unpaid, doubted = append(unpaid, row), append(doubted, row)
		case !refused || row.surelyEdited() || retry:
			unpaid = append(unpaid, row)
		default:
			row.backToRefusal()
			row.refuse(row.Reason, row.refusedBefore())
		}
	}
	if len(unpaid) > 0 && r.lostKeys(unpaid[0].From.Home()) {
		if err := r.matchLostKeys(ctx, unpaid); err != nil {
			return err
		}
	} else {
		settleAll(unpaid, New, "", "")
	}
	for _, row := range having(New, doubted) {
		r.weighDoubt(row, retry)
	}
	return nil
}

// passKey takes a row past a used key of its chain, or settles it there.
func (r *Run) passKey(row *Row, attempt uint32, answer *api.LookUpKeysResponse_Result) {
	switch {
	case answer.Outcome == api.OutcomeAccepted: // even beyond a key that ended the row, where the fifth release could pay
		row.attempt = attempt
		r.paidBefore(row, answer)
	case row.Status == Refused:
	case row.noteCancellation(answer):
		row.attempt = attempt
	case row.hasSender() && attempt == row.OriginalAttempt:
		row.attempt = attempt
		row.refuse(refusalReason(answer), "its key has a refusal, which its sender may have acted on; delete the row, and leave it to the sender")
	case row.hasSender() && marks(answer.Fingerprint, row.From, movedMemo):
		row.attempt = row.OriginalAttempt
		row.settle(Refused, "", api.ReasonPayerChanged, "its own run has given it another payer; delete the row, and leave it to that run")
	case attempt > row.attempt: // the row is next sent in the hole before it
	case marks(answer.Fingerprint, row.From, cancelledMemo):
		row.attempt, row.cancelled = attempt+1, row.cancelled+1
	default:
		row.Reason, row.edited = refusalReason(answer), !row.wasSentAs(answer.Fingerprint)
		row.attempt, row.cancelled = attempt+1, 0
	}
}

// surelyEdited reports whether a person has changed a refused row. A file that is made again may have new UETRs,
// and a refusal keeps only one fingerprint of all the fields, so nothing can tell that of a row which has one.
func (r *Row) surelyEdited() bool { return r.edited && !r.hasUETR() }

func (r *Row) hasUETR() bool { return r.Details != nil && r.Details.UETR != entry.UETR{} }

func (r *Row) refusedBefore() string {
	if r.hasUETR() {
		return "it was refused before; a row with a UETR is tried again only with --retry-refused, even if it has been edited"
	}
	return "it was refused before, and is tried again only once it is edited, or with --retry-refused"
}

// backToRefusal moves a row from its first unused key to that of its last refusal.
func (r *Row) backToRefusal() { r.attempt, r.cancelled = r.attempt-r.cancelled-1, 0 }

// recallBatch refuses an atomic run's unpaid rows if the very batch that they make was refused before.
// That left the rows' own keys unused, but giving up their reservations may then have cancelled those.
func (r *Run) recallBatch(ctx context.Context, rows []*Row) error {
	for back := uint32(0); slices.ContainsFunc(rows, func(row *Row) bool { return row.cancelled >= back }); back++ {
		sent := make([]*Row, len(rows))
		for i, row := range rows {
			sent[i] = new(*row)
			sent[i].attempt -= min(row.cancelled, back)
		}
		keys := []string{(&sender{Run: r, atomic: true}).request(sent).Key}
		if slices.ContainsFunc(rows, func(row *Row) bool { return row.Marked != nil }) { // the previous release sent the apostrophes
			for _, row := range sent {
				row.Details = cmp.Or(row.Marked, row.Details)
			}
			keys = append(keys, (&sender{Run: r, atomic: true}).request(sent).Key)
		}
		earlier, err := r.ask(ctx, slices.Repeat(rows[:1], len(keys)), len(keys), func(i int, key *api.LookUpKeysRequest_Key) { key.Key = keys[i] })
		if err != nil {
			return fmt.Errorf("%s: %w", r.Network.Name(rows[0].From.Home()), err)
		}
		if i := slices.IndexFunc(earlier, isRefused); i >= 0 {
			message := fmt.Sprintf("this atomic run was refused before (%s), and is tried again only once it is edited, or with --retry-refused", refusalReason(earlier[i]))
			settleAll(rows, Refused, reasonBatchRefused, message)
			r.warn("%s", message)
			break
		}
	}
	return nil
}

// fingerprint is what the ledger would record of the row's fields.
func (r *Row) fingerprint() uint64 {
	request := ledger.Request{Kind: entry.Payment, From: r.From, To: r.To, Amount: r.Amount, Memo: r.Memo, PayeeName: r.PayeeName, Release: r.Release, Details: r.Details}
	return request.Fingerprint()
}

// wasSentAs reports whether a fingerprint is of the row as it stands, or as it was while its execution date was ahead.
// It may also be as earlier releases sent the row: with its numbers' apostrophes, or with its text as the memo and no details.
func (r *Row) wasSentAs(fingerprint uint64) bool {
	for _, release := range []ledger.ReleaseTime{r.Release, r.date()} {
		sent := Row{Payment: r.Payment}
		if sent.Release = release; fingerprint == sent.fingerprint() {
			return true
		}
		if sent.Details = r.Marked; r.Marked != nil && fingerprint == sent.fingerprint() {
			return true
		}
		if sent.Memo, sent.Details = r.Text(), nil; fingerprint == sent.fingerprint() {
			return true
		}
	}
	return false
}

// lookUp gives the recorded answer to each row's attempt, or to one that is ahead of it. The rows are of one outpost.
func (r *Run) lookUp(ctx context.Context, rows []*Row, ahead uint32) ([]*api.LookUpKeysResponse_Result, error) {
	return r.ask(ctx, rows, api.MaxLookUps, func(i int, key *api.LookUpKeysRequest_Key) { key.Key = rows[i].key(rows[i].attempt + ahead) })
}

// ask calls LookUpKeys for so many rows at a time. Fill adds the key to each row's payer.
func (r *Run) ask(ctx context.Context, rows []*Row, perCall int, fill func(row int, key *api.LookUpKeysRequest_Key)) ([]*api.LookUpKeysResponse_Result, error) {
	return r.askAs(ctx, false, rows, perCall, fill)
}

// askAs is ask. With runKeys, each result also has the key that decides its row.
func (r *Run) askAs(ctx context.Context, runKeys bool, rows []*Row, perCall int, fill func(row int, key *api.LookUpKeysRequest_Key)) ([]*api.LookUpKeysResponse_Result, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	if err := r.beginTerm(ctx, rows[0]); err != nil {
		return nil, err
	}
	results := make([]*api.LookUpKeysResponse_Result, len(rows))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookers)
	for first := 0; first < len(rows); first += perCall {
		group.Go(func() error {
			some, home := rows[first:min(first+perCall, len(rows))], rows[0].From.Home()
			slab, request := make([]api.LookUpKeysRequest_Key, len(some)), &api.LookUpKeysRequest{Keys: make([]*api.LookUpKeysRequest_Key, len(some)), RunKeys: runKeys}
			for i, row := range some {
				slab[i].Payer, request.Keys[i] = r.Network.FormatAccount(row.From), &slab[i]
				fill(first+i, &slab[i])
			}
			response, err := RetryRateLimited(ctx, WithTimeFor(min(len(rows), lookers*perCall)+r.alongside, r.Outposts[home].LookUpKeys), request)
			if err == nil && len(response.Results) != len(request.Keys) {
				return errShort
			}
			copy(results[first:], response.GetResults())
			r.recordLookUp(home, response)
			return err
		})
	}
	return results, group.Wait()
}

// recordLookUp keeps the parts of a look-up's answer that concern the whole run.
func (r *Run) recordLookUp(home entry.Outpost, response *api.LookUpKeysResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keysLost[home] = r.keysLost[home] || response.GetKeysLostUntil() != nil
	for _, result := range response.GetResults() {
		if result.Entry != nil && result.Entry.AcceptedAt.AsTime().After(r.lastPaid) {
			r.lastPaid = result.Entry.AcceptedAt.AsTime()
		}
	}
}

// paidBefore settles a row whose reference has been paid. Another memo makes it
// another payment, as April's salary is. The payee's name was only a check.
func (r *Run) paidBefore(row *Row, paid *api.LookUpKeysResponse_Result) {
	e := paid.Entry
	var differences []string
	if e.GetAmountMinor() != int64(row.Amount) {
		differences = append(differences, "for "+words.Amount(e.GetAmountMinor()))
	}
	if e.GetTo() != r.Network.FormatAccount(row.To) {
		differences = append(differences, "to "+e.GetTo())
	}
	differences = append(differences, otherWords(row, e)...)
	if difference := otherRelease(row, e); difference != "" && !r.paidLater(row, paid) {
		differences = append(differences, difference)
	}
	if len(differences) == 0 {
		row.settle(Replayed, e.GetId(), "", "")
		return
	}
	row.settle(Refused, e.GetId(), api.ReasonKeyReused, conflictMessage(e.GetId(), strings.Join(differences, " ")))
}

func conflictMessage(id, difference string) string {
	return fmt.Sprintf("this reference was already paid as %s, but %s", id, difference)
}
