package ledgertest

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
)

// Charter gives accounts such as "1-2" to a bank with the highest limit, as the issuing of its token does.
// A bank that format 5 begins with no limit is left so.
func (o *Outpost) Charter(text string) entry.Bank {
	o.T.Helper()
	accounts, err := entry.ParseAccountRanges(text)
	Must(o.T, err)
	Must(o.T, o.Control(ledger.Control{Part: banking.Part.Command(banking.Command{Begin: accounts})}))
	draft := o.Banks().Draft
	earlier, err := o.DepositsBefore(draft)
	Must(o.T, err)
	Must(o.T, o.Control(ledger.Control{Part: banking.Part.Command(banking.Command{Finish: &banking.Finish{Index: draft.Index, Earlier: earlier}})}))
	bank := new(o.Banks()).With(accounts)
	if bank.Limit != nil {
		Must(o.T, o.Control(ledger.Control{Part: banking.Part.Command(banking.Command{Limit: &banking.Limit{Bank: bank.Bank, Amount: entry.MaxAmount}})}))
	}
	return bank.Bank
}
