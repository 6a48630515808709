package payrun

import (
	"context"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// maxOtherPayers bounds the look-ups under other payers, which number rows times payers if many pay
// one payee the same sum with the same memo. A million take a few seconds.
const maxOtherPayers = 1_000_000

// findOtherPayers refuses the New rows that this run has paid from another account, although neither Payers nor
// the outposts' references say so: the payment was made before format 5, or with a holder's token.
// It looks each row's keys up under every account that has lately made the row's payment.
func (r *Run) findOtherPayers(ctx context.Context, s *search, rows []*Row, ownRows map[string]*Row) error {
	hasOthers := func(s *spelling) bool {
		return slices.ContainsFunc(s.payments, func(p recentPayment) bool { return ownRows[p.id] == nil })
	}
	var payers [entry.MaxOutposts]map[likeness][]entry.Account
	for home := range r.Outposts {
		payers[home] = map[likeness][]entry.Account{}
		for like, spellings := range s[home].found {
			if r.MayPay(like.from) == nil && slices.ContainsFunc(spellings, hasOthers) {
				payers[home][like.anyPayer()] = append(payers[home][like.anyPayer()], like.from)
			}
		}
	}
	var probes, probed []*Row
	unchecked := 0
	for _, row := range toCheck(rows) {
		candidates := orUnknown(payers[row.From.Home()], row.likeness().anyPayer())
		if len(probes)+len(candidates) > maxOtherPayers {
			unchecked++
			continue
		}
		for _, payer := range candidates {
			if payer != row.From {
				probes, probed = append(probes, row.from(payer)), append(probed, row)
			}
		}
	}
	if unchecked > 0 {
		r.warn("so many accounts have made the same payments that, for %d rows, a changed payer is noticed only through the record in --runs-dir", unchecked)
	}
	err := r.byOutpost(probes, func(batch []*Row) error { return r.follow(ctx, batch, true) })
	for i, probe := range probes {
		if probe.ID != "" {
			r.paidFromAnother(probed[i], probe)
		} else if probe.KeyLost && probed[i].Status == New && probe.hasReference() { // a restore lost that payment's reference with its key
			probed[i].settle(Refused, "", probe.Reason, probe.Message+", from "+r.Network.FormatAccount(probe.From))
			probed[i].DuplicateOf, probed[i].KeyLost = probe.DuplicateOf, true
		}
	}
	return err
}

func (r *Run) paidFromAnother(row, probe *Row) {
	row.settle(Refused, probe.ID, api.ReasonKeyReused, conflictMessage(probe.ID, "from "+r.Network.FormatAccount(probe.From)))
}

// refuseNewPayers deals with a run that began with other Payers, as a paid row that these lack shows. The ledger doesn't know every
// row that has changed its payer since, so this refuses the New rows of accounts that have had no part in the run.
//
// It reads the books before this command signs any: a signature whose answer was lost looks like an earlier command's.
func (r *Run) refuseNewPayers(ctx context.Context, rows []*Row, reserved *[entry.MaxOutposts][]*reservation) error {
	if !slices.ContainsFunc(rows, func(row *Row) bool {
		return row.Status == Replayed && !row.hasSender() && r.Payers.get(row.chain).None()
	}) {
		return nil
	}
	if err := r.reserve(ctx, reserved, false); err != nil {
		return err
	}
	known := map[entry.Account]bool{}
	for _, row := range rows {
		if row.Status != New || row.attempt > 0 || !r.Payers.get(row.chain).None() {
			known[row.From] = true
		}
	}
	for _, v := range slices.Concat(reserved[:]...) { // an interrupted command has signed for the rows that it never sent
		if slices.ContainsFunc(v.books[:], func(b book) bool { return b.holder == theseRows || b.holder == moreRows }) {
			known[v.owner.From] = true
		}
	}
	for _, row := range toCheck(rows) {
		if !known[row.From] {
			row.settle(Refused, "", ReasonRecordMissing, "its payer is new to the run, and another account may have paid it")
		}
	}
	return nil
}
