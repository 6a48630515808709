package query

// DateCredits says of each row that an account here can spend, by when it could.
func (qs *Queries) DateCredits(rows []Row) {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	for i := range rows {
		switch row := &rows[i]; {
		case row.State < StateSpendable || row.Amount == 0 || row.To.None() || row.To.Home() != qs.Home:
		case row.Extras.Fields().Release != 0: // it waits for its release too
		case row.Outpost == qs.Home:
			if !row.DateInDoubt(qs.Genesis) {
				row.SpendableBy = row.AcceptedAt
			}
		default:
			row.SpendableBy = qs.streams.Spendable.By(row.Outpost, row.Stamp)
		}
	}
}
