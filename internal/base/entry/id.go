package entry

// ID is an entry's full name. A restore may give a number out again, but never an ID (R14).
type ID struct {
	Stream      Outpost
	Number      Number
	Incarnation Incarnation
}
