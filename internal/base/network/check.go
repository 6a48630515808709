package network

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// Limits on a network.
const (
	MaxSpeed    = 100_000
	MaxReplicas = 7
	MaxLead     = 24 * time.Hour
	MaxDelay    = 30 * 24 * time.Hour
	MinRate     = 1000
	minMTU      = 576 // what every IPv4 host must accept
)

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)

// Check reports the first thing wrong with the outposts and links. Addresses
// may still be missing; see CheckAddresses.
func (n *Network) Check() error {
	if !(n.Speed > 0 && n.Speed <= MaxSpeed) {
		return fmt.Errorf("speed is %v; it must be above 0 and at most %d", n.Speed, MaxSpeed)
	}
	if n.Format != 0 && (n.Format < 5 || n.Format > 255) {
		return fmt.Errorf("format is %d; keep what init wrote, which is 5 or more, and leave it out of an older network's file", n.Format)
	}
	if err := n.Currency.check(); err != nil {
		return err
	}
	if len(n.Outposts) == 0 || len(n.Outposts) > entry.MaxOutposts {
		return fmt.Errorf("there are %d outposts; a network has 1 to %d", len(n.Outposts), entry.MaxOutposts)
	}
	for i, o := range n.Outposts {
		if err := cmp.Or(o.check(), o.checkReceivers(n.Emulator != nil)); err != nil {
			return fmt.Errorf("outpost %q: %w", o.Name, err)
		} else if err := o.checkStores(n.Emulator != nil); err != nil {
			return fmt.Errorf("outpost %q: %w", o.Name, err)
		}
		if first, _ := n.Outpost(o.Name); int(first) != i {
			return fmt.Errorf("outpost %q is listed twice", o.Name)
		}
		if founder := i == 0 || i < n.Founders(); founder != (o.Incarnation == 0) {
			return fmt.Errorf("outpost %q: the founders come first and have no incarnation; `meridian outpost add` adds any other", o.Name)
		}
	}
	seen := map[LinkID]bool{}
	for _, l := range n.Links {
		if err := l.check(len(n.Outposts)); err != nil {
			return fmt.Errorf("link %s: %w", n.FormatLink(l.ID()), err)
		}
		if active := n.Active(); !active.Has(l.From) || !active.Has(l.To) {
			return fmt.Errorf("link %s: a retired outpost has no links", n.FormatLink(l.ID()))
		}
		if seen[l.ID()] {
			return fmt.Errorf("link %s is listed twice", n.FormatLink(l.ID()))
		}
		seen[l.ID()] = true
	}
	if path, found := n.Gap(n.Active()); found {
		return fmt.Errorf("no path of links leads from %s to %s, so nothing would ever be final; each direction is its own link", n.Name(path.From), n.Name(path.To))
	}
	return nil
}

func (o Outpost) check() error {
	switch {
	case !namePattern.MatchString(o.Name):
		return errors.New("a name is a lower-case letter and then up to 31 letters, digits and hyphens")
	case len(o.Replicas) > MaxReplicas || o.Listed() == 0:
		return fmt.Errorf("it has %d replicas; use 3 or 5 (any odd number up to %d works)", o.Listed().Count(), MaxReplicas)
	case o.Replicas[0].API == "" && o.CheckFounding() != nil:
		return o.CheckFounding()
	case o.DayClose.check() != nil:
		return o.DayClose.check()
	case o.Lead < 0 || o.Lead > MaxLead:
		return fmt.Errorf("lead is %v; it must be from 0s to %v", o.Lead, MaxLead)
	}
	return o.checkBuildings()
}

func (l Link) check(outposts int) error {
	switch {
	case int(max(l.From, l.To)) >= outposts || l.From == l.To:
		return errors.New("it must join two different outposts")
	case min(l.Delay, l.Jitter) < 0 || max(l.Delay, l.Jitter) > MaxDelay:
		return fmt.Errorf("delay and jitter must be from 0s to %v", MaxDelay)
	case l.Rate < MinRate:
		return fmt.Errorf("rate is %d bit/s; it must be at least %d", l.Rate, MinRate)
	case l.MTU != 0 && l.MTU < minMTU:
		return fmt.Errorf("mtu is %d bytes; it must be at least %d", l.MTU, minMTU)
	case !(l.Burst >= 0 && l.Burst <= MaxBurst):
		return fmt.Errorf("burst is %v; it is a mean number of datagrams, up to a million", l.Burst)
	}
	for _, fraction := range []float64{l.Loss, l.Reorder, l.Repeat, l.Corrupt} {
		if !(fraction >= 0 && fraction <= 1) {
			return errors.New("loss, reorder, repeat and corrupt must be from 0% to 100%")
		}
	}
	return nil
}
