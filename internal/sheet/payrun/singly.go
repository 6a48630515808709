package payrun

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// singlesAtOnce is how many rows that go by themselves are on their way together.
const singlesAtOnce = 32

// sendSingly sends each row as an atomic batch of its own, whose refusal leaves the row's key unused for its sender.
// A row waits for the earlier rows that pay its payer, or spend its payer's money.
func (s sender) sendSingly(ctx context.Context, rows []*Row) error {
	s.atomic, s.retry = true, true
	for len(rows) > 0 {
		n := 1
		for n < min(len(rows), singlesAtOnce) && !slices.ContainsFunc(rows[:n], func(earlier *Row) bool { return earlier.From == rows[n].From || earlier.To == rows[n].From }) {
			n++
		}
		var calls errgroup.Group
		for _, row := range rows[:n] {
			calls.Go(func() error { return new(s).send(ctx, []*Row{row}) })
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		rows = rows[n:]
	}
	return nil
}
