package vault

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

func TestAFileOfDetailsStaysUntilItsParcelsHaveArrived(t *testing.T) {
	var watch deliveryWatch
	names := []string{"streams/0-1", "details/000000", "details/000001", "details/000002"}
	for _, step := range []struct {
		when           string
		files, leave   int
		made, reported entry.Number
	}{
		{"the destination is behind", 2, 1, 100, 99},
		{"it has the first file's, while more are made", 3, 2, 200, 100},
		{"it lacks the second file's", 3, 2, 300, 199},
		{"it has those", 4, 3, 400, 300},
		{"it has retired", 4, 4, 0, 0},
	} {
		v := &View{Deliveries: Deliveries{Reported: []entry.Number{0, step.reported}}}
		if step.made > 0 {
			v.Deliveries.Held = []parcel.Held{{Route: parcel.Route{To: 1}, Numbers: []entry.Range{{First: 1, Last: step.made}}}}
		}
		var files []transfer.File
		for _, name := range names[:step.files] {
			var f transfer.File
			f.Name = name
			files = append(files, f)
		}
		if got := watch.sift(v, slices.Clone(files)); len(got) != step.leave || got[len(got)-1].Name != names[step.leave-1] {
			t.Errorf("when %s, %v may leave", step.when, got)
		}
	}
}
