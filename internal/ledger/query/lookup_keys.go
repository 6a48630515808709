package query

import (
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// KeysAfter gives the keys of the outpost's own payments after a number. A payment has none if a restore has lost it, or
// if its only key is that of an atomic batch. Batches has the other keys of those payments, which are atomic batches'.
// This reads every key, and holds up Apply meanwhile, so it is for a stopped copy.
func (qs *Queries) KeysAfter(ctx context.Context, after entry.Number) (own map[entry.Number]string, batches map[entry.Number][]string, err error) {
	type scoped struct {
		payer entry.Account
		text  string
	}
	var candidates []scoped
	qs.mu.RLock()
	err = qs.keys.Scan(func(k *keys.Key, r keys.Record) error {
		// A key whose first entry was dropped may have paid a later one since.
		if n, held := qs.keys.Drops.Number(r.Number); r.Code == 0 && (n > after || !held) && request.ValidKey(k.Text()) {
			candidates = append(candidates, scoped{k.Scope(), k.Text()})
		}
		return ctx.Err()
	})
	qs.mu.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	// A key whose fingerprint is not its entry's is that of a request with a payee name, or else a batch's.
	type otherKey struct {
		text        string
		fingerprint uint64
	}
	own, others, uses, reader := map[entry.Number]string{}, map[entry.Number]otherKey{}, map[otherKey]int{}, qs.KeyReader()
	texts := map[entry.Number][]string{}
	for _, c := range candidates {
		found, err := reader.Find(c.payer, c.text)
		if err = errors.Join(err, ctx.Err()); err != nil && !errors.Is(err, ErrNotFound) {
			return nil, nil, err
		}
		rows := []Row{found.Row}
		if err := qs.AddDetails(rows, nil); err != nil {
			return nil, nil, err
		}
		switch row := rows[0]; {
		case err != nil || found.Refusal != 0 || row.Number <= after || row.Kind != entry.Payment || row.From != c.payer:
		case hasOnlyFieldsOf(&row, found.Fingerprint):
			own[row.Number] = c.text
		default:
			texts[row.Number] = append(texts[row.Number], c.text)
			key := otherKey{c.text, found.Fingerprint}
			switch earlier, second := others[row.Number]; { // then they are a batch's and its row's
			case !second || isBatchOf(&row, key.text, earlier.fingerprint):
			case isBatchOf(&row, earlier.text, key.fingerprint):
				continue
			default: // nothing tells which is which
				uses[key]++
			}
			others[row.Number] = key
			uses[key]++
		}
	}
	// A batch's key is kept at the first row of each of its payers, and its other rows have none.
	named := map[entry.Number]string{}
	for n, key := range others {
		view := qs.current().view
		e, _, err := view.Get(qs.Home, n)
		next, _, nextErr := view.Get(qs.Home, n+1)
		if err := errors.Join(err, nextErr); err != nil {
			return nil, nil, err
		}
		_, hasOwn := own[n+1]
		_, hasOther := others[n+1]
		if _, plain := own[n]; !plain && uses[key] == 1 && !e.Extras.More() && (hasOwn || hasOther || !mayBeUnmarkedBatch(&e, &next)) {
			named[n] = key.text
		}
	}
	for n, text := range named {
		own[n] = text
	}
	batches = map[entry.Number][]string{}
	for n, key := range own {
		if rest := slices.DeleteFunc(texts[n], func(text string) bool { return text == key }); len(rest) > 0 {
			batches[n] = rest
		}
	}
	return own, batches, nil
}

func requestFor(row *Row) request.Request {
	r := request.For(&row.Entry)
	r.Details = row.Details.OrNil()
	return r
}

// hasOnlyFieldsOf reports whether a fingerprint is that of a single payment that gave nothing but its entry's fields and details.
func hasOnlyFieldsOf(e *Row, fingerprint uint64) bool {
	atTime, afterWait := requestFor(e), requestFor(e)
	if release := e.ReleaseAt(); release != 0 {
		atTime.Release, afterWait.Release = request.ReleaseAt(release), request.ReleaseAfter(release.Sub(e.AcceptedAt))
	}
	return fingerprint == atTime.Fingerprint() || fingerprint == afterWait.Fingerprint()
}

// isBatchOf reports whether a fingerprint is that of the batch in which a sheet of lost payments sends an entry under a key.
func isBatchOf(e *Row, key string, fingerprint uint64) bool {
	row := requestFor(e)
	if release := e.ReleaseAt(); release != 0 {
		row.Release = request.ReleaseAt(release)
	}
	return fingerprint == xxh3.HashSeed(keys.AppendText(row.AppendFields(nil), key), request.BatchSeed)
}

// mayBeUnmarkedBatch reports whether two entries could begin one payer's atomic batch from before Format5, when no entry had extra fields.
func mayBeUnmarkedBatch(first, second *entry.Entry) bool {
	return second.Kind == entry.Payment && second.From == first.From && second.AcceptedAt == first.AcceptedAt && first.Extras.None() && second.Extras.None()
}
