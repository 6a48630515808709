package folder

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestAnEditThatAMoveWouldOverrideIsRefused(t *testing.T) {
	r := create(t).load(network.Mars, 0)
	moved := r.Network.Clone()
	moved.Outposts[network.Ceres].Edition = 5
	if err := r.NoteOverridden(moved); err != nil {
		t.Fatal(err)
	}
	address := func(n *network.Network) { n.Outposts[network.Ceres].Replicas[0].Link = "127.0.0.1:1" }
	for name, c := range map[string]struct {
		edit func(*network.Network)
		want error
	}{
		"none":              {func(*network.Network) {}, nil},
		"another's address": {func(n *network.Network) { n.Outposts[0].Replicas[0].Link = "127.0.0.1:1" }, nil},
		"its address":       {address, ErrOverridden},
		"its link":          {func(n *network.Network) { n.Links[len(n.Links)-1].Rate *= 2 }, ErrOverridden},
		"the links' order":  {func(n *network.Network) { slices.Reverse(n.Links) }, nil},
		"in a later file":   {func(n *network.Network) { address(n); n.Outposts[network.Ceres].Edition = 5 }, nil},
	} {
		file := r.Network.Clone()
		c.edit(file)
		if err := WriteNetwork(r.Dir, file); err != nil {
			t.Fatal(err)
		}
		_, starting := Load(r.Dir)
		_, running := r.RereadNetwork()
		for _, err := range []error{starting, running, errors.Join(r.NoteOverridden(moved), r.Scrub())} {
			if !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
		}
	}
}
