package sim

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/request"
)

// format6Facts shows what format 6 has added to banks and tokens. The fixture's restores and steps
// store the times of finality and the last account number, which its digest covers.
type format6Facts struct {
	Bank    entry.Bank
	Replays []ledger.Answer
}

// bankTokens gives a bank's token, and the holder's that it has issued. kept picks the pair whose revocation spares the second.
func (p period) bankTokens(kept bool) (bank, holder ledger.TokenID) {
	if bank = 300 + 8*ledger.TokenID(p); kept {
		bank += 4
	}
	return bank, bank + 2
}

func (w *World) fixtureBankAccounts() entry.AccountRanges {
	accounts, err := entry.ParseAccountRanges("600-699")
	w.Must(err)
	return accounts
}

func (w *World) fixtureBank() entry.Bank {
	banks := w.ledgerOf(w.Outposts[Near][0]).Banks()
	return banks.With(w.fixtureBankAccounts()).Bank
}

func (w *World) storeFormat6(p period) {
	if p == inSnapshot {
		charter := func(c banking.Command) { w.Must(w.command(Near, ledger.Control{Part: banking.Part.Command(c)})) }
		charter(banking.Command{Begin: w.fixtureBankAccounts()})
		charter(banking.Command{Finish: &banking.Finish{Index: w.ledgerOf(w.Outposts[Near][0]).Banks().Draft.Index}})
		charter(banking.Command{Limit: &banking.Limit{Bank: w.fixtureBank(), Amount: 1000_00}})
	}
	issued, expires := w.Net.Genesis, w.Net.Genesis.AddDate(1, 0, 0)
	for _, kept := range []bool{false, true} {
		bank, holder := p.bankTokens(kept)
		for _, c := range []ledger.Control{
			{IssueToken: &ledger.Token{ID: bank, Role: string(token.Bank), Accounts: w.fixtureBankAccounts(), Issued: issued, Expires: expires}},
			{IssueToken: &ledger.Token{ID: holder, Role: string(token.Holder), Account: entry.NewAccount(Near, 600), Issuer: bank, Issued: issued, Expires: expires}},
			{RevokeToken: bank, KeepIssued: kept},
		} {
			w.Must(w.command(Near, c))
		}
	}
	w.sendFormat6(p)
}

// sendFormat6 has a bank and an operator manage the same accounts, and gives the answers. A second call gets their replays.
func (w *World) sendFormat6(p period) (answers []ledger.Answer) {
	send := func(by entry.Bank, want ledger.Reason, r ledger.Request) {
		r.Key = fmt.Sprintf("format 6, %d, %d", p, len(answers))
		a := w.answersTo(&ledger.Batch{Bank: by, Requests: []ledger.Request{r}})[0]
		w.Require(a.Reason == want, "%+v got %+v", r, a)
		answers = append(answers, a)
	}
	first, bank, operator := 600+3*uint32(p), w.fixtureBank(), entry.Bank{}
	limited, closed, frozen := entry.NewAccount(Near, first), entry.NewAccount(Near, first+1), entry.NewAccount(Near, first+2)

	for _, account := range []entry.Account{limited, closed, frozen} {
		send(bank, 0, ledger.Request{Kind: entry.Open, To: account, Amount: 100_00, Memo: "Customer"})
	}
	send(operator, 0, ledger.Request{Kind: entry.Limit, From: limited, Amount: 50_00})
	send(bank, 0, ledger.Request{Kind: entry.Limit, From: limited, Amount: 40_00})
	send(bank, request.SetByOperator, ledger.Request{Kind: entry.Limit, From: limited, Amount: 60_00})
	send(bank, 0, ledger.Request{Kind: entry.Close, From: closed, To: limited})
	send(operator, 0, ledger.Request{Kind: entry.Close, From: frozen, To: limited})
	send(operator, 0, ledger.Request{Kind: entry.Freeze, From: frozen})
	return answers
}

func (w *World) format6Facts(l *ledger.Ledger) *format6Facts {
	f := &format6Facts{Bank: w.fixtureBank()}
	for p := range inLog + 1 {
		for _, kept := range []bool{false, true} {
			bank, holder := p.bankTokens(kept)
			w.Require(l.Revoked(bank) && l.Revoked(holder) != kept, "of period %d, the tokens %d and %d are not as they were left", p, bank, holder)
		}
		f.Replays = append(f.Replays, w.sendFormat6(p)...)
	}
	return f
}
