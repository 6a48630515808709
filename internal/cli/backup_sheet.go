package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet"
)

// writtenSheet describes a sheet of the payments that only an old copy has.
type writtenSheet struct {
	File string `json:"file"`
	Rows int    `json:"rows"`
	// LeftOut counts the entries that are not single payments with keys.
	LeftOut int `json:"left_out"`
}

func (s *writtenSheet) describe(w io.Writer) {
	if s == nil {
		fmt.Fprintln(w, "To pay them again under their original keys, add --sheet FILE.")
		return
	}
	fmt.Fprintf(w, "%s has %d of them. Remove any that was made good in another way, and then run:\n  meridian pay --file %s --run NAME\n", s.File, s.Rows, shellQuote(s.File))
	if s.LeftOut > 0 {
		fmt.Fprintf(w, "It leaves out %d that are not payments, belong to atomic batches or have lost their keys. Their senders must send those again.\n", s.LeftOut)
	}
}

// writeSheet writes the old copy's payments after the shared entries. It leaves out any that has no key, since nothing
// could tell whether that has been paid since, and the rows of atomic batches, which a sheet could pay in part.
func writeSheet(ctx context.Context, path string, r *folder.Replica, old *ledger.Ledger, shared entry.Number) (s *writtenSheet, err error) {
	keys, err := old.KeysAfter(ctx, shared)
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
	s = &writtenSheet{File: path}
	_ = out.Write([]string{"reference", "from", "to", "amount", "memo", "original_key"}) // out keeps the error
	for first, continued := shared+1, false; ; {
		rows, err := old.Run(r.Home, first)
		if err = errors.Join(err, ctx.Err()); err != nil || len(rows) == 0 {
			return s, err
		}
		for _, row := range rows {
			key, keyed := keys[row.Number]
			inBatch := continued || row.Extras.More()
			if continued = row.Extras.More(); !keyed || inBatch {
				s.LeftOut++
				continue
			}
			s.Rows++
			_ = out.Write([]string{n.FormatID(row.ID()), n.FormatAccount(row.From), n.FormatAccount(row.To), words.Amount(row.Amount), sheet.MemoCell(row.Memo), sheet.KeyCell(key)})
		}
		first += entry.Number(len(rows))
	}
}
