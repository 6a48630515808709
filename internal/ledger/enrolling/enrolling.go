// Package enrolling makes the entries by which outposts join and leave (R22), and winds up the accounts of one that leaves.
//
// It guarantees that no such entry is made during a closing, that a leaver's last entry follows every payment to it
// and leaves no money behind, and that a newcomer stamps nothing at or below its first watermark.
// The caller must hold the ledger's lock.
package enrolling

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/paying"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
)

// Clerk applies the roster's commands, and does what its events ask of this outpost.
type Clerk struct {
	Home   entry.Outpost
	Roster *roster.Roster
	*paying.Applier
	// Admitted makes the entries that a restore has put off until this outpost may write.
	Admitted func()
	// Undelivered says that this outpost still awaits details, or that some of its own have yet to be reported (R26). It is set for each step.
	Undelivered bool
}

// Apply carries out a command. An error is a refusal, and changes nothing. The caller then widens the ledger if the roster has grown.
func (c *Clerk) Apply(command *roster.Command) error {
	r := c.Roster
	for _, site := range command.Adopt { // a site is made only once every outpost reads format 5
		r.Adopt(site)
		c.Streams.CommonFormat = max(c.Streams.CommonFormat, formats.V5)
	}
	for _, d := range command.Keep {
		r.Keep(d)
	}
	switch {
	case command.Adopt != nil || command.Keep != nil:
	case command.Excuse != nil:
		return c.excuse(*command.Excuse)
	case c.Streams.CommonFormat < formats.V5:
		return errors.New("the roster can change only once every outpost runs this release, and this one has yet to hear that they all do")
	case command.Move != nil: // a closing may be waiting for just this
		if int(command.Move.Slot) >= len(r.Members) {
			return fmt.Errorf("this outpost has yet to hear of %s", command.Move.Name)
		}
		return r.Publish(*command.Move, c.Stamps.Reading)
	case command.Withdraw != nil && c.Recovery.Recovering() && c.Format.Get() >= formats.V6: // likewise, if no member has survived to say that it never joined
		return c.withdraw(*command.Withdraw)
	case c.Recovery.Closing.Frozen():
		return errors.New("an outpost is being restored, and none can join or leave until that is over")
	case command.Welcome != nil:
		if r.Stage == roster.Knocking && command.Welcome.LastClosing == c.Recovery.Closings.ID() {
			r.Stage = roster.Welcome
			c.Stamps.Observe(command.Welcome.Clock.Reading())
			c.Stamps.Pass(entry.Stamp(command.Welcome.Clock))
		}
	case c.Recovery.Unfit():
		return errors.New("this outpost is not serving")
	case !command.Leave.None():
		return c.leave(command.Leave)
	case command.WindUp:
		if c.paidUp() && r.First(entry.WindUp, c.Home) == nil {
			c.write(entry.Motion{Act: entry.WindUp, Of: c.Home})
		}
	default:
		return c.sponsor(command)
	}
	return nil
}

// sponsor carries out the commands that only the sponsor may.
func (c *Clerk) sponsor(command *roster.Command) error {
	r := c.Roster
	if sponsor, _ := r.Sponsor(); sponsor != c.Home {
		return fmt.Errorf("outposts join through %s, which is the sponsor", r.Members[sponsor].Name)
	} else if !c.onDuty() {
		return errors.New("this outpost becomes the sponsor once the entry that says so is final here")
	}
	switch waiting := r.Vacant &^ r.Retired(); {
	case command.Seat != nil:
		if slot := command.Seat.Slot; int(slot) < len(r.Members) && r.Members[slot] == command.Seat.Member && !waiting.Has(slot) {
			return fmt.Errorf("the name %s has been used for another outpost", command.Seat.Name)
		}
		return r.Publish(*command.Seat, c.Stamps.Reading)
	case command.Withdraw != nil:
		return c.withdraw(*command.Withdraw)
	case command.Join != nil && waiting.Has(command.Join.Of):
		c.write(entry.Motion{Act: entry.Join, Of: command.Join.Of, Incarnation: r.Members[command.Join.Of].Incarnation, Start: command.Join.Start})
	}
	return nil
}

// withdraw turns away an outpost that has not joined.
func (c *Clerk) withdraw(newcomer entry.Outpost) error {
	if !c.Roster.Vacant.Has(newcomer) {
		return errors.New("that outpost has joined, so it leaves by entries of its own")
	}
	site := c.Roster.Site(newcomer)
	site.Edition, site.Withdrawn = network.Retired, true
	c.Roster.Adopt(site)
	return nil
}

