package vault

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/internal/ledger/shipping"
)

// extentPass reads a snapshot's extents back: first those that its manifest names, and then those of each list of settled files.
type extentPass struct {
	manifest *manifest
	// part is the list that is being read, and is zero for the manifest itself. extents are that one's, in order of name.
	part    settled
	extents []extent
	// nextExtent is the name from which to go on.
	nextExtent string
	// owed is how much more was read than the pace allows.
	owed int64
	// looked counts the shards that have been listed for missing extents.
	looked uint64
	// hurried is how many more passes must end before the pace is the usual one.
	hurried int
}

// hurry has all extents read at a quicker pace, since damage seldom comes alone. That takes the rest of this pass and the next.
func (p *extentPass) hurry() { p.hurried = 2 }

func inOrder(extents []extent) []extent {
	slices.SortFunc(extents, func(a, b extent) int { return strings.Compare(a.Name, b.Name) })
	return slices.Compact(extents)
}

// plan goes on with another snapshot, or the same. It finds at once what is missing of the loose extents, and in the shard whose turn it is.
func (p *extentPass) plan(v *Vault, m *manifest, random uint64) (*shipping.Damage, error) {
	first, ended := p.manifest == nil, p.nextIn() == len(p.extents) && p.partAfter() == nil
	var part *settled
	switch {
	case first: // so that frequent failovers leave none unread
		if p.looked = random; random%uint64(len(m.Settled)+1) > 0 {
			part = &m.Settled[random%uint64(len(m.Settled)+1)-1]
		}
	case ended:
		p.nextExtent, p.hurried = "", max(p.hurried-1, 0)
	case p.part != settled{}:
		if part = m.settledIn(p.part.List.shard()); part == nil {
			part, p.nextExtent = m.settledAfter(p.part.List.shard()), ""
		}
	}
	p.manifest = m
	if damage, err := p.open(v, part); damage != nil || err != nil {
		return damage, err
	}
	if first && len(p.extents) > 0 {
		p.nextExtent = p.extents[random%uint64(len(p.extents))].Name
	}
	named := inOrder(m.extents())
	if damage, err := findMissing(v, loose, named); damage != nil || err != nil {
		return damage, err
	}
	var inUse []shard
	for _, e := range named {
		if s := e.shard(); s != loose && !slices.Contains(inUse, s) {
			inUse = append(inUse, s)
		}
	}
	if p.looked++; len(inUse) == 0 {
		return nil, nil
	}
	place := inUse[p.looked%uint64(len(inUse))]
	files, damage, err := readList(v, m.settledIn(place))
	if damage != nil || err != nil {
		return damage, err
	}
	return findMissing(v, place, inOrder(append(named, extentsOf(files)...)))
}

// settledAfter is the first list of a later shard, or nil.
func (m *manifest) settledAfter(s shard) *settled {
	if i := slices.IndexFunc(m.Settled, func(x settled) bool { return x.List.shard() > s }); i >= 0 {
		return &m.Settled[i]
	}
	return nil
}

func (p *extentPass) partAfter() *settled {
	if p.manifest == nil {
		return nil
	}
	return p.manifest.settledAfter(p.part.List.shard())
}

// open turns to a list, or with nil to the manifest.
func (p *extentPass) open(v *Vault, part *settled) (*shipping.Damage, error) {
	if part == nil {
		p.part, p.extents = settled{}, inOrder(p.manifest.extents())
		return nil, nil
	} else if *part == p.part {
		return nil, nil
	}
	files, damage, err := readList(v, part)
	if err == nil {
		p.part, p.extents = *part, inOrder(extentsOf(files))
	} else if p.part.List.shard() == part.List.shard() { // what the old list names may be pruned
		p.part, p.extents = settled{}, nil
	}
	return damage, err
}

func readList(v *Vault, part *settled) ([]file, *shipping.Damage, error) {
	files, err := v.getSettled(part)
	if damaged(err) {
		return nil, &shipping.Damage{What: fmt.Sprint(err), Extents: []string{part.List.Name}}, nil
	}
	return files, nil, err
}

// findMissing looks for those of some extents that are in one folder.
func findMissing(v *Vault, place shard, extents []extent) (*shipping.Damage, error) {
	listed, err := v.listExtents(place)
	if err != nil {
		return nil, err
	}
	for i, x := range extents {
		if _, found := slices.BinarySearchFunc(listed, x.Name, func(n extentName, name string) int { return strings.Compare(n.text, name) }); found || x.shard() != place {
			continue
		}
		// The listing may only lag, and a download here would not be paced.
		if err := v.store.Probe(v.root + extentShelf + x.Name); err == nil {
			continue
		}
		if damage, err := readFirst(v, extents[i:]); damage != nil || err != nil {
			return damage, err
		}
	}
	return nil, nil
}

func (p *extentPass) nextIn() int {
	at, _ := slices.BinarySearchFunc(p.extents, p.nextExtent, func(x extent, name string) int { return strings.Compare(x.Name, name) })
	return at
}

// step reads a second's worth.
func (p *extentPass) step(v *Vault) (*shipping.Damage, error) {
	if p.manifest == nil {
		return nil, nil
	}
	pace := max(readBackBytes, p.manifest.bytes()/readBackSteps)
	if p.hurried > 0 {
		pace = max(pace, hurriedBytes)
	}
	for p.owed = max(p.owed-pace, 0); p.owed < pace; {
		at := p.nextIn()
		if at < len(p.extents) {
			if damage, err := readFirst(v, p.extents[at:]); damage != nil || err != nil {
				return damage, err
			}
			p.nextExtent, p.owed = p.extents[at].Name+"\x00", p.owed+max(p.extents[at].Size, leastRead)
		} else if part := p.partAfter(); part == nil {
			break
		} else if damage, err := p.open(v, part); damage != nil || err != nil {
			return damage, err
		} else {
			p.nextExtent, p.owed = "", p.owed+part.List.Size
		}
	}
	return nil, nil
}

// readFirst reports the first of some extents if it is damaged, with those of its successors that are damaged too.
func readFirst(v *Vault, extents []extent) (*shipping.Damage, error) {
	_, err := v.getExtent(extents[0])
	if !damaged(err) {
		return nil, err
	}
	damage := &shipping.Damage{What: fmt.Sprint(err), Extents: []string{extents[0].Name}}
	for _, next := range extents[1:] {
		if _, err := v.getExtent(next); !damaged(err) || len(damage.Extents) == maxAvoided {
			break
		}
		damage.Extents = append(damage.Extents, next.Name)
	}
	return damage, nil
}
