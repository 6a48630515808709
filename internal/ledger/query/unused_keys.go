package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// UnusedKeys says for which requests' payers and keys KeyReader.Find is sure to find nothing at all. The keys must be valid.
// It is several times as quick as finding each, and nearly all the keys of a new sheet are unused.
func (qs *Queries) UnusedKeys(requests []request.Request) []bool {
	n := len(requests)
	unused := qs.keys.Unused(2*n, qs.mu.RLocker(), func(i int) keys.Key {
		if i < n {
			return keys.Make(requests[i].From, requests[i].Key)
		}
		return keys.Make(entry.NewAccount(qs.Home, 0), requests[i-n].Key)
	})
	for i := range n {
		unused[i] = unused[i] && unused[n+i]
	}
	return unused[:n]
}

// UnusedReferences is the same for FindReference, and the requests' keys and payees.
func (qs *Queries) UnusedReferences(requests []request.Request, bank entry.Bank) []bool {
	return qs.keys.Unused(len(requests), qs.mu.RLocker(), func(i int) keys.Key {
		stem, _ := request.StemOf(requests[i].Key) // with none, FindReference finds nothing either
		return keying.ReferenceOf(stem, requests[i].To, bank)
	})
}
