package cli

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

func TestStatusGivesTheReplicasVerdictsOnceEach(t *testing.T) {
	due := time.Date(2030, 1, 2, 3, 4, 0, 0, time.UTC)
	away := func(after time.Duration) *api.OutpostStatus {
		return &api.OutpostStatus{Name: "mars", News: api.NewsConjunction, ConjunctionOf: "mars", DueAt: timestamppb.New(due.Add(after))}
	}
	dark := func(name string) *api.OutpostStatus { return &api.OutpostStatus{Name: name, News: api.NewsDark} }
	r := statusReport{Outposts: []outpostReport{{Name: "earth"}, {Name: "luna"}, {Name: "ceres"}}}
	for i, said := range [][]*api.OutpostStatus{
		{{Name: "luna", News: api.NewsCurrent}, away(time.Minute), dark("ceres")},
		{{Name: "earth"}, away(0), dark("ceres")},
		{dark("earth"), dark("luna"), dark("mars"), dark("ceres")},
	} {
		r.Outposts[i].takeUnheard(&api.Status{Outposts: said})
	}
	want := []string{
		"CUT OFF: ceres hears no other outpost, and no plan explains it.",
		"mars is in a planned conjunction, and is next due to be heard at luna at " + words.Time(due) + ".",
		"DARK: news of ceres is overdue at earth, luna, and no plan explains it.",
	}
	if got := r.newsNotes(); !slices.Equal(got, want) {
		t.Errorf("status says %q, want %q", got, want)
	}
}
