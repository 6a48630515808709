package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet"
	"meridian.example/meridian/internal/sheet/payrun"
)

// writtenSheet describes a sheet of the payments that only an old copy has.
type writtenSheet struct {
	File string `json:"file"`
	Rows int    `json:"rows"`
	// LeftOut counts the entries that a sheet can't safely pay, and Why gives the reason for each, by its id.
	LeftOut int               `json:"left_out"`
	Why     map[string]string `json:"left_out_because,omitempty"`
}

func (s *writtenSheet) describe(w io.Writer) {
	if s == nil {
		fmt.Fprintln(w, "To pay them again under their original keys, add --sheet FILE.")
		return
	}
	fmt.Fprintf(w, "%s has %d of them. Remove any that was made good in another way, and then run:\n  meridian pay --file %s --run NAME\n", s.File, s.Rows, shellQuote(s.File))
	if s.LeftOut > 0 {
		fmt.Fprintf(w, "It leaves out %d, as marked, which their senders must send again. See to the openings, deposits and freezes first.\n", s.LeftOut)
	}
}

// referencePrefix keeps an id such as mars-10 from reading as a date, which a sheet may not have as a reference.
const referencePrefix = "lost-"

// writeSheet writes the old copy's payments after the shared entries. It leaves out any that has no key, since nothing
// could tell whether that has been paid since, the rows of atomic batches, which a sheet could pay in part,
// and any that would move another holder's money.
func writeSheet(ctx context.Context, path string, r *folder.Replica, old *ledger.Ledger, accounts *holders, shared entry.Number) (s *writtenSheet, err error) {
	keys, err := old.KeysAfter(ctx, shared)
	if err != nil {
		return nil, err
	}
	status, err := accounts.outpost.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	out, n, reader := csv.NewWriter(file), r.Network, old.KeyReader()
	defer func() {
		out.Flush()
		if err = errors.Join(err, out.Error(), file.Sync(), file.Close()); err != nil {
			err = errors.Join(err, os.Remove(path))
		}
	}()
	s = &writtenSheet{File: path, Why: map[string]string{}}
	_ = out.Write([]string{"reference", "from", "to", "amount", "memo", "original_key", "release_at"}) // out keeps the error
	for first, continued := shared+1, false; ; {
		rows, err := old.Run(r.Home, first)
		if err = errors.Join(err, ctx.Err()); err != nil || len(rows) == 0 {
			return s, err
		}
		for _, row := range rows {
			key, keyed := keys[row.Number]
			var why string
			switch {
			case row.Kind == entry.Release, row.Kind == entry.Roster: // the outpost makes another by itself
				continue
			case row.Kind != entry.Payment:
				why = "it is not a payment"
			case row.Extras.Fields().Other != entry.ID{}: // as a plain payment it would leave its hold open, or its sale to be refunded again
				why = "it is a capture or a refund"
			case continued || row.Extras.More():
				why = "it is in an atomic batch"
			case !keyed:
				why = "it has no key of its own"
			default:
				if why, err = accounts.change(ctx, row.From, row.To); err != nil {
					return s, err
				}
			}
			if continued = row.Extras.More(); why != "" {
				s.LeftOut++
				s.Why[n.FormatID(row.ID())] = why
				continue
			}
			cell, err := keyCell(reader, &row, key)
			if err != nil {
				return s, err
			}
			s.Rows++
			release := "" // a time that has passed would be refused
			if at := row.ReleaseAt().UTC(); at.After(status.Clock.AsTime()) {
				release = at.Format(time.RFC3339Nano)
			}
			_ = out.Write([]string{referencePrefix + n.FormatID(row.ID()), n.FormatAccount(row.From), n.FormatAccount(row.To), words.Amount(row.Amount), sheet.MemoCell(row.Memo), cell, release})
		}
		first += entry.Number(len(rows))
	}
}

// keyCell gives the original_key of a payment. If the old copy shows that a run made the key, the cell says so, since the run may pay the same row under its other keys.
func keyCell(old *query.KeyReader, row *ledger.Row, key string) (string, error) {
	var failure error
	absent := func(err error) bool {
		if !errors.Is(err, ledger.ErrNotFound) {
			failure = errors.Join(failure, err)
		}
		return err != nil
	}
	attempt := payrun.AttemptOf(key, func(other string) string {
		if found, err := old.Find(row.From, other); absent(err) && !found.InDoubt {
			return ""
		} else if found.InDoubt || found.Refusal != 0 {
			return api.OutcomeRefused
		}
		return api.OutcomeAccepted
	})
	if paid, err := old.FindReference(key, row.To, entry.Bank{}); !absent(err) && paid.Number == row.Number || attempt > 0 {
		return sheet.RunKeyCell(key, attempt), failure
	}
	return sheet.KeyCell(key), failure
}
