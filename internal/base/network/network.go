// Package network describes a network: its outposts, their replicas and the
// one-way links between them. It reads and writes the network file, and the
// names that people use for accounts and payments.
//
// A Network is shared between goroutines, so callers change only a Clone. All
// durations and rates are in mission time.
package network

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// MaxDatagram is the most that a datagram on a link may carry.
const MaxDatagram = 1400

// The IP and UDP headers of a datagram, which count against a link's rate.
const (
	HeaderBytes     = 28
	IPv6HeaderBytes = 48
)

// MaxBurst is the longest mean run of losses that a link may have.
const MaxBurst = 1_000_000

// Network is the content of a network file.
type Network struct {
	ID       string    // tells this network from every other; made by init
	Speed    float64   // mission seconds in a wall second
	Genesis  time.Time // the stamp of the opening balances; set by init
	Format   int       // the format that every outpost has read since the genesis, or 0 before format 5; set by init
	Currency Currency  // never changes once it is named
	Outposts []Outpost // an index here is an entry.Outpost
	Links    []Link
	Emulator *Emulator // nil in production
}

// Outpost is one Raft group.
type Outpost struct {
	Name string
	// Lead is how far ahead of its clock it stamps. With each outpost's light time to Earth, the median wait
	// for finality falls from 24 minutes to 7 s. It is 0 by default, since the far outposts then wait twice as long
	// among themselves. Set it when most payments are near one outpost (journal/waiting.md).
	Lead time.Duration
	// DayClose is when it closes each day by itself (R30).
	DayClose TimeOfDay
	Replicas []Replica // an index here is a slot
	// Receiver is the host:port of the process that copies datagrams to the replicas. With one, a leader's death
	// costs no round trip of backlog: 11 minutes against 28 on a 10-minute link. There is none by default, since it
	// needs a machine of its own. Name one for any outpost of several replicas behind a long link (journal/one-copy.md).
	Receiver string
	// Receivers has one for each building, in place of Receiver.
	Receivers []Receiver
	// Vault is where the outpost keeps a copy of all that it commits (R20): a folder, or s3://bucket/prefix.
	// A relative folder is beside the replica's own.
	Vault string
	// Archive is a second such place, or empty. Disk, unless it is 0, bounds each replica's data in bytes, and old files then leave for the two (R28).
	Archive string
	Disk    int64
	// Memory is each replica's bound in bytes, read as it starts. 0 stands for LeastMemory, plus memory.ForCallers, plus what the accounts need beyond that.
	Memory int64
	// Incarnation is random for an outpost that has joined (R22), and 0 for a founder.
	Incarnation entry.Incarnation
	// Edition is that of the last join or move which gave the outpost its addresses and links, or Retired.
	Edition Edition
}

// LeastMemory is the least that an outpost's Memory can be set to.
const LeastMemory = 512 << 20

// LeastDisk is the least that Disk can be set to, except in an emulated network. Below it, the log that a replica keeps for its peers must shrink.
const LeastDisk = 16 << 30

// HasVault reports whether the outpost names a vault. "none" keeps an emulated network from getting the default.
func (o *Outpost) HasVault() bool { return o.Vault != "" && o.Vault != "none" }

// Remote reports whether calls to the outpost leave this machine, so that compressing their answers pays.
func (o *Outpost) Remote() bool {
	return slices.ContainsFunc(o.Replicas, func(r Replica) bool { return !IsLoopback(r.API) })
}

// Trial reports whether the outpost is emulated or all on loopback, with or without TLS, so that nothing can outlast its machine.
func (n *Network) Trial(o *Outpost) bool {
	return n.Emulator != nil || !slices.ContainsFunc(o.Replicas, func(r Replica) bool { return !IsLoopback(strings.ToLower(r.API)) })
}

// Destination is where a datagram enters an outpost: a replica's slot, ToReceiver, or ToReceiverOf a slot.
type Destination int

// ToReceiver is the outpost's receiver.
const ToReceiver Destination = -1

// Replica is where one process listens, each as host:port.
type Replica struct {
	API  string // TCP, for clients
	Raft string // TCP, for the outpost's other replicas
	Link string // UDP, for other outposts
	// Building names what one fire or flood would destroy (R27). It is the outpost's own matter, so the roster doesn't carry it.
	Building string `json:"-"`
	// Removed says that the replica has left its outpost, or is to. The addresses serve only until it has.
	Removed bool
}

// Emulator is the process that stands in for space.
type Emulator struct {
	Control string // host:port of its control endpoint
}

// LinkID names one direction between two outposts.
type LinkID struct{ From, To entry.Outpost }

// Link is a one-way channel for datagrams. Replicas plan with Delay, Jitter, Rate and Loss,
// and the emulator imposes every field on the traffic.
type Link struct {
	From, To entry.Outpost
	Delay    time.Duration // light time
	Jitter   time.Duration // each datagram takes up to this much longer
	Rate     int64         // bit/s, headers included
	Loss     float64       // fraction of datagrams lost
	Burst    float64       // mean length of a run of losses; up to 1 means independent
	Reorder  float64       // fraction held back so that others overtake them
	Repeat   float64       // fraction delivered twice
	Corrupt  float64       // fraction delivered with a flipped bit
	Via      string        // the emulator's UDP address for this link, if any
	MTU      int           // the largest IP packet that the path carries whole, or 0 for no limit
}

