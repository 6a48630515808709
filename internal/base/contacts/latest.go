package contacts

import (
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Latest is the last contact that starts at or before t.
func (p *Plan) Latest(link network.LinkID, t entry.Time) (Contact, bool) {
	if p == nil {
		return Contact{}, false
	}
	list := p.links[link]
	if i := sort.Search(len(list), func(i int) bool { return list[i].Start > t }); i > 0 {
		return list[i-1], true
	}
	return Contact{}, false
}
