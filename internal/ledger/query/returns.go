package query

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// A return gets a copy of its payment's details. If those are pending it is made without, since a return for fraud can't wait.
// Reads then give it the payment's own, which the payer's home has always had (R31).

func borrowsDetails(e *entry.Entry) bool { return e.ReturnReason() != 0 && !e.Extras.Detailed() }

// BorrowDetails is AddDetails for the returns that were made without their payments' details.
func (qs *Queries) BorrowDetails(rows []Row, mayRead func(*Row) bool) error {
	for i := range rows {
		row := &rows[i]
		if !borrowsDetails(&row.Entry) || !mayRead(row) {
			continue
		}
		at := qs.current()
		paid, err := at.returned(row.RefundOf())
		if err == nil {
			err = at.addDetails(paid, nil)
		}
		if err != nil {
			return err
		} else if paid != nil {
			row.Details, row.DetailsState = paid[0].Details, paid[0].DetailsState
		}
	}
	return nil
}

// returned gives the payment that a return names, if it is held. A restore may have given it a new id since.
func (m moment) returned(id entry.ID) ([]Row, error) {
	if int(id.Stream) >= m.view.Streams() {
		return nil, nil
	}
	n, err := m.records().NumberNow(id)
	if err != nil || n == 0 {
		return nil, err
	}
	e, held, err := m.view.Get(id.Stream, n)
	if !held {
		return nil, err
	}
	return []Row{m.row(id.Stream, n, e)}, nil
}

// withBorrowers adds, before each payment that a search has found, the returns that borrow its details.
func (m moment) withBorrowers(found []Row) (rows []Row, _ error) {
	for _, paid := range found {
		if paid.Kind == entry.Payment && paid.To.Home() != paid.Outpost { // only details that cross a link are ever pending
			numbers, err := m.records().PaidBackBy(paid.ID(), paid.To.Home() == m.home)
			if err != nil {
				return nil, err
			}
			for _, n := range slices.Backward(numbers) {
				e, _, err := m.view.Get(paid.To.Home(), n)
				if err != nil {
					return nil, err
				} else if borrowsDetails(&e) {
					back := m.row(paid.To.Home(), n, e)
					back.Details, back.DetailsState = paid.Details, paid.DetailsState
					rows = append(rows, back)
				}
			}
		}
		rows = append(rows, paid)
	}
	return rows, nil
}
