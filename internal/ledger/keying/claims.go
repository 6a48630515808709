package keying

import (
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// A row that pays a lost request again lacks that request's payee name and its wait, so it brings the request's fingerprint along.
// An operator's or a gateway's is believed. A holder could have a cent pass for a gateway's whole order, so from Format7 on
// the fingerprint of a holder or a bank is only a claim. It is checked against the request that later comes with it.

// claimAnnex has the claimed fingerprint of an accepted row, and the row's release in place of a number.
const claimAnnex = 252

// claimCode keeps that number from being read as an entry's.
const claimCode = uint8(request.KeyReused)

// RecordClaim keeps the claim of a row that has been accepted under a key, if it has one.
func (ix *Index) RecordClaim(key *keys.Key, row *request.Logged) {
	if row.Claim != 0 && !row.Release.IsWait() {
		ix.Put(new(key.Annex(claimAnnex)), keys.Record{Fields: row.Claim, Number: uint64(row.Release), Code: claimCode})
	}
}

// isClaimed reports whether a key has paid a row that claims to stand for a request, and that gives the payee all that the request would, no later.
func (ix *Index) isClaimed(key *keys.Key, paid keys.Record, r *request.Logged) (bool, error) {
	if paid.Code != 0 || ix.Format.Get() < formats.V7 {
		return false, nil
	}
	claim, found, err := ix.Get(new(key.Annex(claimAnnex)))
	if err != nil || !found || claim.Fields != r.Fields {
		return false, err
	}
	row, latest := r.Request, r.Release
	if latest.IsWait() {
		due, _ := latest.From(ix.Stamps.Reading) // 0 for a wait that would be refused
		latest = request.ReleaseTime(due)
	}
	row.PayeeName, row.Release = "", request.ReleaseTime(claim.Number)
	return row.Release <= latest && row.Fingerprint() == paid.Fields, nil
}
