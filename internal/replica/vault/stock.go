package vault

import "slices"

// stock is the extents in one folder that an upload may use: its own from before an interruption, and its bases'.
type stock struct {
	vault *Vault
	plan  *uploadPlan
	place shard
	// names has the name of each, by its hash.
	names map[string]string
	// listed is nil until the folder has been listed. Until then, a base's extents are taken to be there.
	listed map[string]bool
}

func (u *upload) newStock(place shard) *stock {
	return &stock{vault: u.vault, plan: &u.uploadPlan, place: place, names: map[string]string{}}
}

func (s *stock) list() error {
	found, err := s.vault.listExtents(s.place)
	if err != nil {
		return err
	}
	s.listed = map[string]bool{}
	for _, n := range found {
		if s.listed[n.text] = true; n.lineage == s.plan.lineage && n.upload == s.plan.number {
			s.names[extent{Name: n.text}.hash()] = n.text
		}
	}
	return nil
}

// usable reports whether an extent of a base is in this folder, and may be used again.
func (s *stock) usable(e extent) bool {
	return e.shard() == s.place && !e.lost() && (s.listed == nil || s.listed[e.Name]) && !slices.Contains(s.plan.avoid, e.Name)
}

// offer takes a base's extents.
func (s *stock) offer(extents ...extent) {
	for _, e := range extents {
		if s.usable(e) {
			s.names[e.hash()] = e.Name
		}
	}
}

// store gives an extent with some bytes, and how many it sent.
func (s *stock) store(data []byte) (_ extent, sent int64, _ error) {
	sum, size := hash(data), int64(len(data))
	if s.names[sum] == "" && s.listed == nil {
		if err := s.list(); err != nil {
			return extent{}, 0, err
		}
	}
	if name := s.names[sum]; name != "" && (s.listed == nil || s.listed[name]) {
		return extent{name, size}, 0, nil
	}
	name := s.place.prefix() + join(s.plan.lineage, s.plan.number) + "-" + sum
	if err := s.vault.put(extentShelf+name, data); err != nil {
		return extent{}, 0, err
	}
	s.names[sum], s.listed[name] = name, true
	return extent{name, size}, size, nil
}
