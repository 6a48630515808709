package keying

import (
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/streamstore"
)

// A cancelled key has a refusal with no fields, which every request under that key replays. Unlike other
// refusals it stands in a last disk's tail too, since a till may have taken cash on the strength of it.

// Cancel makes sure that a payer's key pays nothing from now on. It gives the key's entry if there is one.
func (ix *Index) Cancel(key *keys.Key) (request.Answer, error) {
	record, found, err := ix.Find(key)
	if err != nil || found && record.Code == 0 {
		return request.Answer{Outcome: request.Accepted, Replayed: true, Number: entry.Number(record.Number)}, err
	}
	settled, doubted := found && unpackRefusal(record.Number).mark == 0, ix.InDoubt(record)
	if found && !settled && !doubted { // this is a tail, whose refusals will be in doubt and then give way to their successors
		*key = key.Successor()
		if record, settled, err = ix.Get(key); err != nil {
			return request.Answer{}, err
		}
	}
	if !settled {
		record = keys.Record{Code: uint8(request.Cancelled)}
		ix.Put(key, record)
	}
	stands, err := ix.RefusalStands(key.Scope(), key, record)
	if stands && err == nil && !ix.cancelled(record) && ix.Format.Get() >= formats.V6 { // a refusal speaks only for its own request, and the key may have paid another
		var lost bool
		lost, err = ix.mayHaveLostKey(key.Scope())
		stands = !lost
	}
	if !stands || err != nil {
		return request.Answer{Outcome: request.Invalid, Reason: request.KeyInDoubt}, err
	}
	return request.Answer{Outcome: request.Refused, Reason: request.Cancelled, Replayed: settled}, nil
}

// cancelled reports whether a record is a cancellation. A batch that was refused for a cancelled row has the same code, but has fields.
func (ix *Index) cancelled(record keys.Record) bool {
	return request.Reason(record.Code) == request.Cancelled && (record.Fields == 0 || ix.Format.Get() < formats.V6)
}

// mostKeylessCredits bounds the blocks that one answer decodes under the ledger's lock. Beyond it, an account's cancelled keys are in doubt.
// It decides answers, so it is part of the format.
const mostKeylessCredits = 64

// mayHaveLostKey reports whether an entry that an account asked for may have lost its key. It needs the read lock.
func (ix *Index) mayHaveLostKey(scope entry.Account) (bool, error) {
	may, err := ix.AskedForAny(ix.Streams.View, ix.Keyless.Ranges, scope)
	if errors.Is(err, disk.ErrCold) {
		if may, told := ix.Streams.Told.MayHaveLostKey(scope, ix.Keyless.Generation); told {
			return may, nil
		}
	}
	return may, err
}

// AskedForAny reports whether an account may have asked for an own entry in some ranges. It needs no lock.
func (ix *Index) AskedForAny(view *streamstore.View, ranges []entry.Range, scope entry.Account) (bool, error) {
	credits := 0
	for _, numbers := range ranges {
		for p, err := range view.Postings(ix.Home, scope, numbers, false) {
			if credits++; err != nil || ix.mayHaveAskedFor(scope, &p.Entry) || credits > mostKeylessCredits {
				return true, err
			}
		}
	}
	return false, nil
}

// mayHaveAskedFor reports whether a request under one of an account's keys could have made an entry that names the account.
func (ix *Index) mayHaveAskedFor(scope entry.Account, e *entry.Entry) (may bool) {
	if ix.Format.Get() < formats.V6 { // which overlooks deposits
		return e.From == scope || e.Reserves() < 0
	}
	request.Origins(e, func(r request.Request) { may = may || r.Scope() == scope })
	return may
}
