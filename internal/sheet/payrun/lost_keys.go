package payrun

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// lostKeys reports whether a look-up has said that an outpost lost keys in a restore.
func (r *Run) lostKeys(home entry.Outpost) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keysLost[home]
}

// matchLostKeys marks rows whose keys have no answer as New, unless their
// outpost holds a payment just like them that came back without its key.
func (r *Run) matchLostKeys(ctx context.Context, rows []*Row) error {
	results, err := r.ask(ctx, rows, api.MaxDescribedKeys, func(i int, key *api.LookUpKeysRequest_Key) {
		row := rows[i]
		key.Key, key.To, key.AmountMinor, key.Memo = row.Key(), r.Network.FormatAccount(row.To), int64(row.Amount), row.Memo
		if row.Memo == "" {
			key.Remittance = row.Text()
		}
	})
	if err != nil {
		return err
	}
	for i, row := range rows {
		if row.settle(New, "", "", ""); results[i].DuplicateOf != "" && !row.allowed {
			row.repeatsLostKey(results[i].DuplicateOf, results[i].Matches)
		}
	}
	return nil
}

func (r *Row) repeatsLostKey(id string, matches *api.Matches) {
	r.KeyLost = true
	r.repeats(id, "it may have been paid, since "+matches.Describe())
}

// warnOfLostKeys tells of rows that this machine may have sent, and of which a restored outpost has no record.
func (r *Run) warnOfLostKeys(rows []*Row) {
	var unknown [entry.MaxOutposts]int
	which := "was paid before the restore, and has been edited since, it"
	for _, row := range rows {
		if row.Status == New && r.keysLost[row.From.Home()] && !r.Payers.get(row.chain).None() {
			unknown[row.From.Home()]++
			if row.allowed {
				which = "was paid before the restore, then as an allowed duplicate it"
			}
		}
	}
	for home, count := range unknown {
		if count > 0 {
			r.warn("%s lost keys in a restore, and has none for %d rows that were in this run before. If one %s is paid again; compare with the payer's statement",
				r.Network.Name(entry.Outpost(home)), count, which)
		}
	}
}