// DatagramBytes is the size of the link's largest datagram. It leaves room for IPv6's headers,
// because a host name may resolve to either kind of address.
func (l Link) DatagramBytes() int {
	if l.MTU == 0 {
		return MaxDatagram
	}
	return min(l.MTU-IPv6HeaderBytes, MaxDatagram)
}

// ID names the link.
func (l Link) ID() LinkID { return LinkID{l.From, l.To} }

// Opening is an account that exists from genesis.
type Opening struct {
	Account entry.Account
	Name    string
	Balance entry.Amount
}

// Openings lists accounts, perhaps from a file, since millions would take much memory.
type Openings = iter.Seq2[Opening, error]

// Listed gives some openings in order of account.
func Listed(list []Opening) Openings {
	return func(yield func(Opening, error) bool) {
		sorted, byAccount := list, func(a, b Opening) int { return cmp.Compare(a.Account, b.Account) }
		if !slices.IsSortedFunc(list, byAccount) {
			sorted = slices.Clone(list)
			slices.SortFunc(sorted, byAccount)
		}
		for _, o := range sorted {
			if !yield(o, nil) {
				return
			}
		}
	}
}

// Clone returns a copy that shares nothing with n.
func (n *Network) Clone() *Network {
	c := *n
	c.Links = slices.Clone(n.Links)
	c.Outposts = slices.Clone(n.Outposts)
	for i := range c.Outposts {
		c.Outposts[i].Replicas = slices.Clone(c.Outposts[i].Replicas)
		c.Outposts[i].Receivers = slices.Clone(c.Outposts[i].Receivers)
	}
	if n.Emulator != nil {
		c.Emulator = &Emulator{Control: n.Emulator.Control}
	}
	return &c
}

// Outpost finds an outpost by name.
func (n *Network) Outpost(name string) (entry.Outpost, error) {
	for i := range n.Outposts {
		if n.Outposts[i].Name == name {
			return entry.Outpost(i), nil
		}
	}
	return 0, fmt.Errorf("%w %q; the network has %s", ErrNoOutpost, name, strings.Join(n.Names(), ", "))
}

// ErrNoOutpost is in the error for a name that no outpost has.
var ErrNoOutpost = errors.New("there is no outpost")

// Name is an outpost's name, or a placeholder if the network has no such outpost.
func (n *Network) Name(o entry.Outpost) string {
	if int(o) >= len(n.Outposts) {
		return fmt.Sprintf("outpost#%d", o)
	}
	return n.Outposts[o].Name
}

// Names lists the outposts in order.
func (n *Network) Names() []string {
	names := make([]string, len(n.Outposts))
	for i := range n.Outposts {
		names[i] = n.Outposts[i].Name
	}
	return names
}

// Slots yields every replica, as its outpost and slot.
func (n *Network) Slots() iter.Seq2[entry.Outpost, Slot] {
	return func(yield func(entry.Outpost, Slot) bool) {
		for i, o := range n.Outposts {
			if o.Edition == Retired {
				continue
			}
			for slot := range o.Listed().All() {
				if !yield(entry.Outpost(i), slot) {
					return
				}
			}
		}
	}
}

// ReplicaName is how people refer to a replica, such as "mars/2" for slot 1.
func (n *Network) ReplicaName(home entry.Outpost, slot Slot) string {
	return fmt.Sprintf("%s/%d", n.Name(home), slot+1)
}

// Link finds a link.
func (n *Network) Link(id LinkID) (Link, bool) {
	i := slices.IndexFunc(n.Links, func(l Link) bool { return l.ID() == id })
	if i < 0 {
		return Link{}, false
	}
	return n.Links[i], true
}

// Unreachable is the light time between outposts that no path joins.
const Unreachable = time.Duration(1<<63 - 1)

// LightTime is the delay of the quickest path from a to b.
func (n *Network) LightTime(a, b entry.Outpost) time.Duration {
	var best [entry.MaxOutposts]time.Duration
	for i := range best {
		best[i] = Unreachable
	}
	best[a] = 0
	for improved := true; improved; {
		improved = false
		for i := range n.Links {
			l := &n.Links[i]
			if best[l.From] != Unreachable && best[l.From]+l.Delay < best[l.To] {
				best[l.To], improved = best[l.From]+l.Delay, true
			}
		}
	}
	return best[b]
}

// FinalityFloor is the least time in which a payment made at payer can become final at another
// outpost, at. Every outpost's watermark has to pass the payment's stamp, and then travel to
// at.
func (n *Network) FinalityFloor(payer, at entry.Outpost) (floor time.Duration) {
	for i, other := range n.Outposts {
		if light := n.LightTime(entry.Outpost(i), at); light != Unreachable { // or else one of the two has retired
			floor = max(floor, n.Outposts[payer].Lead-other.Lead+light)
		}
	}
	return floor
}

// Wall converts a mission duration to wall time.
func (n *Network) Wall(mission time.Duration) time.Duration {
	return time.Duration(float64(mission) / n.Speed)
}

// Mission converts a wall duration to mission time.
func (n *Network) Mission(wall time.Duration) time.Duration {
	return time.Duration(float64(wall) * n.Speed)
}
