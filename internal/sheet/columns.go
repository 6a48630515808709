package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/sheet/xlsx"
)

// A column that the layout has no use for may still say that a row is not meant as it stands.
// Such a column stops the sheet until the clerk says to ignore it, so a false alarm costs one flag.

// Headings are as header.names has them. Cells are as plainCell gives them.
var (
	statusHeading = regexp.MustCompile(`stat(us|ut|o$)|estado|статус|状态|状態|^(is_)?(pay\?|freigabe|freigegeben|ok|approv(e|ed|al)|authori[sz]ed|paid|(on_)?hold|cancell?ed|void|active|skip|(ex|in)clude|(pay(ment)?|approval|row|account)_state)\??$`)
	notStatus     = regexp.MustCompile(`marital|civil|tax|filing|date|_(at|on|by)$`)
	// stopWord says under any heading that a row is not to be paid. As a heading, it says so of the rows that are marked.
	stopWord = regexp.MustCompile(`^((on[ _-])?hold|held|cancell?ed|void(ed)?|rejected|declined|failed|draft|(pending|awaiting)[ _]approval|do(n't|[ _]not)[ _]pay|(already[ _])?paid|(not[ _]|un)approved|` +
		`blocked|frozen|closed|suspended|disputed|reversed|reversal|credit[ _]note|storniert|gesperrt|bezahlt|annulée?|payée?|anulado|cancelado|pagado)\??$`)
	// statusWord makes a column one of statuses, whatever its heading.
	statusWord = regexp.MustCompile(`^(approved|authori[sz]ed|pending|ready)$`)
	// paidHeading has dates that say which rows have been paid already.
	paidHeading = regexp.MustCompile(`^(paid_?(on|at|date)|date_?paid|bezahlt_am|payé_le)$`)
	yes         = regexp.MustCompile(`^(y|yes|true|x|1|ja|oui|s[ií]|✓|✔)$`)
	no          = regexp.MustCompile(`^(n|no|false|0|nein|non)$`)

	currencyHeading = regexp.MustCompile(`currenc|^(ccy|curr?)($|[_.])|_(ccy|curr?)$|w(ä|ae)hrung|^devise|moneda|moeda|divisa|valuta$|waluta|валюта|币种|货币|通貨`)

	signHeading  = regexp.MustCompile(`^(dr?\W?_?cr?|cr?\W?_?dr?|s\W?_?h|\+\W*)$|debit.*credit|credit.*debit|soll|(^|_)(sign|side|type|direction|indicator|dc|drcr)($|_)`)
	debitHeading = regexp.MustCompile(`^(dr|debits?|soll|débit|debe|overdrawn|owes|owing)(_(amount|balance))?\??$`)
	debitWord    = regexp.MustCompile(`^(dr|dbit|d[eé]bit|soll|debe|overdrawn|借方?)$`)
	debitLetter  = regexp.MustCompile(`^(db?|s|[-−–]1?|neg(ative)?|direct debit)$`)
	titleHeading = regexp.MustCompile(`tit(le|el|re)|salutation|prefix|honorific|anrede|initials`)

	payHeading  = regexp.MustCompile(`pay|paid|due|exec|valu|sched|send|releas|settle|transfer|process|effective|not_before|hold|zahl|f(ä|ae)llig|ausf|termin$|pag[oa]|paie|[eé]ch[eé]ance|venc|betaal|оплат|плат[её]ж|支付|付款|支払|振込|^(date|when|datum|fecha|data|дата|日期|日付)$`)
	dateHeading = regexp.MustCompile(`date|day$|datum|fecha|_(at|on)$|дата|日`)
	notPayDate  = regexp.MustCompile(`period|expir|days|paye[er]|(^|_)(end|next|last)($|_)|_(to|ref|reference|id|no|number|code|year)$`)
	otherDate   = regexp.MustCompile(`start|hire|birth|contract|lease|until|valid|renew|review|retire|probation|deliver|ship|phone|version|bank$|sort`)
)

// extraColumn watches the cells of one column that is not read.
type extraColumn struct {
	name  string
	place int
	// What its heading says that it holds.
	status, currency, sign, debits, title, payDates bool
	// anyDates says that its dates may be ones to pay on. No list has every language's headings, so that is so unless the heading rules it out.
	anyDates bool

	// first and other are its first cell, and the first that differs. Empty cells count only in a column of statuses.
	first, other *cellAt
	notCurrency  bool
	harmless     map[string]bool // some cells that have been examined, since most columns repeat a few
	objection    error
	// ahead is the first date ahead among anyDates. It counts unless most of the examined cells are no dates, as among invoice numbers.
	ahead           error
	dates, notDates int
}

type cellAt struct {
	row  int
	text string
}

const maxHarmless = 1000

// extraColumns watches all columns that are neither read nor ignored by the clerk.
type extraColumns struct {
	columns []*extraColumn
	now     func() time.Time
}

