package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Payment is one row of a sheet of payments.
type Payment struct {
	Row                 int
	Reference, Identity string // as written, and as compared
	From, To            entry.Account
	Amount              entry.Amount
	Memo, PayeeName     string
}

var paymentLayout = layout{columns: []string{"reference", "from", "to", "amount", "memo", "payee_name"}, required: 4, accounts: []int{1, 2}, account: 2, amount: 3, name: 5}

// Payments reads a sheet with the columns reference, from, to and amount, and
// perhaps memo and payee_name. Its notes say how any other columns and rows were taken.
// Worksheet is needed only for a workbook in which several have these columns.
func Payments(source io.Reader, worksheet string, n *network.Network) (payments []Payment, notes []string, err error) {
	t, err := openTable(source, worksheet, paymentLayout)
	if err == nil {
		notes, err = explainColumns(t)
	}
	if err == nil {
		payments, err = readPayments(t, n)
	}
	if err != nil {
		return nil, nil, err
	}
	if t.worksheet != "" {
		notes = append(notes, fmt.Sprintf("Only the worksheet %q is read.", t.worksheet))
	}
	if t.spare > 0 {
		notes = append(notes, fmt.Sprintf("Rows with no payee and no amount are left out: %d.", t.spare))
	}
	return payments, notes, nil
}

func explainColumns(t *table) (notes []string, _ error) {
	heading, err := t.findPayeeNames(t.name)
	if heading != "" {
		notes = append(notes, fmt.Sprintf("The column %q is read as payee_name, so its names are checked.", heading))
	}
	if ignored := t.ignored(); len(ignored) > 0 {
		notes = append(notes, fmt.Sprintf("These columns are ignored: %q.", ignored))
		if t.places[t.name] < 0 {
			notes = append(notes, "No column is headed payee_name, so no names are checked.")
		}
	}
	return notes, err
}

func readPayments(t *table, n *network.Network) ([]Payment, error) {
	payments := make([]Payment, 0, t.expected)
	problems := t.each(func(row int, cells []string) (entry.Amount, error) {
		p, err := readPayment(n, cells)
		if err != nil {
			return 0, err
		}
		p.Row = row
		payments = append(payments, p)
		return p.Amount, nil
	})
	checkRepeats(payments, problems)
	if problems.Count == 0 {
		checkLongNumbers(payments, problems)
	}
	switch {
	case problems.Count > 0:
		return nil, problems
	case len(payments) == 0:
		return nil, errors.New("it has a header but no payments")
	}
	return payments, nil
}

func readPayment(n *network.Network, cells []string) (Payment, error) {
	p := Payment{Reference: cells[0], Identity: Identity(cells[0]), Memo: cells[4], PayeeName: cells[5]}
	var badFrom, badTo, badAmount error
	p.From, badFrom = account(n, "from", cells[1])
	p.To, badTo = account(n, "to", cells[2])
	if p.Amount, badAmount = amount(cells[3]); badAmount == nil && p.Amount == 0 {
		badAmount = errors.New("the amount is zero; correct it, or delete the row")
	}
	return p, cmp.Or(checkReference(p.Reference, p.Identity), badFrom, badTo, badAmount, checkLength("memo", p.Memo), checkLength("payee_name", p.PayeeName))
}
