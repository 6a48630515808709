package sheet

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// Payment is one row of a sheet of payments.
type Payment struct {
	Row                 int
	Reference, Identity string // as written, and as compared
	From, To            entry.Account
	Amount              entry.Amount
	Memo, PayeeName     string
	Details             *entry.Details // nil for none
	// Marked has the details as they were written, if a number in them has lost the apostrophe that marked it as text.
	Marked *entry.Details
	// OriginalKey, if set, is the key that the payment was first sent with. It is paid under that one.
	OriginalKey string
	// KeyMaker says whether a run made that key, for the attempt OriginalAttempt at one of its rows.
	KeyMaker        Maker
	OriginalAttempt uint32
	// Mask turns the row's fingerprint into that of the request which first had OriginalKey.
	Mask    uint64
	Release ledger.ReleaseTime
	// PastRelease is an execution date that has come. The row is paid at once, but an earlier run may have paid it for release then.
	PastRelease ledger.ReleaseTime
	// OldDate says that a pay date is so long past that it may be misread. The row must not be sent, but an earlier run may have paid it.
	OldDate error
}

var paymentLayout = layout{
	columns: []string{"reference", "from", "to", "amount", "memo", "payee_name", "original_key", "release_at", "uetr", "end_to_end_id", "remittance"}, required: 4,
	accounts: []int{1, 2}, account: 2, amount: 3, name: 5, text: []int{4, 5, 10}, checked: []int{1, 2, 5}, ignorable: []int{8, 9, 10},
}

// Payments reads a sheet with the columns reference, from, to and amount, and perhaps
// memo, payee_name, original_key, release_at, uetr, end_to_end_id and remittance.
// Its notes say how any other columns and rows were taken. It also reads a pain.001 file.
func Payments(source io.Reader, n *network.Network, o Options) (payments []Payment, notes []string, err error) {
	buffered := bufio.NewReader(source)
	if start, err := buffered.Peek(buffered.Size()); err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	} else if iso20022.IsXML(start) {
		return readTransfers(buffered, n, o)
	}
	if o.DebitNow {
		return nil, nil, errors.New("--debit-now is only for a pain.001 file, and this is not one")
	} else if o.Report != nil {
		return nil, nil, errors.New("--report is only for a pain.001 file, and this is not one; use --results")
	}
	t, notes, err := openTable(buffered, paymentLayout, n.Currency, o)
	if err == nil {
		payments, err = readPayments(t, n, o.Release)
	}
	if err == nil {
		err = t.confirm()
	}
	if err == nil && t.namesCurrency() {
		err = o.checkCurrency(payments)
	}
	if err != nil {
		return nil, nil, err
	}
	if t.spare > 0 {
		notes = append(notes, fmt.Sprintf("Rows with no payee and no amount are left out: %d.", t.spare))
	}
	return payments, append(notes, releaseNotes(payments)...), nil
}

func readPayments(t *table, n *network.Network, release ledger.ReleaseTime) ([]Payment, error) {
	payments := make([]Payment, 0, t.expected)
	t.onOldDate = func(why error) { payments[len(payments)-1].OldDate = why }
	var cut cutDetails
	problems := t.each(func(row int, cells []string) (entry.Amount, error) {
		p, err := readPayment(n, cells)
		if err != nil {
			return 0, err
		}
		if release != 0 && p.Release != 0 && p.Release != release {
			return 0, errors.New("its release_at is not the time that --release-at gives every row")
		}
		cut.note(row, cells[9:11])
		p.Row, p.Release = row, cmp.Or(p.Release, release)
		payments, t.extras.payer = append(payments, p), p.From
		return p.Amount, nil
	})
	checkRepeats(payments, problems)
	checkKeys(payments, problems)
	if problems.Count == 0 {
		checkLongNumbers(payments, problems)
	}
	cut.report(problems)
	switch {
	case problems.Count > 0:
		return nil, problems
	case len(payments) == 0:
		return nil, errors.New("it has a header but no payments")
	}
	return payments, nil
}

func readPayment(n *network.Network, cells []string) (Payment, error) {
	p := Payment{Reference: cells[0], Identity: Identity(cells[0]), PayeeName: cells[5]}
	var badFrom, badTo, badAmount, badKey, badRelease error
	if badKey = p.readKey(cells[6]); badKey == nil {
		p.Memo, badKey = p.readText(cells[4])
	}
	badDetails := p.readDetails(cells[8], cells[9], cells[10])
	if cells[7] != "" {
		p.Release, badRelease = ParseRelease(cells[7])
	}
	p.From, badFrom = account(n, "from", cells[1])
	p.To, badTo = account(n, "to", cells[2])
	if p.Amount, badAmount = ParseAmount(cells[3]); badAmount == nil && p.Amount == 0 {
		badAmount = errors.New("the amount is zero; correct it, or delete the row")
	}
	return p, cmp.Or(checkReference(p.Reference, p.Identity), badFrom, badTo, badAmount, badKey, badRelease, badDetails, checkLength("memo", p.Memo), checkLength("payee_name", p.PayeeName))
}
