package request

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/keys"
)

// bankOpeningsAnnex is where a bank's openings have their keys. countedBanksAnnex keeps a bank apart from one of format 5 that has the same Scope.
const bankOpeningsAnnex, countedBanksAnnex = 240, 241

// BankAnnex is Annex for a key in a bank's Scope. No other bank shares the result.
func BankAnnex(key keys.Key, bank entry.Bank, n uint8) keys.Key {
	if bank.ID > entry.MaxAccountNumber {
		key = key.Annex(countedBanksAnnex)
	}
	return key.Annex(n)
}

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
	id := uint32(r.Below(1 << 32))
	ranges := make([]entry.AccountRange, r.Below(entry.MaxAccountRanges+1))
	for i := range ranges {
		ranges[i] = entry.AccountRange{First: number(), Last: number()}
	}
	return entry.Bank{ID: id, Accounts: entry.RangesOf(ranges...)}
}
