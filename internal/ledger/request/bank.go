package request

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// bankOpeningsAnnex is where a bank's openings have their keys, in the scope of the account whose number is the bank's ID.
const bankOpeningsAnnex = 240

func appendBank(dst []byte, b entry.Bank) []byte {
	ranges := slices.Collect(b.Accounts.All)
	dst = wire.Uint(wire.Uint(dst, b.ID), len(ranges))
	for _, r := range ranges {
		dst = wire.Uint(wire.Uint(dst, r.First), r.Last)
	}
	return dst
}

func readBank(r *wire.Reader) entry.Bank {
	number := func() uint32 { return uint32(r.Below(entry.MaxAccountNumber + 1)) }
	id := number()
	ranges := make([]entry.AccountRange, r.Below(entry.MaxAccountRanges+1))
	for i := range ranges {
		ranges[i] = entry.AccountRange{First: number(), Last: number()}
	}
	return entry.Bank{ID: id, Accounts: entry.RangesOf(ranges...)}
}
