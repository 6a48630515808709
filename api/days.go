package api

// KindInTransit is the kind of a line in a day's statement that is no entry of the history. It stands for money that
// an account has spent ahead of the entries that brought it. Its state is StateBooked, and its id that of the day's close.
const (
	KindInTransit = "in_transit"
	StateBooked   = "booked"
)

// InTransit gives a day's line for an account's money in transit. A negative change reverses the line of the day before.
func (d *Day) InTransit(account string, change int64) *Entry {
	e := &Entry{Id: d.Id, Kind: KindInTransit, State: StateBooked, Stamp: d.ClosedAt, AcceptedAt: d.ClosedAt}
	if change < 0 {
		e.From, e.AmountMinor, e.Memo, e.Stamp, e.AcceptedAt = account, -change, "Reverses what was in transit", d.OpenedAt, d.OpenedAt
	} else {
		e.To, e.AmountMinor, e.Memo = account, change, "Spent ahead of credits that are in transit"
	}
	return e
}
