package lost

import (
	"context"
	"encoding/csv"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet"
	"meridian.example/meridian/internal/sheet/payrun"
)

const inAtomicBatch = "it is in an atomic batch"

// Sheet describes a sheet of the payments that only an old copy has.
type Sheet struct {
	File string `json:"file"`
	Rows int    `json:"rows"`
	// LeftOut counts the entries that a sheet can't safely pay, and Why gives the reason for each, by its id.
	LeftOut int               `json:"left_out"`
	Why     map[string]string `json:"left_out_because,omitempty"`
}

// writeSheet writes the old copy's payments after the shared entries. It leaves out any that has no key, since nothing
// could tell whether that has been paid since, the rows of atomic batches, which a sheet could pay in part,
// and any that would move another holder's money.
func writeSheet(ctx context.Context, path string, r *folder.Replica, old *ledger.Ledger, accounts *holders, shared entry.Number) (s *Sheet, err error) {
	keys, batches, err := old.KeysAfter(ctx, shared)
	if err != nil {
		return nil, err
	}
	cells, err := keyCells(ctx, old, r.Home, shared, keys)
	if err != nil {
		return nil, err
	}
	status, err := accounts.outpost.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	columns, err := sheetColumns(old, r.Home, shared)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	out, n := csv.NewWriter(file), r.Network
	defer func() {
		out.Flush()
		if err = errors.Join(err, out.Error(), file.Sync(), file.Close()); err != nil {
			err = errors.Join(err, os.Remove(path))
		}
	}()
	reader := old.KeyReader()
	s = &Sheet{File: path, Why: map[string]string{}}
	_ = out.Write(columns) // out keeps the error
	for first, continued := shared+1, false; ; {
		rows, err := old.Run(r.Home, first)
		if err = errors.Join(err, ctx.Err()); err != nil || len(rows) == 0 {
			return s, err
		}
		if err := old.AddDetails(rows, nil); err != nil {
			return s, err
		}
		for _, row := range rows {
			cell, keyed := cells[row.Number]
			why := whyNotPlain(&row.Entry, continued)
			switch continued = row.Extras.More(); {
			case madeByOutpost(&row.Entry):
				continue
			case why != "":
			case !keyed:
				why = "it has no key of its own"
			case slices.ContainsFunc(batches[row.Number], func(batch string) bool {
				return !payrun.IsOwnBatch(n, batch, keys[row.Number], &row.Entry, row.Details)
			}):
				why = inAtomicBatch // whose sender may cancel the batch's key alone
			default:
				if why, err = accounts.change(ctx, row.From, row.To); err != nil {
					return s, err
				}
			}
			if why != "" {
				s.LeftOut++
				s.Why[n.FormatID(row.ID())] = why
				continue
			}
			s.Rows++
			again, release := request.For(&row.Entry), "" // a time that has passed would be refused
			again.Details = row.Details.OrNil()
			if at := row.ReleaseAt().UTC(); at.After(status.Clock.AsTime()) {
				again.Release, release = ledger.ReleaseAt(row.ReleaseAt()), at.Format(time.RFC3339Nano)
			}
			sent, err := reader.Find(row.From, keys[row.Number])
			if err != nil {
				return s, err
			}
			cell = sheet.WithMask(cell, sent.Fingerprint^again.Fingerprint())
			_ = out.Write([]string{
				sheet.LostPrefix + n.FormatID(row.ID()), n.FormatAccount(row.From), n.FormatAccount(row.To), words.Amount(row.Amount), sheet.MemoCell(row.Memo), cell, release,
				row.Details.UETR.String(), sheet.MemoCell(row.Details.EndToEndID), sheet.MemoCell(row.Details.Remittance),
			}[:len(columns)])
		}
		first += entry.Number(len(rows))
	}
}

// sheetColumns has those of details only if an entry after the shared ones has any.
func sheetColumns(old *ledger.Ledger, home entry.Outpost, shared entry.Number) ([]string, error) {
	columns := []string{"reference", "from", "to", "amount", "memo", "original_key", "release_at"}
	for first := shared + 1; ; {
		rows, err := old.Run(home, first)
		if err != nil || len(rows) == 0 {
			return columns, err
		} else if slices.ContainsFunc(rows, func(row ledger.Row) bool { return row.Extras.Detailed() }) {
			return append(columns, "uetr", "end_to_end_id", "remittance"), nil
		}
		first += entry.Number(len(rows))
	}
}

// madeByOutpost reports whether an entry is one that nobody asks for, and that its outpost makes again by itself.
func madeByOutpost(e *entry.Entry) bool { return e.Kind == entry.Release || e.Kind == entry.Roster }

// whyNotPlain says why no row of a sheet can stand for an entry, or gives "". Continued says that the entry before it has More.
func whyNotPlain(e *entry.Entry, continued bool) string {
	switch {
	case e.Kind != entry.Payment:
		return "it is not a payment"
	case e.RequestOf() != entry.ID{}: // as a plain payment it would leave the request to be paid again
		return "it pays a request"
	case e.Extras.Fields().Other != entry.ID{}: // as a plain payment it would leave its hold open, or its sale to be refunded again
		return "it is a capture or a refund"
	case continued || e.Extras.More():
		return inAtomicBatch
	}
	return ""
}

// keyCells gives the original_key of each payment after the shared entries that has a key. If the old copy shows that a run
// made the key, the cell says so, since that run may pay the same row under its other keys.
func keyCells(ctx context.Context, old *ledger.Ledger, home entry.Outpost, shared entry.Number, keys map[entry.Number]string) (cells map[entry.Number]string, err error) {
	attempts, reserved, reader := map[entry.Number]uint32{}, map[uint64]entry.Number{}, old.KeyReader()
	var block []ledger.Row
	for _, n := range slices.Sorted(maps.Keys(keys)) {
		if len(block) == 0 || block[len(block)-1].Number < n {
			if block, err = old.Run(home, n); err != nil {
				return nil, err
			}
		}
		payer, failure := block[n-block[0].Number].From, ctx.Err()
		attempt := payrun.AttemptOf(keys[n], func(other string) string {
			switch found, err := reader.Find(payer, other); {
			case found.InDoubt || found.Refusal != 0:
				return api.OutcomeRefused
			case err == nil:
				return api.OutcomeAccepted
			case !errors.Is(err, ledger.ErrNotFound):
				failure = err
			}
			return ""
		})
		if failure != nil {
			return nil, failure
		}
		if attempt > 0 { // which proves no run, since a client may count its keys up
			attempts[n], reserved[payrun.Signature(payer, keys[n])] = attempt, n
		}
	}
	runs, err := old.TracesOfRuns(ctx, shared, reserved)
	cells = make(map[entry.Number]string, len(keys))
	for n, key := range keys {
		switch ofStaff, ofRun := runs[n]; {
		case !ofRun || !sheet.IsRunKey(key):
			cells[n] = sheet.KeyCell(key)
		case ofStaff:
			cells[n] = sheet.RunKeyCell(sheet.StaffRun, key, attempts[n])
		default:
			cells[n] = sheet.RunKeyCell(sheet.PrivateRun, key, attempts[n])
		}
	}
	return cells, err
}