func watchExtraColumns(h *header, o Options) (*extraColumns, error) {
	x := &extraColumns{now: time.Now}
	if o.Now != nil {
		x.now = o.Now
	}
	x.now = sync.OnceValue(x.now)
	for place, name := range h.names {
		if !slices.Contains(h.places, place) {
			name = cmp.Or(name, fmt.Sprint("column_", place+1))
			x.columns = append(x.columns, &extraColumn{
				name: name, place: place, harmless: map[string]bool{},
				status:   statusHeading.MatchString(name) && !notStatus.MatchString(name) || paidHeading.MatchString(name),
				currency: currencyHeading.MatchString(name),
				sign:     signHeading.MatchString(name),
				debits:   debitHeading.MatchString(name),
				title:    titleHeading.MatchString(name),
				payDates: payHeading.MatchString(name) && !notPayDate.MatchString(name),
				anyDates: !notPayDate.MatchString(name) && !otherDate.MatchString(name),
			})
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

// see is shown each row that would be paid.
func (x *extraColumns) see(r record) {
	for _, c := range x.columns {
		cell := cellAt{row: r.row}
		if c.place < len(r.cells) {
			cell.text = r.cells[c.place]
		}
		if c.objection == nil && !c.harmless[cell.text] {
			c.see(cell, x.now)
		}
	}
}

func (c *extraColumn) see(cell cellAt, now func() time.Time) {
	plain := plainCell(cell.text)
	c.status = c.status || statusWord.MatchString(plain) || c.name == "pay" && no.MatchString(plain)
	if what := c.objectTo(plain, now); what != "" {
		c.objection = cell.objection(c.name, what)
	}
	if c.anyDates && !isNothing(plain) {
		c.countDate(cell, plain, now)
	}
	if len(c.harmless) < maxHarmless {
		c.harmless[cell.text] = true
	}
	if !c.status && !strings.ContainsFunc(cell.text, func(r rune) bool { return r != '-' }) {
		return
	}
	c.notCurrency = c.notCurrency || !xlsx.OnlyCurrency(cell.text, "")
	if c.first == nil {
		c.first = &cell
	} else if c.other == nil && plain != plainCell(c.first.text) {
		c.other = &cell
	}
}

func (c *extraColumn) countDate(cell cellAt, plain string, now func() time.Time) {
	if !wholeDate.MatchString(plain) {
		c.notDates++
		return
	}
	c.dates++
	if ahead, _ := isAhead(plain, true, now); ahead && c.ahead == nil {
		c.ahead = cell.objection(c.name, dateAhead)
	}
}

const dateAhead = "a date that may still be ahead"

func (cell cellAt) objection(column, what string) error {
	return fmt.Errorf("the column %q has %s: %q in row %d", column, what, cell.text, cell.row)
}

// plainCell leaves out what two people would type differently for one word.
func plainCell(text string) string {
	return strings.TrimRight(Identity(norm.NFKC.String(text)), ".!")
}

// objectTo says what is wrong with a cell, whatever the other rows have.
func (c *extraColumn) objectTo(cell string, now func() time.Time) string {
	switch {
	case cell == "":
	case debitWord.MatchString(cell) && !c.title, c.sign && debitLetter.MatchString(cell), c.debits && !isNothing(cell) && !no.MatchString(cell):
		return "a debit"
	case stopWord.MatchString(cell):
		return "a status that holds its row back"
	case c.status && (yes.MatchString(cell) || no.MatchString(cell)):
		if name := strings.TrimPrefix(c.name, "is_"); yes.MatchString(cell) == (stopWord.MatchString(name) || name == "skip" || name == "exclude") {
			return "a status that holds its row back"
		}
	case c.payDates:
		switch ahead, known := isAhead(cell, dateHeading.MatchString(c.name), now); {
		case ahead:
			return dateAhead
		case !known && (dateHeading.MatchString(c.name) || namesMonth(cell)) && !isNothing(cell):
			return "a date that can't be read"
		}
	}
	return ""
}

// mix objects to a column whose rows differ in their status or currency.
func (c *extraColumn) mix() error {
	what := "statuses"
	switch {
	case c.other == nil:
		return nil
	case c.status:
	case c.currency || !c.notCurrency:
		what = "currencies"
	default:
		return nil
	}
	return fmt.Errorf("the column %q has a mix of %s: %q in row %d, and %q in row %d", c.name, what, c.first.text, c.first.row, c.other.text, c.other.row)
}

// err gives every column's objection, once all rows have been seen.
func (x *extraColumns) err() error {
	var objections []error
	var flags []string
	for _, c := range x.columns {
		if c.dates < c.notDates {
			c.ahead = nil
		}
		if err := cmp.Or(c.objection, c.ahead, c.mix()); err != nil {
			objections, flags = append(objections, err), append(flags, fmt.Sprintf("--ignore-column %q", c.name))
		}
	}
	if objections == nil {
		return nil
	}
	return fmt.Errorf("%w\nThe ledger takes each amount as it stands, at once and in its one currency. Only a column headed release_at holds money back until a date. Take out the rows that aren't meant so. If they all are, add %s",
		errors.Join(objections...), strings.Join(flags, " "))
}
