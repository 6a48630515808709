package sites

import (
	"context"

	"meridian.example/meridian/internal/upkeep/admin"
)

// Listed is the roster, as the nearest member has it.
type Listed struct {
	Sponsor  string   `json:"sponsor"`
	Outposts []Result `json:"outposts"`
}

// List also brings the admin folder up to date with the roster.
func List(ctx context.Context, f *admin.Folder) (*Listed, error) {
	a := &rosterAdmin{f}
	roster, err := a.nearestRoster(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.FollowRoster(ctx, roster); err != nil {
		return nil, err
	}
	report := &Listed{Sponsor: roster.Sponsor}
	for _, m := range roster.Members {
		report.Outposts = append(report.Outposts, Result{Outpost: m.Site.Name, Standing: NewStanding(m.Membership)})
	}
	return report, nil
}
