package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	accounts "meridian.example/meridian/internal/base/table"
)

// holderLayout has no amounts: no heading is read as its second column's.
var holderLayout = layout{columns: []string{"account", "-"}, required: 1, accounts: []int{0}, account: 0, amount: 1, name: 1}

// Holders reads the column account of a sheet, such as the one that opened those accounts. It passes over a Total row.
func Holders(source io.Reader, n *network.Network) (holders []entry.Account, notes []string, _ error) {
	t, err := findTable(source, "", holderLayout, n.Currency)
	if err != nil {
		return nil, nil, err
	}
	var problems Problems
	var seen accountRows
	cells := make([]string, len(t.columns))
	for r := range t.records {
		err := cmp.Or(r.err, t.pick(cells, r.cells))
		if err == nil && namesNoHolder(r.cells, cells[0]) {
			continue
		}
		id, badAccount := account(n, "account", cells[0])
		if err = cmp.Or(err, r.unclear, badAccount); err == nil {
			err = seen.add(n, id, r.row)
		}
		if holders = append(holders, id); err != nil {
			problems.Add(r.row, err)
		}
	}
	if err := problems.Err(); err != nil {
		return nil, nil, err
	} else if holders == nil {
		return nil, nil, errors.New("it has no accounts")
	}
	if t.worksheet != "" {
		notes = append(notes, t.worksheetNote())
	}
	return holders, notes, nil
}

// namesNoHolder reports whether a row is empty, is labelled as a total, or has only a sum beside its empty account.
func namesNoHolder(record []string, account string) bool {
	if slices.ContainsFunc(record, saysOnlyTotal) {
		return !slices.ContainsFunc(record, mentionsAccount.MatchString)
	}
	if account != "" {
		return false
	}
	filled := slices.DeleteFunc(slices.Clone(record), isNothing)
	return len(filled) == 0 || len(filled) == 1 && resemblesAmount(filled[0])
}

// accountRows finds an account that a sheet has twice.
type accountRows struct{ rowOf accounts.Table[int32] }

func (a *accountRows) add(n *network.Network, id entry.Account, row int) error {
	first := a.rowOf.At(id)
	if *first != 0 {
		return fmt.Errorf("%s is also in row %d", n.FormatAccount(id), *first)
	}
	*first = int32(row)
	return nil
}
