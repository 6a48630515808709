package lab

import (
	"context"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// SetCredit chooses when credits can be spent at some outposts, or at all if none is given. It gives their choices.
// An empty rule changes nothing.
func (l *Lab) SetCredit(ctx context.Context, rule string, outposts ...entry.Outpost) (choices []*api.Credit_Choice, _ error) {
	if rule == "" {
		return nil, nil
	}
	if outposts == nil {
		for o := range l.Network.Active().All() {
			outposts = append(outposts, o)
		}
	}
	for _, home := range outposts {
		c, err := l.Client(home)
		if err != nil {
			return nil, err
		}
		credit, err := c.SetCredit(ctx, &api.SetCreditRequest{Credit: rule})
		if c.Close(); err != nil {
			return nil, fmt.Errorf("set credit %s at %s: %w", rule, l.Network.Name(home), err)
		}
		choices = append(choices, credit.Outposts[home])
	}
	return choices, nil
}
