package entry

import (
	"fmt"
	"regexp"
)

// Assignment is what an entry of the kind Assign says: from it on, some account numbers of its outpost are a bank's (R29).
type Assignment struct {
	Bank string
	AccountRange
}

var (
	givenBankName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)
	// An outpost puts its own name before one that it makes up, so no operator can give the same.
	anyBankName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}(/other|/bank-[1-9][0-9]{0,8})?$`)
)

// ValidBankName reports whether an operator may give a bank that name.
func ValidBankName(name string) bool { return givenBankName.MatchString(name) }

// NoBank stands for all the accounts of an outpost that are no bank's.
func NoBank(outpost string) string { return outpost + "/other" }

// UnnamedBank stands for the nth bank of an outpost that its operator has not named.
func UnnamedBank(outpost string, n int) string { return fmt.Sprintf("%s/bank-%d", outpost, n) }

const assignmentForm = "%s has %d-%d"

// Memo is the memo of the assignment's entry.
func (a Assignment) Memo() string { return fmt.Sprintf(assignmentForm, a.Bank, a.First, a.Last) }

// ParseAssignment reads what Memo gave.
func ParseAssignment(memo string) (a Assignment, _ error) {
	_, err := fmt.Sscanf(memo, assignmentForm, &a.Bank, &a.First, &a.Last)
	if err != nil || a.Memo() != memo || !anyBankName.MatchString(a.Bank) || a.First == 0 || a.First > a.Last || a.Last > MaxAccountNumber {
		return Assignment{}, fmt.Errorf("the assignment of accounts %q", memo)
	}
	return a, nil
}

// Booking is what an entry of the kind DayClose says: a day of its outpost books one stream up to some entry (R30).
// A close has one for each stream that has entries. That of the outpost's own stream comes last, and completes it.
type Booking struct {
	Day uint64
	// Name is that of the stream's outpost.
	Name string
	// UpTo is the last entry that is booked, and Chain the stream's chained hash after it.
	UpTo  ID
	Chain [16]byte
}

const bookingForm = "day %d books %s (slot %d) up to %d of %x, chain %x"

// Memo is the memo of the booking's entry.
func (b Booking) Memo() string {
	return fmt.Sprintf(bookingForm, b.Day, b.Name, b.UpTo.Stream, b.UpTo.Number, b.UpTo.Incarnation, b.Chain)
}

// ParseBooking reads what Memo gave.
func ParseBooking(memo string) (b Booking, _ error) {
	var chain []byte
	_, err := fmt.Sscanf(memo, bookingForm, &b.Day, &b.Name, &b.UpTo.Stream, &b.UpTo.Number, &b.UpTo.Incarnation, &chain)
	if copy(b.Chain[:], chain); err != nil || b.Memo() != memo || b.Day == 0 || b.UpTo.Stream >= MaxOutposts {
		return Booking{}, fmt.Errorf("the close of a day %q", memo)
	}
	return b, nil
}

// OfOutpost reports whether entries of the kind are about their outpost as a whole. They name no account, and no request makes them.
func (k Kind) OfOutpost() bool {
	return k == Release || k == Choice || k == Roster || k == Assign || k == DayClose
}
