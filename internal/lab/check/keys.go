package check

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
)

// standsFor reports whether a later attempt with the same key must get this one's answer. A masked row
// stands only for a request whose payee it gives all that was asked, and no later. Clients must mask for the request that they then send.
func (t *Attempt) standsFor(later *Attempt) bool {
	asked := later.Fields
	if t.Masked && t.Accepted() && t.Release <= asked.Release {
		asked.Release = t.Release
	}
	return asked == t.Fields
}

// BatchRow is a row of an accepted atomic batch. Earlier says that it had been paid before the batch was sent.
type BatchRow struct {
	Payer   entry.Account
	Number  entry.Number
	Earlier bool
}

// SawBatchKey checks the entry that a look-up gave for a batch's key under one of its payers, from format 7 on.
// That is the payer's first row that the batch itself paid, or else the payer's first row.
func (c *Checker) SawBatchKey(key string, rows []BatchRow, payer entry.Account, shown entry.Number) {
	var first, firstNew entry.Number
	for _, row := range rows {
		if row.Payer != payer {
			continue
		}
		if first = cmp.Or(first, row.Number); !row.Earlier {
			firstNew = cmp.Or(firstNew, row.Number)
		}
	}
	if want := cmp.Or(firstNew, first); shown != want {
		c.Fail(RuleRetry, "the key %s of an atomic batch names %s, and not %s", key, c.id(payer.Home(), shown), c.id(payer.Home(), want))
	}
}
