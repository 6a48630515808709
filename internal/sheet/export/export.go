// Package export writes entries as CSV or JSON lines.
//
// JSON is lossless: the history hash can be recomputed from it. CSV is for
// spreadsheets, so a memo that looks like a formula gains an apostrophe.
package export

import (
	"strconv"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// Row is an entry and where it stands.
type Row struct {
	entry.Entry
	ID       entry.ID
	Position entry.Position // in the history only
	State    string         // in statements only
	// SpendableBy is set in statements, for a credit whose payee's home knows by when it could be spent.
	SpendableBy entry.Time
	// Unreleased is set in statements, for a dated payment that its payee can't spend yet.
	Unreleased bool
	// Balance is that after the entry in one account's statement, and the other two are in that of many accounts.
	Balance, FromBalance, ToBalance *entry.Amount
	Key                             string
	// Details is set in statements and feeds, and never in the history.
	Details Details
}

// TakenBack is the state and kind of a feed's row that is no entry, and stands for an api.TakenBack.
const TakenBack = "taken_back"

// LateDetails is the state of a feed's row that repeats an earlier one, to give the details that were pending then.
const LateDetails = "late_details"

// Expired is the state of a feed's row that repeats a request to pay, whose time has passed with no answer.
const Expired = "expired"

func (r *Row) kind() string {
	switch r.State {
	case TakenBack:
		return TakenBack
	case api.StateBooked:
		return api.KindInTransit
	}
	return r.Kind.String()
}

// appendID tells a day's two lines in transit from each other and from its close, as camt.053 does, since importers drop a row whose id they have seen.
func (r *Row) appendID(b []byte, n *network.Network) []byte {
	if b = n.AppendID(b, r.ID); r.State != api.StateBooked {
		return b
	} else if r.To.None() {
		return append(b, "/DBIT"...)
	}
	return append(b, "/CRDT"...)
}

// RowOf converts an entry of the API.
func RowOf(n *network.Network, e *api.Entry) (row Row, err error) {
	row = Row{Position: entry.Position(e.Position), State: e.State, Unreleased: e.Unreleased && e.Position == 0, Entry: entry.Entry{
		Stamp: entry.Stamp(entry.TimeOf(e.Stamp.AsTime())), AcceptedAt: entry.TimeOf(e.AcceptedAt.AsTime()),
		Amount: entry.Amount(e.AmountMinor), Memo: e.Memo,
	}}
	if row.Balance, row.Key = (*entry.Amount)(e.BalanceMinor), e.Key; e.SpendableBy != nil {
		row.SpendableBy = entry.TimeOf(e.SpendableBy.AsTime())
	}
	row.Details = DetailsOf(e)
	for row.Kind.Valid() && row.Kind.String() != e.Kind {
		row.Kind++
	}
	row.ID, err = n.ParseID(e.Id)
	if err == nil {
		err = row.Extras.UnmarshalText([]byte(e.Extra))
	}
	if err == nil && e.From != "" {
		row.From, err = n.ParseAccount(e.From)
	}
	if err == nil && e.To != "" {
		row.To, err = n.ParseAccount(e.To)
	}
	return row, err
}

// Format is a way to write rows.
type Format uint8

// The formats.
const (
	CSV       Format = iota
	ScreenCSV        // CSV with control characters spelt out, for a terminal
	JSONLines
	JSONList // the items of an array, each after a comma
)

// Encoder writes rows. It is for one goroutine, and can be copied.
type Encoder struct {
	Network *network.Network
	// Grown, if set, is asked for the network as it is now when a row names an outpost that has joined since.
	Grown  func() (*network.Network, error)
	Format Format
	// Account makes the rows those of its statement, in place of the history's.
	Account entry.Account
	// ByID gives rows an id and a state in place of a position, as a statement's always have.
	ByID bool
	// IDColumn gives the history's CSV a column of ids. Until a restore they follow from the outpost and number.
	IDColumn bool
	// Balances and Keys give the CSV of rows with ids the columns for those.
	Balances, Keys bool

	stamps, acceptances, clearings, releases clock
}

// Row is RowOf for the encoder's network.
func (e *Encoder) Row(in *api.Entry) (Row, error) {
	if row, err := RowOf(e.Network, in); err == nil {
		return row, nil
	}
	if err := e.grow(); err != nil {
		return Row{}, err
	}
	return RowOf(e.Network, in)
}

func (e *Encoder) grow() error {
	if e.Grown == nil {
		return nil
	}
	n, err := e.Grown()
	if err == nil {
		e.Network = n
	}
	return err
}

func (e *Encoder) byPosition() bool { return e.Account.None() && !e.ByID }

// Header is the line before the rows, if the format has one.
func (e *Encoder) Header() string {
	switch {
	case e.Format > ScreenCSV:
		return ""
	case e.byPosition() && e.IDColumn:
		return "position,stamp,outpost,number,kind,from,to,amount_minor,memo,accepted_at,id,release_at,date_in_doubt\n"
	case e.byPosition():
		return "position,stamp,outpost,number,kind,from,to,amount_minor,memo,accepted_at,release_at,date_in_doubt\n"
	case e.Account.None():
		return "id,state,stamp,outpost,number,kind,from,to,amount_minor,memo,accepted_at" + e.bookColumns() + lastColumns
	}
	return "id,state,stamp,outpost,number,kind,from,to,amount_minor,memo,accepted_at,change,spendable_by" + e.bookColumns() + lastColumns
}

// Append appends one row.
func (e *Encoder) Append(b []byte, r *Row) []byte {
	switch e.Format {
	case JSONLines:
		return append(e.appendJSON(b, r), '\n')
	case JSONList:
		return e.appendJSON(append(b, ','), r)
	}
	return append(e.appendCSV(b, r), '\n')
}

func (e *Encoder) inDoubt(r *Row) bool { return r.DateInDoubt(entry.TimeOf(e.Network.Genesis)) }

func (e *Encoder) appendCSV(b []byte, r *Row) []byte {
	n := e.Network
	if e.byPosition() {
		b = strconv.AppendUint(b, uint64(r.Position), 10)
	} else {
		b = append(append(r.appendID(b, n), ','), r.State...)
	}
	b = e.stamps.append(append(b, ','), entry.Time(r.Stamp))
	b = append(append(b, ','), n.Name(r.ID.Stream)...)
	b = strconv.AppendUint(append(b, ','), uint64(r.ID.Number), 10)
	b = append(append(b, ','), r.kind()...)
	b = n.AppendAccount(append(b, ','), r.From)
	b = n.AppendAccount(append(b, ','), r.To)
	b = append(strconv.AppendInt(append(b, ','), int64(r.Amount), 10), ',')
	b = e.AppendText(b, r.Memo)
	b = e.acceptances.append(append(b, ','), r.AcceptedAt)
	if !e.Account.None() {
		b = append(append(b, ','), words.Amount(r.Change(e.Account))...)
		if b = append(b, ','); r.SpendableBy != 0 {
			b = e.clearings.append(b, r.SpendableBy)
		}
	} else if e.IDColumn {
		b = n.AppendID(append(b, ','), r.ID)
	}
	return e.appendLastCells(e.appendBookCells(b, r), r, !e.byPosition())
}

// lastColumns ends the header of every CSV but the history's.
const lastColumns = ",refund_of,release_at,date_in_doubt,details,uetr,end_to_end_id,remittance,return_reason\n"

func (e *Encoder) appendLastCells(b []byte, r *Row, ofStatement bool) []byte {
	if ofStatement {
		if b = append(b, ','); r.RefundOf() != (entry.ID{}) {
			b = e.Network.AppendID(b, r.RefundOf())
		}
	}
	if b = append(b, ','); r.Dated() {
		b = e.releases.append(b, r.ReleaseAt())
	}
	if b = append(b, ','); e.inDoubt(r) {
		b = append(b, "true"...)
	}
	if ofStatement {
		b = append(append(e.appendDetailsCells(b, &r.Details), ','), r.ReturnReason().String()...)
	}
	return b
}

func (e *Encoder) appendJSON(b []byte, r *Row) []byte {
	n := e.Network
	if e.byPosition() {
		b = strconv.AppendUint(append(b, `{"position":`...), uint64(r.Position), 10)
	} else {
		b = r.appendID(append(b, `{"id":"`...), n)
		b = appendString(append(b, `","state":`...), r.State)
	}
	b = e.stamps.append(append(b, `,"stamp":"`...), entry.Time(r.Stamp))
	b = append(append(b, `","outpost":"`...), n.Name(r.ID.Stream)...)
	b = strconv.AppendUint(append(b, `","number":`...), uint64(r.ID.Number), 10)
	b = append(append(b, `,"kind":"`...), r.kind()...)
	b = n.AppendAccount(append(b, `","from":"`...), r.From)
	b = n.AppendAccount(append(b, `","to":"`...), r.To)
	b = strconv.AppendInt(append(b, `","amount_minor":"`...), int64(r.Amount), 10)
	b = appendString(append(b, `","memo":`...), r.Memo)
	b = e.acceptances.append(append(b, `,"accepted_at":"`...), r.AcceptedAt)
	if !e.Account.None() {
		b = strconv.AppendInt(append(b, `","change_minor":"`...), int64(r.Change(e.Account)), 10)
		if r.SpendableBy != 0 {
			b = e.clearings.append(append(b, `","spendable_by":"`...), r.SpendableBy)
		}
	} else if e.byPosition() {
		b = n.AppendID(append(b, `","id":"`...), r.ID)
	}
	if r.Dated() {
		b = e.releases.append(append(b, `","release_at":"`...), r.ReleaseAt())
	}
	if !r.Extras.None() {
		b = append(append(e.appendTerms(b, r), `","extra":"`...), r.Extras.String()...)
	}
	if b = append(b, '"'); r.Unreleased {
		b = append(b, `,"unreleased":true`...)
	}
	if e.inDoubt(r) {
		b = append(b, `,"date_in_doubt":true`...)
	}
	return append(appendDetailsFields(appendBookFields(b, r), &r.Details), '}')
}

// appendTerms goes on inside a JSON string, with what a row says of a hold, a refund or a limit.
func (e *Encoder) appendTerms(b []byte, r *Row) []byte {
	switch x := r.Extras.Fields(); {
	case r.Kind == entry.Limit && r.Memo != entry.NoLimit:
		b = strconv.AppendInt(append(b, `","per_day_minor":"`...), int64(x.Sum), 10)
	case r.Reserves() != 0:
		if r.Kind != entry.Hold {
			b = e.Network.AppendID(append(b, `","hold":"`...), x.Other)
		}
		b = strconv.AppendInt(append(b, `","held_minor":"`...), int64(x.Sum), 10)
		b = e.releases.append(append(b, `","expires_at":"`...), x.Until)
	case r.Kind == entry.Ask:
		b = strconv.AppendInt(append(b, `","requested_minor":"`...), int64(x.Sum), 10)
		b = e.releases.append(append(b, `","expires_at":"`...), x.Until)
	case r.RequestOf() != entry.ID{}:
		b = e.Network.AppendID(append(b, `","request":"`...), x.Other)
	case r.RefundOf() != entry.ID{}:
		b = e.Network.AppendID(append(b, `","refund_of":"`...), x.Other)
		if why := r.ReturnReason(); why != 0 {
			b = append(append(b, `","return_reason":"`...), why.String()...)
		}
	}
	return b
}

// clock writes times in RFC 3339 with nine decimals, so that they sort as text.
// Neighbouring entries mostly share their second, which it formats once.
type clock struct {
	second int64
	text   string
}

func (c *clock) append(b []byte, t entry.Time) []byte {
	utc := time.Unix(0, int64(t))
	if c.text == "" || utc.Unix() != c.second {
		c.second, c.text = utc.Unix(), utc.UTC().Format("2006-01-02T15:04:05")
	}
	b = append(b, c.text...)
	point := len(b) // takes the place of the leading 1 that keeps the zeros
	b = strconv.AppendInt(b, int64(1e9+utc.Nanosecond()), 10)
	b[point] = '.'
	return append(b, 'Z')
}
