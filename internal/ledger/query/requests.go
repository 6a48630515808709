package query

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/storage/calendar"
)

// RequestState is what has become of a request to pay, as far as an outpost knows.
type RequestState uint8

// The states. Only the homes of a request's two accounts know any but the first.
const (
	RequestUnknown RequestState = iota
	RequestOpen
	RequestPaid
	RequestDeclined
	RequestExpired
	RequestVoid        // an account is closed, so it will get no answer
	RequestUnconfirmed // its time has passed, but an answer may be on its way from the payer's outpost
)

// String is the state's stable name in the API.
func (s RequestState) String() string {
	return [...]string{"", "open", "paid", "declined", "expired", "void", "unconfirmed"}[s]
}

// Outcome is a request's state, with the entry that has answered it, if any.
type Outcome struct {
	State  RequestState
	Answer entry.ID
}

// OutcomeOf judges a request to pay.
func (qs *Queries) OutcomeOf(ask *Row) (Outcome, error) {
	if ask.Kind != entry.Ask || ask.Outpost != qs.Home && ask.To.Home() != qs.Home {
		return Outcome{}, nil
	}
	// This comes first, so that an answer which arrives meanwhile is found.
	unanswered, err := qs.withoutAnswer(ask)
	answer, answerErr := qs.answerTo(ask)
	switch err = cmp.Or(err, answerErr); {
	case answer.Number == 0:
		return Outcome{State: unanswered}, err
	case answer.Kind == entry.Payment:
		return Outcome{RequestPaid, answer.ID()}, err
	}
	return Outcome{RequestDeclined, answer.ID()}, err
}

func (qs *Queries) answerTo(ask *Row) (Row, error) {
	payersHome := ask.To.Home()
	if payersHome == qs.Home {
		found, err := qs.SequelsOf(ask.ID())
		return found.Last, err
	}
	at := qs.current()
	n, err := at.records().AnswerFromAfar(ask.ID())
	if n == 0 || err != nil {
		return Row{}, err
	}
	e, _, err := at.view.Get(payersHome, n)
	return at.row(payersHome, n, e), err
}

// withoutAnswer gives the state that a request has unless it has been answered.
func (qs *Queries) withoutAnswer(ask *Row) (RequestState, error) {
	until, decidedHere := ask.Extras.Fields().Until, ask.To.Home() == qs.Home
	qs.mu.RLock()
	late, payerClosed, senderClosed := qs.order.Reading >= until, !qs.managed.ClosedInto(ask.To).None(), !qs.managed.ClosedInto(ask.From).None()
	qs.mu.RUnlock()
	expired := late
	if late && !decidedHere {
		heard, err := qs.Coverage(until - 1)
		if err != nil {
			return 0, err
		}
		expired = !slices.Contains(heard.Awaited, ask.To.Home())
	}
	switch {
	case expired:
		return RequestExpired, nil
	case payerClosed, senderClosed && decidedHere, qs.NamesLostPayee(ask): // the payer's home may not have heard of the sender's closure
		return RequestVoid, nil
	case late:
		return RequestUnconfirmed, nil
	}
	return RequestOpen, nil
}

// Floods makes the look-ups that decide whether an own account may send another one more request to pay.
func (qs *Queries) Floods(from, to entry.Account) (bool, error) {
	at := qs.current()
	return at.records().Floods(from, to, at.reading)
}

// RequestPage is a page of requests to pay. Outcomes and Senders, which are the names of the accounts that ask, have an element for each row.
type RequestPage struct {
	Page
	Outcomes []Outcome
	Senders  []string
}

// requestsPerPage is how many requests a page looks at, open or not. Each may lie in a block of its own.
const requestsPerPage = 1024

// Requests gives a page of the open requests to pay from or to an account here, or of all that it has had, soonest to expire first.
func (qs *Queries) Requests(id entry.Account, all bool, cursor []byte, limit int) (RequestPage, error) {
	_, at, err := qs.about(id)
	page, from, seen := RequestPage{Page: Page{FinalPosition: at.tip.Position}}, at.reading, 0
	done, badCursor := readPlace(cursor)
	if err = cmp.Or(err, badCursor); err != nil {
		return page, err
	} else if all {
		from = 0
	}
	for record, err := range at.records().Requests(id, from, done) {
		if err != nil {
			return page, err
		}
		if seen++; (seen > requestsPerPage || len(page.Rows) >= limit) && record.Place != done { // two outposts' requests can share a place
			page.Next = appendPlace(done)
			break
		}
		done = record.Place
		ask, err := at.rowStamped(record.Stream, record.Stamp)
		if err == nil && holding.Lists(record, id, &ask.Entry) && (ask.From == id || !qs.NamesLostPayee(&ask)) {
			err = qs.addRequest(&page, &ask, all)
		}
		if err != nil {
			return page, err
		}
	}
	return page, nil
}

func (qs *Queries) addRequest(page *RequestPage, ask *Row, all bool) error {
	outcome, err := qs.OutcomeOf(ask)
	if err != nil || !all && outcome.State != RequestOpen {
		return err
	}
	sender, _, err := qs.about(ask.From)
	page.Rows, page.Outcomes, page.Senders = append(page.Rows, *ask), append(page.Outcomes, outcome), append(page.Senders, sender)
	return err
}

func appendPlace(p calendar.Place) []byte { return wire.Int(wire.Int(nil, p.At), p.Stamp) }

// readPlace reads the cursor of one of the calendar's lists.
func readPlace(cursor []byte) (p calendar.Place, _ error) {
	if in := (wire.Reader{Rest: cursor}); len(cursor) > 0 {
		if p = (calendar.Place{At: in.Int(), Stamp: entry.Stamp(in.Int())}); in.Close() != nil {
			return p, ErrBadCursor
		}
	}
	return p, nil
}
