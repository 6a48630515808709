package cli

import (
	"fmt"
	"io"

	"meridian.example/meridian/internal/upkeep/members"
)

func adviseOnSize(w io.Writer, r *members.Resized) {
	switch {
	case r.Supervised:
	case !r.Site.HasReceiver():
		fmt.Fprintf(w, "Copy %s to the other outposts before the next change, since they send only to the replicas that they know of. None needs a restart.\n", r.NetworkFile)
	default:
		fmt.Fprintf(w, "Copy %s to the outpost's receiver now, and to the other outposts when you can. None needs a restart.\n", r.NetworkFile)
	}
	fmt.Fprint(w, buildingAdvice(r.Site))
	if r.Done && r.Replicas%2 == 0 && len(r.Site.Buildings()) == 0 {
		fmt.Fprintf(w, "%d replicas outlast no more failures than %d, so add or remove one more.\n", r.Replicas, r.Replicas-1)
	}
}

func (r *statusReport) resizeNotes() (notes []string) {
	for _, o := range r.Outposts {
		for _, replica := range o.Replicas {
			if replica.Changing {
				notes = append(notes, replica.Name+" is being added or removed. That waits until every replica that stays is up, and has caught up.")
			}
		}
	}
	return notes
}
