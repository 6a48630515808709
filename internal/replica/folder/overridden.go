package folder

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
)

// overriddenFile has the sites of moved outposts as the network file had them when the replica learned of each move.
// The roster overrides those, so an edit of them could have no effect, and is refused.
const overriddenFile = "overridden-sites"

// ErrOverridden is the error of a network file whose edit a move would override.
var ErrOverridden = errors.New("run `meridian outpost list` with the admin folder, edit that folder's network file, and copy it here")

// NoteOverridden records the file's sites for which the network in use has later ones.
func (r *Replica) NoteOverridden(used *network.Network) error {
	file, err := loadNetwork(r.Dir, r.madeFor)
	if err != nil {
		return err
	}
	sites := r.overridden()
	known := len(sites)
	for slot := range entry.Outpost(min(len(file.Outposts), len(used.Outposts))) {
		filed, edition := roster.SiteIn(file, slot), used.Outposts[slot].Edition
		noted := slices.ContainsFunc(sites, func(s roster.Site) bool { return s.Member == filed.Member && s.Edition == filed.Edition })
		// A retirement has the last two editions. A newcomer has none until its join is taken, and may be added again in another way.
		moved := filed.Edition < edition && edition < network.Retired-1 && (filed.Edition != 0 || filed.Incarnation == 0)
		if moved && !noted {
			sites = append(sites, filed)
		}
	}
	if len(sites) == known {
		return nil
	}
	return r.saveJSON(overriddenFile, sites)
}

// overridden gives nothing for a record that can't be read. That must not stop a replica, which then makes it again.
func (r *Replica) overridden() []roster.Site {
	sites, _ := r.readSites(overriddenFile)
	return sites
}

// loadNetwork reads the folder's network file, unless it has an edit that would be ignored.
func (r *Replica) loadNetwork() (*network.Network, error) {
	n, err := loadNetwork(r.Dir, r.madeFor)
	if err != nil {
		return nil, err
	}
	for _, was := range r.overridden() {
		if int(was.Slot) >= len(n.Outposts) {
			continue
		}
		if is := roster.SiteIn(n, was.Slot); is.Member == was.Member && is.Edition == was.Edition && !reflect.DeepEqual(withSortedLinks(is), withSortedLinks(was)) {
			return nil, fmt.Errorf("%s is from before %s moved, so it can't change that outpost's addresses or links; %w", filepath.Join(r.Dir, NetworkFile), was.Name, ErrOverridden)
		}
	}
	return n, nil
}

// withSortedLinks is for comparing sites, since the order of a file's links means nothing.
func withSortedLinks(s roster.Site) roster.Site {
	s.Links = slices.SortedFunc(slices.Values(s.Links), func(a, b network.Link) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return s
}
