package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/xlsx"
)

// A column that the layout has no use for may still say that a row is not meant as it stands, in any language.
// So it stops the sheet unless it is understood to be harmless, or the clerk says to ignore it. A gap in these lists costs one flag.

// Headings are as header.names has them. Cells are as plainCell gives them.
var (
	statusHeading = regexp.MustCompile(`^((pay(ment)?|approval|row|account|transfer|zahlungs|freigabe)_?)?(stat(us|ut|o)|estado|статус|状态|状態)\??$|` +
		`^(is_)?(pay\?|freigabe|freigegeben|ok|approv(e|ed|al)|authori[sz]ed|active|include|(pay(ment)?|approval|row|account)_state)\??$`)
	// stopHeading holds back the rows that are marked under it.
	stopHeading = regexp.MustCompile(`^(is_)?(paid|(on_)?hold|cancell?ed|void|skip|exclude|paid_?(on|at|date)|date_?paid|bezahlt_am|payé_le)\??$`)
	goWord      = regexp.MustCompile(`^(approved|authori[sz]ed|pending|ready|ok|open|active)$`)
	// stopWord holds a row back even under a heading that only describes it.
	stopWord = regexp.MustCompile(`^((on[ _-])?hold|held|cancell?ed|void(ed)?|rejected|declined|failed|draft|(pending|awaiting)[ _]approval|do(n't|[ _]not)[ _]pay|(already[ _])?paid|(not[ _]|un)approved|` +
		`blocked|frozen|closed|suspended|disputed|reversed|reversal|credit[ _]note|storniert|gesperrt|bezahlt|annulée?|payée?|anulado|cancelado|pagado)\??$`)
	yes = regexp.MustCompile(`^(y|yes|true|x|1|ja|oui|s[ií]|✓|✔)$`)
	no  = regexp.MustCompile(`^(n|no|false|0|nein|non)$`)

	currencyHeading = regexp.MustCompile(`currenc|^(ccy|curr?)($|[_.])|_(ccy|curr?)$|w(ä|ae)hrung|^devise|moneda|moeda|divisa|valuta$|waluta|валюта|币种|货币|通貨`)

	signHeading  = regexp.MustCompile(`^(dr?\W?_?cr?|cr?\W?_?dr?|s\W?_?h|\+\W*)$|debit.*credit|credit.*debit|(^|_)(sign|side|type|direction|indicator|dc|drcr)($|_)`)
	debitHeading = regexp.MustCompile(`^(dr|debits?|soll|débit|debe|overdrawn|owes|owing)(_(amount|balance))?\??$`)
	debitWord    = regexp.MustCompile(`^(d[br]?|dbit|(direct )?d[eé]bit|s|soll|debe|overdrawn|借方?|[-−–]1?|neg(ative)?)$`)
	creditWord   = regexp.MustCompile(`^(cr?|crdt|cr[eé]dit|h|haben|\+1?)$`)

	payDateHeading = regexp.MustCompile(`^((pay(ment)?|due|execution|value|scheduled|transfer|salary)_?(date|day|on|at|month)|due|scheduled|date(_to_pay)?|(zahlungs)?datum|f(ä|ae)lligkeit|[eé]ch[eé]ance|scadenza|fecha|vencimiento|支払日)$`)

	// figureHeading has numbers from which an amount was worked out, and labelHeading describes a payee or a bill.
	figureHeading = regexp.MustCompile(`^((gross|net|basic|base)(_(pay|amount|salary))?|tax(es)?|vat|deductions?|pension|bonus|overtime|allowances?|(hours|days)(_(paid|worked))?|(hourly_)?rate|quantity|qty|(unit_)?price|#|no\.?|row|line|column_1)$`)
	labelHeading  = regexp.MustCompile(`^(department|dept|team|cost_cent(er|re)|project|grade|role|(job_)?title|e_?mail|phone|address|city|country|marital_status|(employee|staff|supplier|vendor|customer|invoice|order)_(id|no\.?|number)|invoice(_date)?|` +
		`(pay_)?period(_(start|end))?|(start|hire|birth)_date|contract_end)$`)
)

