// Package bench loads an emulated network through its public API, measures it,
// and has package check judge the same run.
//
// Each scenario starts a network of real processes and deletes it afterwards,
// or drives one that is running. It must be that network's only client.
package bench

import (
	"cmp"
	"io"
	"math/rand/v2"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/workload"
)

// Options scale a scenario. A zero value means the scenario's default.
type Options struct {
	// Attach is the folder of a running emulated network to drive. Without it a
	// fresh one is started, in Dir or else in a temporary folder.
	Attach, Dir string
	Keep        bool   // leave the fresh network in Dir running
	Binary      string // the meridian program; by default, the running one

	// The shape of a fresh network.
	Network            *network.Network
	Outposts, Replicas int
	Speed              float64
	BasePort           int
	Leads              bool
	// These replace what the links of a minute or more have.
	LinkRate    int64 // bit/s
	Loss, Burst *float64

	// Contacts are loaded just before the scenario begins.
	Contacts lab.Contacts

	// Credit, unless it is empty, is chosen at every outpost just before the scenario begins.
	Credit string

	// Dark names an outpost whose links are dark while the load of Steady runs.
	Dark string

	// The load.
	Seed      uint64
	Accounts  int
	Shares    []float64
	Scattered bool
	Dormant   float64
	Payments  int64
	Duration  time.Duration // wall time
	Rate      float64       // payments a mission second
	Batch     int
	Clients   int
	// Join lets single payments that are sent together share requests, as the Go client does by default.
	// It is off because other clients can't, and figures should hold for them. journal/wake-ups.md has both.
	Join        bool
	Keys        workload.KeyStyle
	Habits      []workload.Habit
	References  bool
	RandomMemos float64 // the share of payments that have one
	// sizes replaces the number of accounts at some outposts.
	sizes map[entry.Outpost]int

	// Timeline receives CSV rows of backlog, finality and memory.
	Timeline io.Writer
	// Progress receives a line now and then.
	Progress io.Writer
}

// farDelay is the light time from which a link counts as a far one.
const farDelay = time.Minute

func (o *Options) setDefaults() {
	o.Seed = cmp.Or(o.Seed, uint64(rand.Uint32())+1)
	o.Rate = cmp.Or(o.Rate, workload.PeakRate)
	o.Keys = cmp.Or(o.Keys, workload.OrderedKeys)
	if o.Progress == nil {
		o.Progress = io.Discard
	}
}

// memoBytes is what random memos add to the mean payment.
func (o *Options) memoBytes() float64 {
	if o.References {
		return 32
	}
	return o.RandomMemos * workload.RandomMemoBytes
}

// freshNetwork is the network to start, still without addresses.
func (o *Options) freshNetwork() *network.Network {
	n := network.Reference()
	n = network.Scaled(cmp.Or(o.Outposts, len(n.Outposts)), cmp.Or(o.Replicas, len(n.Outposts[0].Replicas)))
	if o.Network != nil {
		n = o.Network.Clone()
	}
	n.Speed = cmp.Or(o.Speed, n.Speed)
	if o.Leads {
		n.LeadByLightTime(0)
	}
	for i := range n.Links {
		if l := &n.Links[i]; l.Delay >= farDelay {
			l.Rate, l.Loss, l.Burst = cmp.Or(o.LinkRate, l.Rate), *cmp.Or(o.Loss, &l.Loss), *cmp.Or(o.Burst, &l.Burst)
		}
	}
	return n
}

func (o *Options) shapesNetwork() bool {
	return o.Network != nil || o.Outposts != 0 || o.Replicas != 0 || o.Speed != 0 || o.BasePort != 0 ||
		o.Leads || o.LinkRate != 0 || o.Loss != nil || o.Burst != nil
}
