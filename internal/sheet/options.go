package sheet

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/ledger"
)

// Options is what the clerk says about a sheet. The zero value reads any sheet that leaves no doubt.
type Options struct {
	// Worksheet is needed only for a workbook in which several have the header.
	Worksheet string
	// Total, if set, is the control total: the rows must add up to it.
	Total *entry.Amount
	// AskTotal, if set, is called when a sheet needs a control total and has none. It gives nil if the clerk has none either.
	AskTotal func(why error) *entry.Amount
	// Ignore has the headings of columns that must not stop the sheet.
	Ignore []string
	// Release, if set, dates every row of a sheet of payments. No row may then have another time.
	Release ledger.ReleaseTime
	// DebitNow lets a pain.001 file have execution dates that are still ahead. They become release times.
	DebitNow bool
	// Report, if set, is given what a pain.001 file calls itself and each of its rows. No other file is then read.
	Report *iso20022.Report
	// CheckCurrency, if set, fails if a payer's home takes no file that names a currency just now. It is called once for each home of such a file.
	CheckCurrency func(payer entry.Account) error
	// Now gives the time at a payer's home. It is called once for each home that has dates to pay. The default is this machine's time.
	Now func(payer entry.Account) (time.Time, error)
}

func (o Options) checkCurrency(payments []Payment) error {
	var checked entry.Outposts
	for i := 0; i < len(payments) && o.CheckCurrency != nil; i++ {
		if payer := payments[i].From; !checked.Has(payer.Home()) {
			if err := o.CheckCurrency(payer); err != nil {
				return err
			}
			checked |= 1 << payer.Home()
		}
	}
	return nil
}