// holds is what a column's heading says is in it.
type holds uint8

const (
	holdsAnything holds = iota
	holdsLabels
	holdsFigures
	holdsStops
	holdsStatuses
	holdsCurrencies
	holdsDebits
	holdsSigns
	holdsPayDates
)

// kindHeadings has the pattern of each kind after holdsAnything. The first that matches counts.
var kindHeadings = []*regexp.Regexp{labelHeading, figureHeading, stopHeading, statusHeading, currencyHeading, debitHeading, signHeading, payDateHeading}

// extraColumn watches the cells of one column that is not read.
type extraColumn struct {
	name  string
	place int
	holds holds
	// currency is the network's.
	currency network.Currency

	// first and other are its first status, and the first that differs. Empty cells count.
	first, other *cellAt
	harmless     map[homeCell]bool // some cells that have been examined, since most columns repeat a few, and whether each is an old pay date
	objection    error
}

type cellAt struct {
	row  int
	text string
}

const maxHarmless = 1000

// extraColumns watches all columns that are neither read nor ignored by the clerk.
type extraColumns struct {
	columns []*extraColumn
	clocks  *clocks
	payer   entry.Account // of the row that is seen next, in a sheet of payments
}

// homeCell is a cell's text with the home of its row's payer, by whose clock it is judged.
type homeCell struct {
	home entry.Outpost
	text string
}

func watchExtraColumns(h *header, currency network.Currency, o Options) (*extraColumns, error) {
	x := &extraColumns{clocks: o.clocks()}
	for place, name := range h.names {
		if !slices.Contains(h.places, place) {
			name = cmp.Or(name, fmt.Sprint("column_", place+1))
			kind := 1 + slices.IndexFunc(kindHeadings, func(heading *regexp.Regexp) bool { return heading.MatchString(name) })
			x.columns = append(x.columns, &extraColumn{name: name, place: place, holds: holds(kind), currency: currency, harmless: map[homeCell]bool{}})
		}
	}
	for _, heading := range o.Ignore {
		name := h.heading(heading)
		if place := slices.Index(h.names, name); place >= 0 && slices.Contains(h.places, place) {
			return nil, fmt.Errorf("the column %q is read, so it can't be ignored", name)
		}
		x.columns = slices.DeleteFunc(x.columns, func(c *extraColumn) bool { return c.name == name })
	}
	return x, nil
}

// see is shown each row that would be paid. It names any pay date of the row that is long past, which matters only if the row is still unpaid.
func (x *extraColumns) see(r record) (oldDate error) {
	for _, c := range x.columns {
		if c.objection != nil {
			continue
		}
		text, why := c.textIn(r)
		if why != nil && c.holds != holdsLabels && c.holds != holdsFigures {
			c.objection = fmt.Errorf("in row %d, the column %q %w", r.row, c.name, why)
		}
		old := x.judge(c, cellAt{r.row, text})
		if stored := r.others[c.place]; c.holds == holdsPayDates && !stored.Time.IsZero() {
			old = x.judge(c, cellAt{r.row, storedDate(stored)})
		}
		if old {
			oldDate = fmt.Errorf("its %s, %q, is read as over a year ago; if it means another day, write it like 2027-03-31, or else add --ignore-column %q", c.name, text, c.name)
		}
	}
	return oldDate
}

func (x *extraColumns) judge(c *extraColumn, cell cellAt) (oldDate bool) {
	oldDate, examined := c.harmless[homeCell{x.payer.Home(), cell.text}]
	if c.objection != nil || examined {
		return oldDate
	}
	oldDate = c.see(cell, func() time.Time { return x.clocks.at(x.payer) })
	if len(c.harmless) < maxHarmless {
		c.harmless[homeCell{x.payer.Home(), cell.text}] = oldDate
	}
	return oldDate
}

// textIn gives the column's cell in a row, and any reason why that may hold more than its text.
func (c *extraColumn) textIn(r record) (text string, _ error) {
	if c.place < len(r.cells) {
		text = r.cells[c.place]
	}
	stored := r.others[c.place]
	text = cmp.Or(stored.Merged, text)
	switch {
	case errors.Is(errors.Join(stored.Doubt, stored.Unclear), xlsx.ErrUncalculated):
		return text, xlsx.ErrUncalculated
	case c.holds == holdsPayDates && stored.Doubt != nil:
		return text, stored.Doubt
	}
	return text, r.unknown[c.place]
}

