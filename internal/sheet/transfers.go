package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// readTransfers makes rows of the payments in a pain.001 file. A row's number is the line on which its payment starts.
func readTransfers(source io.Reader, n *network.Network, o Options) (payments []Payment, notes []string, err error) {
	if o.Worksheet != "" || o.Ignore != nil || o.Release != 0 {
		return nil, nil, errors.New("a pain.001 file has its own dates and no columns, so leave out --release-at, --worksheet and --ignore-column")
	}
	now, dated := o.clocks(), 0
	var sums totals
	problems := &Problems{unit: "line"}
	header := iso20022.ReadTransfers(source, func(t iso20022.Transfer) error {
		if t.Currency != n.Currency.Code() {
			return fmt.Errorf("it is %w", n.Currency.Refuse(t.Currency))
		}
		p, err := transferRow(n, t, now)
		if p.Release != 0 {
			// A bank would debit on that date, and take a recall until then. The ledger can do neither.
			if dated++; dated == 1 && !o.DebitNow {
				err = cmp.Or(err, fmt.Errorf("its execution date, %s, is still ahead; run the file then, or add --debit-now to debit the payer at once, "+
					"with no recall, for payments that can be spent from their dates", words.Time(t.Execution)))
			}
		}
		if payments, sums.tally = append(payments, p), sums.plus(p.Amount); o.Report != nil {
			o.Report.Statuses = append(o.Report.Statuses, iso20022.Status{Original: t.Original})
		}
		return err
	}, problems.Add)
	if o.Report != nil {
		o.Report.Of = header
	}
	if now.err != nil {
		return nil, nil, now.err
	}
	checkRepeats(payments, problems)
	if err := cmp.Or(problems.Err(), sums.control(o, new(Problems), false)); err != nil {
		return nil, nil, err
	}
	if len(payments) == 0 {
		return nil, nil, errors.New("it has no payments")
	}
	if err := o.checkCurrency(payments); err != nil {
		return nil, nil, err
	}
	if dated > 0 {
		notes = append(notes, fmt.Sprintf("Payments whose execution date is ahead are debited now, and can be spent from that date: %d of %d.", dated, len(payments)))
	}
	return payments, notes, nil
}

func transferRow(n *network.Network, t iso20022.Transfer, now *clocks) (Payment, error) {
	p := Payment{Row: t.Line, Reference: t.Reference, Identity: Identity(t.Reference), Amount: t.Amount, PayeeName: t.PayeeName}
	uetr, badUETR := entry.ParseUETR(t.UETR)
	p.Details = entry.Details{UETR: uetr, EndToEndID: t.ForPayee(), Remittance: t.Remittance}.OrNil()
	var badFrom, badTo error
	p.From, badFrom = account(n, "DbtrAcct", t.From)
	p.To, badTo = account(n, "CdtrAcct", t.To)
	if badFrom == nil && t.Execution.After(now.at(p.From)) {
		p.Release = releaseAt(t.Execution)
	} else {
		p.PastRelease = releaseAt(t.Execution)
	}
	return p, cmp.Or(badFrom, badTo, badUETR, checkLength("RmtInf", t.Remittance), p.Details.Check(), checkLength("Cdtr/Nm", p.PayeeName))
}
