package sim

import (
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/ledger"
)

// print runs a command. It may fail only for a late credit, and only if the model has one.
func (s *served) print(lateCredit bool, args ...string) (_ string, ok bool) {
	var out, remarks strings.Builder
	ok = cli.Run(s.t.Context(), slices.Concat(args, s.flags), nil, &out, &remarks) == 0
	s.answered(nil, false, "")
	s.Require(ok != lateCredit && (ok || strings.Contains(remarks.String(), api.ReasonLateCredit)), "%v at %v, where a credit is late (%t), says %q", args, s.at, lateCredit, &remarks)
	if !ok {
		s.seen["late credits"]++
	}
	return out.String(), ok
}

func periodFlags(p ledger.Period) []string {
	flags := []string{"--since", timeText(max(p.Since.Accepted, entry.Time(p.Since.Stamp)))}
	if p.Until != (ledger.Bound{}) {
		flags = append(flags, "--until", timeText(max(p.Until.Accepted, entry.Time(p.Until.Stamp))))
	}
	if !p.ByAcceptance() {
		flags = append(flags, "--by", "stamp")
	}
	return flags
}

func (s *served) statementCommand(of string, p ledger.Period) []string {
	return slices.Clip(slices.Concat([]string{"statement", of, "--at", s.node.Network().Name(s.at.Home)}, periodFlags(p), []string{"--format"}))
}

// tables compares a command's CSV and its JSON lines.
func (s *served) tables(what string, command []string, lateCredit bool, want []line, required ...string) {
	if text, ok := s.print(lateCredit, append(command, "csv")...); ok {
		s.sameLines(what+" as CSV", s.readCSV(text), want)
	}
	if text, ok := s.print(lateCredit, append(command, "jsonl")...); ok {
		s.sameLines(what+" as JSON", s.readJSON([]byte(text)), want, slices.Concat(jsonFields, required)...)
	}
}

func (s *served) statementExports(id entry.Account, m *readModel) {
	period, before, within := s.period(m)
	command, unreleased := s.statementCommand(s.name(id), period), s.chance.IntN(2) == 0
	s.camt(command, period, min(before.sum(id), before.sum(id)+within.sum(id)) < 0, []entry.Account{id}, before, within)
	if unreleased {
		command = slices.Insert(command, 1, "--unreleased")
	}
	s.tables("a statement", command, false, s.statementLines(id, before, within, unreleased), "state", "unreleased", "change_minor", "balance_minor")
}

func (s *served) bookExports() {
	own := func(id entry.Account) bool { return !id.None() && id.Home() == s.at.Home }
	m := s.model.where(func(r *ledger.Row) bool { return s.model.isUnbroken(r) && (own(r.From) || own(r.To)) })
	period, before, within := s.period(m)
	upToEnd := *m
	upToEnd.rows = slices.Concat(before.rows, within.rows)
	command, late, accounts := s.statementCommand("--all-accounts", period), before.anyOverdrawn() || upToEnd.anyOverdrawn(), upToEnd.homeAccounts()
	s.camt(command, period, late, accounts, before, within)

	balances := map[entry.Account]entry.Amount{}
	for _, id := range accounts {
		balances[id] = before.sum(id)
	}
	var lines []line
	for _, r := range within.rows {
		balances[r.From] -= r.Amount
		balances[r.To] += r.Amount
		l := s.line(r)
		for side, id := range map[string]entry.Account{"from_balance": r.From, "to_balance": r.To} {
			if own(id) {
				l.setBalance(side, balances[id])
			}
		}
		lines = append(lines, l)
	}
	s.tables("the books", command, late, lines, "state", "unreleased", "from_balance_minor", "to_balance_minor")
	if text, ok := s.print(late, append(command, "csv", "--by-account")...); ok {
		s.byAccount(s.readCSV(text), accounts, before, within)
	}
}

// listedAccounts requires that an export has each account with money or entries in the period. It may have empty ones too.
func (s *served) listedAccounts(names []string, accounts []entry.Account, before, within *readModel) (listed []entry.Account) {
	for _, name := range slices.Compact(names) {
		id, err := s.node.Network().ParseAccount(name)
		s.Require(err == nil && !slices.Contains(listed, id), "an export at %v has the account %q", s.at, name)
		listed = append(listed, id)
	}
	for _, id := range accounts {
		s.Require(slices.Contains(listed, id) || before.sum(id) == 0 && len(within.of(id).rows) == 0, "an export at %v lacks %v", s.at, id)
	}
	return listed
}

