package lab

import (
	"context"
	"path/filepath"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/folder"
)

// Switchboard is the part of a Lab that the console's fault buttons use.
type Switchboard struct{ lab *Lab }

// FindSwitchboard finds the emulated network that runs the replica on this machine, if there is one.
func FindSwitchboard(replica *folder.Replica) (Switchboard, bool) {
	if replica.Network.Emulator == nil {
		return Switchboard{}, false
	}
	l, err := Attach(filepath.Dir(replica.Dir))
	return Switchboard{l}, err == nil && l.Network.ID == replica.Network.ID && l.Supervised()
}

// Dark names the links that are dark.
func (s Switchboard) Dark(ctx context.Context) ([]string, error) {
	links, err := s.lab.Links(ctx)
	var dark []string
	for _, l := range links {
		if l.Dark {
			dark = append(dark, l.Link)
		}
	}
	return dark, err
}

// Down names an outpost's replicas that are not running.
func (s Switchboard) Down(home entry.Outpost) (down []string) {
	for _, replica := range s.lab.ReplicasAt(home) {
		if replica.PID() == 0 {
			down = append(down, replica.Name)
		}
	}
	return down
}

// Leader names an outpost's leader.
func (s Switchboard) Leader(ctx context.Context, home entry.Outpost) (string, error) {
	leader, err := s.lab.Leader(ctx, home)
	return leader.Name, err
}

// Fault is Lab.Fault, for actions that take no value.
func (s Switchboard) Fault(ctx context.Context, action, target string) ([]string, error) {
	return s.lab.Fault(ctx, action, target, "")
}