// excuse records an operator's word that the restore is not to wait for a bystander.
func (c *Clerk) excuse(bystander entry.Outpost) error {
	switch r := c.Roster; {
	case !c.Recovery.Recovering():
		return errors.New("no restore of this outpost is waiting")
	case bystander == c.Home || !(r.Vacant | r.Left).Has(bystander):
		return errors.New("only a newcomer whose join is not written, or a leaver that has written its last entry, can be excused; a restore waits for every other, so restore or move one that is destroyed")
	}
	c.Recovery.Excused |= 1 << bystander
	return nil
}

// onDuty reports whether this outpost is the sponsor, and holds all that the sponsors before it wrote.
func (c *Clerk) onDuty() bool {
	sponsor, duty := c.Roster.Sponsor()
	return sponsor == c.Home && (duty == nil || duty.Within(c.Streams.Tip.Counts))
}

// leave announces that the outpost leaves, or names another account for its money.
func (c *Clerk) leave(into entry.Account) error {
	switch r := c.Roster; {
	case r.Into(c.Home) == into:
	case r.Left.Has(c.Home):
		return errors.New("this outpost has left, and its money has gone to another account")
	case into.Home() == c.Home || !c.MayForwardTo(into):
		return errors.New("the money must go to an open account that this outpost knows of, at an outpost that stays")
	default:
		c.handDutyOn()
		c.write(entry.Motion{Act: entry.Leave, Of: c.Home, Into: into})
	}
	return nil
}

// handDutyOn makes the first outpost that stays the sponsor, if this one is.
func (c *Clerk) handDutyOn() {
	for next := range (c.Roster.Current() &^ c.Roster.Leaving).All() {
		if _, duty := c.Roster.Sponsor(); next != c.Home && c.onDuty() {
			m := entry.Motion{Act: entry.Duty, Of: next, Term: 1}
			if duty != nil {
				m.Term += duty.Term
			}
			c.write(m)
		}
	}
}

func (c *Clerk) write(m entry.Motion) {
	m.Name = c.Roster.Members[m.Of].Name
	c.Own.Append(&request.Request{Kind: entry.Roster, Memo: m.Memo()}, entry.Extras{})
	c.Own.Flush()
}

// Attend does a step's share of what the roster asks of this outpost. more says that the next step should come soon.
func (c *Clerk) Attend() (more bool, _ error) {
	r := c.Roster
	if r.Events == nil || r.Left.Has(c.Home) || c.Recovery.Closing.Frozen() {
		return false, nil
	}
	c.Streams.CommonFormat = max(c.Streams.CommonFormat, formats.V5)
	if join := r.First(entry.Join, c.Home); r.Stage == roster.Welcome && join.Within(c.Streams.Tip.Counts) {
		r.Stage = roster.Admitted
		c.Stamps.Observe(join.Date)
		c.Stamps.Pass(r.Start(c.Home))
		// Nobody asks an outpost that has left, and in format 5 it may have missed the join and made all final up to its last entry.
		for leaver := range r.Left.All() {
			if c.Format.Get() >= formats.V6 {
				c.Stamps.Pass(r.First(entry.Last, leaver).Stamp)
			}
		}
		c.Admitted()
	}
	if c.Recovery.Unfit() {
		return false, nil
	}
	for leaver := range (r.Leaving &^ r.Left).All() {
		if leave := c.leaveOf(leaver); leaver != c.Home && r.Farewell(c.Home, leave) == nil {
			c.write(entry.Motion{Act: entry.Farewell, Of: leaver, After: leave})
		}
	}
	if !r.Leaving.Has(c.Home) {
		return false, nil
	}
	c.handDutyOn() // it may have been handed here by an outpost that had yet to hear of this leave
	if r.First(entry.WindUp, c.Home) == nil || !c.paidUp() {
		r.Sweep = roster.Sweep{}
		return false, nil
	}
	return c.windUp()
}

func (c *Clerk) leaveOf(leaver entry.Outpost) entry.ID {
	return c.Recovery.Closings.Name(leaver, c.Roster.First(entry.Leave, leaver).Number)
}

// paidUp reports whether this outpost is leaving, and every payment that it will ever get is final here.
func (c *Clerk) paidUp() bool {
	final := c.Streams.Tip.Counts
	return c.Roster.First(entry.Leave, c.Home).Within(final) && c.Roster.Payers(c.leaveOf(c.Home), final) == 0
}