// storedDate is another reading of a workbook's date, whose format may show the year in an era, or leave out the day or the time.
func storedDate(cell xlsx.Cell) string {
	const westernmost = 12 * time.Hour
	at := cell.Time.Round(time.Second)
	if cell.Zoned {
		at = at.Add(westernmost)
	}
	return words.Time(at)
}

func (c *extraColumn) see(cell cellAt, now func() time.Time) (oldDate bool) {
	plain := plainCell(cell.text)
	what := c.objectTo(plain)
	if what == "" && !isBlank(plain) && c.holds == holdsPayDates {
		what, oldDate = judgeDate(plain, now)
	}
	if what != "" {
		c.objection = cell.objection(c.name, what)
	} else if c.holds == holdsCurrencies && !isBlank(plain) && !xlsx.MayDenote(plain, c.currency.Code()) {
		c.objection = fmt.Errorf("the column %q says that row %d is %w", c.name, cell.row, c.currency.Refuse(fmt.Sprintf("%.20q", cell.text)))
	}
	switch {
	case c.holds != holdsStatuses:
	case c.first == nil:
		c.first = &cell
	case c.other == nil && plain != plainCell(c.first.text):
		c.other = &cell
	}
	return oldDate
}

func isBlank(cell string) bool { return strings.Trim(cell, "-") == "" }

func (cell cellAt) objection(column, what string) error {
	return fmt.Errorf("the column %q has %s: %q in row %d", column, what, cell.text, cell.row)
}

// plainCell leaves out what two people would type differently for one word.
func plainCell(text string) string {
	return strings.TrimRight(Identity(norm.NFKC.String(text)), ".!")
}

// objectTo says what is wrong with a cell, whatever the other rows have.
func (c *extraColumn) objectTo(cell string) string {
	marked := !isNothing(cell) && !no.MatchString(cell)
	switch {
	case c.holds == holdsSigns && debitWord.MatchString(cell), c.holds == holdsDebits && marked:
		return "a debit"
	case isBlank(cell):
	case stopWord.MatchString(cell), c.holds == holdsStops && marked, c.holds == holdsStatuses && no.MatchString(cell):
		return "a status that holds its row back"
	case !c.expects(cell):
		return "something that is not understood, and may hold its row back"
	}
	return ""
}

// expects reports whether a cell is one that leaves its row as it stands, under the column's heading.
func (c *extraColumn) expects(cell string) bool {
	switch c.holds {
	case holdsFigures:
		return resemblesAmount(strings.TrimSuffix(cell, "%"))
	case holdsStatuses:
		return goWord.MatchString(cell) || yes.MatchString(cell)
	case holdsCurrencies: // Valuta also heads the dates of German sheets
		return !strings.ContainsFunc(cell, unicode.IsDigit)
	case holdsSigns:
		return creditWord.MatchString(cell)
	default:
		return c.holds != holdsAnything
	}
}

// mix objects to a column whose rows differ in their status.
func (c *extraColumn) mix() error {
	if c.other == nil {
		return nil
	}
	return fmt.Errorf("the column %q has a mix of statuses: %q in row %d, and %q in row %d", c.name, c.first.text, c.first.row, c.other.text, c.other.row)
}

// err gives every column's objection, once all rows have been seen.
func (x *extraColumns) err() error {
	var objections []error
	var flags []string
	for _, c := range x.columns {
		if err := cmp.Or(c.objection, c.mix()); err != nil {
			objections, flags = append(objections, err), append(flags, fmt.Sprintf("--ignore-column %q", c.name))
		}
	}
	if objections == nil {
		return nil
	}
	return fmt.Errorf("%w\nThe ledger takes each amount as it stands, at once and in its one currency. Only a column headed release_at holds money back until a date. Take out the rows that aren't meant so. If they all are, add %s",
		errors.Join(objections...), strings.Join(flags, " "))
}
