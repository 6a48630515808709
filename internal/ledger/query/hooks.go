package query

import "meridian.example/meridian/internal/base/entry"

// BeginRead takes the moment of a read about an account. The result ends that read, with one entry as its page.
// It is only for tests, which apply commands in between.
func (qs *Queries) BeginRead(id entry.Account, s entry.Outpost, n entry.Number) func() (Row, error) {
	_, at, err := qs.about(id)
	return func() (Row, error) {
		if err != nil {
			return Row{}, err
		}
		found, err := qs.paymentAt(at, s, n)
		return found.Row, err
	}
}
