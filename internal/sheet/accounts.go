package sheet

import (
	"cmp"
	"io"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

var accountLayout = layout{
	columns: []string{"account", "name", "balance"}, required: 3,
	accounts: []int{0}, account: 0, amount: 2, name: 1, text: []int{1}, checked: []int{0},
}

// Accounts reads a sheet with the columns account, name and balance. Its notes say how any other columns were taken.
func Accounts(source io.Reader, n *network.Network, o Options) (openings []network.Opening, notes []string, err error) {
	t, notes, err := openTable(source, accountLayout, n.Currency, o)
	if err != nil {
		return nil, nil, err
	}
	var seen accountRows
	openings = slices.Grow(openings, t.expected)
	problems := t.each(func(row int, cells []string) (entry.Amount, error) {
		id, badAccount := account(n, "account", cells[0])
		balance, badBalance := ParseAmount(cells[2])
		if err := cmp.Or(badAccount, checkLength("name", cells[1]), badBalance); err != nil {
			return 0, err
		}
		if err := seen.add(n, id, row); err != nil {
			return 0, err
		}
		openings = append(openings, network.Opening{Account: id, Name: cells[1], Balance: balance})
		return balance, nil
	})
	if err = problems.Err(); err == nil {
		err = t.confirm()
	}
	if err != nil {
		return nil, nil, err
	}
	return openings, notes, nil
}