func (s *served) byAccount(got []cells, accounts []entry.Account, before, within *readModel) {
	var names []string
	for _, r := range got {
		names = append(names, r["account"])
		delete(r, "name")
	}
	var want []line
	for _, id := range s.listedAccounts(names, accounts, before, within) {
		opening, closing := cells{"kind": "opening_balance"}, cells{"kind": "closing_balance"}
		opening.setAmount("balance", before.sum(id))
		closing.setAmount("balance", before.sum(id)+within.sum(id))
		for _, l := range slices.Concat([]line{{nil, opening}}, s.accountLines(id, before, within), []line{{nil, closing}}) {
			l.cells["account"], want = s.name(id), append(want, l)
		}
	}
	s.sameLines("the books by account", got, want)
}

type camtAmount struct {
	Amount string `xml:"Amt"`
	Side   string `xml:"CdtDbtInd"`
}

func (a camtAmount) signed() string { return map[string]string{"DBIT": "-"}[a.Side] + a.Amount }

type camtStatement struct {
	Account  string `xml:"Acct>Id>Othr>Id"`
	Balances []struct {
		camtAmount
		Type string `xml:"Tp>CdOrPrtry>Cd"`
	} `xml:"Bal"`
	Entries []struct {
		camtAmount
		ID       string    `xml:"AcctSvcrRef"`
		Status   string    `xml:"Sts>Cd"`
		Booked   time.Time `xml:"BookgDt>DtTm"`
		Value    time.Time `xml:"ValDt>DtTm"`
		Kind     string    `xml:"BkTxCd>Prtry>Cd"`
		From     string    `xml:"NtryDtls>TxDtls>RltdPties>DbtrAcct>Id>Othr>Id"`
		To       string    `xml:"NtryDtls>TxDtls>RltdPties>CdtrAcct>Id>Othr>Id"`
		RefundOf string    `xml:"NtryDtls>TxDtls>RtrInf>AddtlInf"`
	} `xml:"Ntry"`
}

func (s *served) camt(command []string, p ledger.Period, lateCredit bool, accounts []entry.Account, before, within *readModel) {
	if !p.ByAcceptance() || p.Since.Accepted > s.model.now || len(accounts) == 0 { // the format has no such statement
		return
	}
	text, ok := s.print(lateCredit, append(command, "camt053")...)
	if !ok {
		return
	}
	var document struct {
		Statements []camtStatement `xml:"BkToCstmrStmt>Stmt"`
	}
	err := xml.Unmarshal([]byte(text), &document)
	s.Require(err == nil, "camt.053 from %v: %v", s.at, err)
	var names []string
	for _, statement := range document.Statements {
		names = append(names, statement.Account)
	}
	for i, id := range s.listedAccounts(names, accounts, before, within) {
		s.camtStatement(&document.Statements[i], id, before, within)
	}
}

func (s *served) camtStatement(got *camtStatement, id entry.Account, before, within *readModel) {
	ends := cells{}
	ends.setAmount("opening", before.sum(id))
	ends.setAmount("closing", before.sum(id)+within.sum(id))
	s.equal("camt.053's pair of balances", []any{got.Balances[0].signed(), got.Balances[1].signed()}, []any{ends["opening"], ends["closing"]})
	want := slices.DeleteFunc(s.accountLines(id, before, within), func(l line) bool { return l.row.Change(id) == 0 })
	var records []cells
	for _, e := range got.Entries {
		records = append(records, cells{"id": e.ID, "change": e.signed(), "kind": e.Kind, "from": e.From, "to": e.To, "refund_of": e.RefundOf})
	}
	s.sameLines("camt.053", records, want)
	for i, e := range got.Entries {
		r, final := want[i].row, s.model.isFinal(want[i].row)
		booked := e.Booked.Equal(r.AcceptedAt.UTC().Truncate(time.Millisecond)) && (e.Status == "BOOK") == final && (final || got.Balances[1].Type == "XPCD")
		var valued bool
		switch {
		case e.Value.IsZero():
			valued = r.To == id && (r.Outpost != id.Home() || r.Dated()) || want[i].cells["date_in_doubt"] != ""
		case r.From == id:
			valued = e.Value.Equal(e.Booked)
		default: // a credit that is still on its way has no date yet
			valued = !e.Value.Before(max(r.AcceptedAt, r.ReleaseAt()).UTC().Truncate(time.Millisecond)) && (r.Outpost == id.Home() || s.wantedState(r) >= ledger.StateSpendable)
		}
		if !booked || !valued {
			s.Require(false, "camt.053 at %v has %+v for %v", s.at, e, want[i].cells)
		}
	}
}

func (s *served) historyExports() {
	final := s.model.where(s.model.isFinal).rows
	if len(final) == 0 {
		return
	}
	first := s.chance.IntN(len(final))
	end := first + 1 + s.chance.IntN(min(len(final)-first, mostExported))
	var want []line
	for _, r := range final[first:end] {
		want = append(want, s.line(r))
	}
	s.tables("the history", []string{"history", "--since", fmt.Sprint(first + 1), "--until", fmt.Sprint(end), "--format"}, false, want, "position", "extra")
}
