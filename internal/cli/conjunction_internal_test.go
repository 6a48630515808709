package cli

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
)

func TestAPlanSaysThatEveryoneWaitsForAnOutpostThatItCutsOff(t *testing.T) {
	status := &api.Status{Outposts: []*api.OutpostStatus{{Name: "earth"}, {Name: "luna"}, {Name: "mars"}, {Name: "ceres"}}}
	for want, cutOff := range map[string][]string{
		"Payments among earth, luna, ceres become final as usual":    nil,
		"the only way between ceres and earth, luna is through mars": {"ceres"},
	} {
		var said strings.Builder
		(&planReport{Outpost: "mars"}).explain(&said, time.Time{}, status, cutOff)
		if text := said.String(); !strings.Contains(text, want) || cutOff != nil && strings.Contains(text, "as usual") {
			t.Errorf("with %v cut off it says:\n%s", cutOff, text)
		}
	}
}
