package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// shownContacts is how many contacts are listed without --all.
const shownContacts = 10

type showContactsCommand struct {
	All bool `help:"List every contact, and not just the next ten. With --json they are always all listed."`
	contactsAtFlag
}

func (*showContactsCommand) Help() string {
	return `Examples:

	meridian contacts show
	meridian contacts show --at mars --all`
}

func (c *showContactsCommand) Run(ctx context.Context, env *Env) error {
	outpost, name, err := c.call(ctx, env)
	if err != nil {
		return err
	}
	request := &api.GetContactsRequest{}
	if !c.All && !env.JSON {
		request.Upcoming = shownContacts
	}
	plan, err := outpost.GetContacts(ctx, request)
	if err != nil {
		return err
	}
	r := newContactsReport(name, plan)
	return env.Print(r, r.write)
}

type contactsReport struct {
	Outpost        string              `json:"outpost"`
	Clock          time.Time           `json:"clock"`
	LoadedAt       time.Time           `json:"loaded_at,omitzero"`
	LoadedBy       string              `json:"loaded_by,omitempty"`
	Start          time.Time           `json:"start,omitzero"`
	End            time.Time           `json:"end,omitzero"`
	Count          uint32              `json:"contact_count"`
	Links          []plannedLinkReport `json:"links"`
	Contacts       []contactReport     `json:"contacts,omitempty"`
	Favor          favorReport         `json:"favor,omitzero"`
	LongestPromise promiseReport       `json:"longest_promise,omitzero"`
	Unconfirmed    []string            `json:"unconfirmed"`
	Notes          []string            `json:"notes,omitempty"`
	Drops          []string            `json:"drops,omitempty"`
}

type plannedLinkReport struct {
	From   string        `json:"from"`
	To     string        `json:"to"`
	Count  uint32        `json:"contact_count"`
	Booked float64       `json:"booked"`
	Next   contactReport `json:"next,omitzero"`
}

type contactReport struct {
	From  string    `json:"from"`
	To    string    `json:"to"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end,omitzero"`
	Rate  int64     `json:"rate_bps"`
	Delay float64   `json:"delay_s"`
}

func newContactsReport(outpost string, p *api.ContactPlan) *contactsReport {
	r := &contactsReport{
		Outpost: outpost, Clock: timeIfSet(p.Clock), LoadedAt: timeIfSet(p.LoadedAt), LoadedBy: p.LoadedBy, Start: timeIfSet(p.Start), End: timeIfSet(p.End),
		Links: []plannedLinkReport{}, Unconfirmed: append([]string{}, p.Unconfirmed...), Favor: newFavorReport(p.Favor),
	}
	for _, l := range p.Links {
		r.Count += l.Contacts
		r.Links = append(r.Links, plannedLinkReport{From: l.From, To: l.To, Count: l.Contacts, Booked: l.Booked, Next: newContactReport(l.Next)})
	}
	for _, c := range p.Contacts {
		r.Contacts = append(r.Contacts, newContactReport(c))
	}
	return r
}

func newContactReport(c *api.Contact) contactReport {
	if c == nil {
		return contactReport{}
	}
	return contactReport{From: c.From, To: c.To, Start: timeIfSet(c.Start), End: timeIfSet(c.End), Rate: c.Rate, Delay: c.Delay.AsDuration().Seconds()}
}

func timeIfSet(t *timestamppb.Timestamp) time.Time {
	if t == nil {
		return time.Time{}
	}
	return t.AsTime()
}

func (r *contactsReport) write(w io.Writer) {
	switch {
	case r.LoadedBy == "":
		fmt.Fprintf(w, "%s has no contact plan, so its links go by the network file.\n", r.Outpost)
		return
	case r.Count == 0:
		fmt.Fprintf(w, "%s has no contact plan. The last was cleared at %s, at %s.\n", r.Outpost, r.LoadedBy, words.Time(r.LoadedAt))
	default:
		r.writeLinks(w)
		r.writeContacts(w)
		fmt.Fprintln(w)
	}
	if len(r.Unconfirmed) == 0 {
		fmt.Fprintln(w, "Every outpost has confirmed this.")
	} else {
		fmt.Fprintf(w, "Not yet confirmed by: %s.\n", strings.Join(r.Unconfirmed, ", "))
	}
}

func (r *contactsReport) writeLinks(w io.Writer) {
	if r.LoadedBy != "" {
		fmt.Fprintf(w, "The plan was loaded at %s, at %s.\n", r.LoadedBy, words.Time(r.LoadedAt))
	}
	fmt.Fprintf(w, "The plan runs from %s to %s. The time at %s is %s.\n\n", words.Time(r.Start), words.Time(r.End), r.Outpost, words.Time(r.Clock))
	r.Favor.write(w)
	rows := newTable(w)
	defer rows.Flush()
	fmt.Fprintln(rows, "LINK\tCONTACTS\tBOOKED\tNOW")
	for _, l := range r.Links {
		fmt.Fprintf(rows, "%s>%s\t%d\t%.0f%%\t%s\n", l.From, l.To, l.Count, 100*l.Booked, r.state(l.Next))
	}
}

// state says what the plan expects of a link now, given its next contact.
func (r *contactsReport) state(next contactReport) string {
	switch {
	case next.Start.IsZero() && r.Clock.Before(r.End):
		return "gap until the plan ends"
	case next.Start.IsZero():
		return "the plan has ended"
	case r.Clock.Before(r.Start):
		return "the plan has not begun"
	case r.Clock.Before(next.Start):
		return "gap for another " + roughSeconds(next.Start.Sub(r.Clock).Seconds())
	case next.End.IsZero():
		return "contact with no end"
	}
	return "contact for another " + roughSeconds(next.End.Sub(r.Clock).Seconds())
}

func (r *contactsReport) writeContacts(w io.Writer) {
	if len(r.Contacts) == 0 {
		return
	}
	rows := newTable(w)
	defer rows.Flush()
	fmt.Fprintln(rows, "\nLINK\tSTART\tEND\tRATE\tDELAY")
	for _, c := range r.Contacts {
		end := "none"
		if !c.End.IsZero() {
			end = words.Time(c.End)
		}
		delay := time.Duration(c.Delay * float64(time.Second)).Round(time.Millisecond)
		fmt.Fprintf(rows, "%s>%s\t%s\t%s\t%s\t%v\n", c.From, c.To, words.Time(c.Start), end, network.FormatRate(c.Rate), delay)
	}
}
