package payrun

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/google/uuid"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/sheet"
)

// chainID stands for a run and a reference.
type chainID [16]byte

func (c chainID) key(attempt uint32) string {
	key := uuid.UUID(c)
	binary.BigEndian.PutUint32(key[12:], binary.BigEndian.Uint32(key[12:])^attempt)
	return key.String()
}

// Key is the key of the row's latest attempt. Unless the sheet gave it, it has the shape of a UUID, which outposts store in 16 bytes.
func (r *Row) Key() string { return r.key(r.attempt) }

func (r *Row) key(attempt uint32) string {
	switch {
	case r.KeyMaker != sheet.AnyClient:
		return chainID(uuid.MustParse(r.OriginalKey)).key(r.OriginalAttempt ^ attempt)
	case attempt == 0 && r.hasSender():
		return r.OriginalKey
	}
	return r.chain.key(attempt)
}

// hasSender reports whether someone else holds the row's key, and may retry or cancel it. Such a row is paid under no other key,
// and the run never uses that key up.
func (r *Row) hasSender() bool { return r.OriginalKey != "" }

// hasReference reports whether the start of the row's keys stands for a run and a reference.
func (r *Row) hasReference() bool { return !r.hasSender() || r.KeyMaker != sheet.AnyClient }

// claimsReference reports whether the ledger is to keep the row's reference among those of the token that pays it.
func (r *Row) claimsReference() bool { return !r.hasSender() || r.KeyMaker == sheet.StaffRun }

// Signature is the fingerprint of the refusal with which a run reserves the payment of the row that has this key.
func Signature(payer entry.Account, key string) uint64 {
	return (&Row{Payment: unpayable(payer, signature(&Row{chain: chainID(uuid.MustParse(key))}))}).fingerprint()
}

// AttemptOf gives the attempt that an accepted key would be in a run's chain, or 0 if it follows no chain of refusals.
// Outcome gives the answer to another key of the same payer, or "".
func AttemptOf(key string, outcome func(key string) string) (attempt uint32) {
	if !sheet.IsRunKey(key) {
		return 0
	}
	// Clearing a bit of the attempt's number gives an earlier attempt, and setting one gives a key that was never sent.
	from := chainID(uuid.MustParse(key))
	for bit := uint32(1); bit <= sheet.MaxAttempt; bit <<= 1 {
		switch outcome(from.key(bit)) {
		case api.OutcomeAccepted:
			return 0
		case api.OutcomeRefused:
			attempt |= bit
		}
	}
	for earlier := range attempt {
		if outcome(from.key(attempt^earlier)) != api.OutcomeRefused {
			return 0
		}
	}
	return attempt
}

// attemptOf undoes key.
func (r *Row) attemptOf(key string) (uint32, error) {
	first := uuid.MustParse(r.key(0))
	id, err := uuid.Parse(key)
	return binary.BigEndian.Uint32(first[12:]) ^ binary.BigEndian.Uint32(id[12:]), err
}

// walk shows visit the used keys of each row's chain, in order, up to one that was accepted. The rows are of one outpost.
//
// A chain has a hole if a key was sent by hand after a restore had forgotten the refusals before it.
// So a restored outpost is asked for the key that decides each row, and the walk ends there.
func (r *Run) walk(ctx context.Context, rows []*Row, visit func(row *Row, attempt uint32, answer *api.LookUpKeysResponse_Result)) error {
	if len(rows) == 0 {
		return nil
	}
	if err := r.beginTerm(ctx, rows[0]); err != nil {
		return err
	}
	// A span is the attempts of one row that a round looks up.
	type span struct {
		row                    *Row
		first, count, deciding uint32
	}
	spans := make([]span, len(rows))
	for i, row := range rows {
		spans[i] = span{row: row, count: 1}
	}
	for holes := r.terms[rows[0].From.Home()].restored(); len(spans) > 0; holes = false {
		asked, attempts := make([]*Row, 0, len(spans)), make([]uint32, 0, len(spans))
		for _, s := range spans {
			for i := range s.count {
				asked, attempts = append(asked, s.row), append(attempts, s.first+i)
			}
		}
		answers, err := r.askAs(ctx, holes, asked, api.MaxLookUps, func(i int, key *api.LookUpKeysRequest_Key) { key.Key = asked[i].key(attempts[i]) })
		if err != nil {
			return err
		}
		next := spans[:0]
		for _, s := range spans {
			if key := answers[0].DecidingKey; key != "" && s.row.hasReference() {
				if s.deciding, err = s.row.attemptOf(key); err != nil {
					return err
				}
			}
			paid, last, reach := false, s.first+s.count-1, s.row.OriginalAttempt
			for i, answer := range answers[:s.count] {
				if attempt := s.first + uint32(i); isUsed(answer) && !paid {
					visit(s.row, attempt, answer)
					paid, reach = answer.Outcome == api.OutcomeAccepted, max(reach, attempt+1)
				}
			}
			switch answers = answers[s.count:]; {
			case paid:
			case last < reach:
				next = append(next, span{s.row, last + 1, reach - last, s.deciding})
			case last < s.deciding:
				next = append(next, span{s.row, s.deciding, 1, s.deciding})
			}
		}
		spans = next
	}
	return nil
}

// noteCancellation refuses a row for good if CancelPayment has used up a key of it. Only that refusal records no fields.
func (r *Row) noteCancellation(answer *api.LookUpKeysResponse_Result) bool {
	switch {
	case answer.Reason == api.OutcomeCancelled:
		r.refuse(api.OutcomeCancelled, "its key was cancelled, so no run pays it; delete the row, and pay it under a new reference only if it is owed after all")
	case answer.InDoubt && answer.Fingerprint == 0:
		r.settle(Refused, "", ReasonInDoubt, "its key was cancelled, but it may have been paid before a restore; look in the payer's statement, and delete the row")
	default:
		return false
	}
	return true
}

// findCancelled refuses the rows that were cancelled through a key which doesn't show it: one that had a refusal already, or lies beyond a hole.
func (r *Run) findCancelled(ctx context.Context, rows []*Row) error {
	rows = slices.DeleteFunc(rows, func(row *Row) bool {
		return !row.hasReference() || row.attempt == 0 && !r.terms[row.From.Home()].restored()
	})
	answers, err := r.ask(ctx, rows, api.MaxLookUps, func(i int, key *api.LookUpKeysRequest_Key) { key.Key, _ = request.RowCancellation(rows[i].Key()) })
	if err != nil {
		return err
	}
	for i, row := range rows {
		if row.noteCancellation(answers[i]) && row.attempt > 0 {
			row.attempt--
		}
	}
	return nil
}

// fillHoles uses up the attempts before each original key of a run, whose refusals a restore has forgotten. That run then
// can't pay under one of them, and finds the key. If it has paid first, the row is settled.
func (r *Run) fillHoles(ctx context.Context, rows []*Row) error {
	rows = slices.DeleteFunc(rows, func(row *Row) bool { return row.OriginalAttempt == 0 })
	return r.byOutpost(rows, func(batch []*Row) error {
		var markers []*Row
		for _, row := range batch {
			for attempt := range row.OriginalAttempt {
				markers = append(markers, &Row{Payment: unpayable(row.From, cancelledMemo), chain: chainID(uuid.MustParse(row.key(0))), attempt: attempt})
			}
		}
		for some := range slices.Chunk(markers, api.MaxBatch) {
			if _, err := r.useUp(ctx, some); err != nil {
				return err
			}
		}
		return r.follow(ctx, batch, false)
	})
}
