package raftgroup_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
)

type countingPort struct{ port }

func (countingPort) Packets(network.Slot) health.Packets { return health.Packets{} }
func (countingPort) Backlog(network.Slot) health.Backlog { return health.Backlog{} }

func TestFollowerWithANarrowCardIsNamed(t *testing.T) {
	t.Run("idle", func(t *testing.T) { narrowCardIsNamed(t, health.CPU{}) })
	t.Run("all short of CPU", func(t *testing.T) { narrowCardIsNamed(t, health.CPU{Wanted: 100, Queued: ms}) })
}

func narrowCardIsNamed(t *testing.T, cpu health.CPU) {
	const megabit = 125_000
	c := newCluster(t, 1, 3)
	c.probed = true
	c.start(c.nodes...)
	c.converge()
	for _, n := range c.nodes {
		n.monitor.Observe(health.Links{}, cpu, 0)
	}
	c.every(20 * ms)
	leader, f := c.leader(), c.followers()
	named := func() (slots int) {
		for slot, v := range leader.group.Status().Health {
			if v.Sick() {
				slots |= 1 << slot
			}
		}
		return slots
	}
	cards := func(rate int) {
		for _, n := range c.nodes {
			n.card = rate
		}
	}
	cards(5 * megabit)
	c.require(!c.sim.RunUntil(20*time.Second, func() bool { return named() != 0 }), "one of three that are alike is named")

	cards(100 * megabit)
	c.sim.Run(15 * time.Second)
	f[0].card = 5 * megabit
	c.await(15*time.Second, "the follower alone to be named", func() bool { return named() == 1<<f[0].slot })
	leader.group.HandOver(func() {})
	c.sim.Run(100 * ms)
	c.require(c.leader() == f[1], "the lead has not gone to the other follower")

	cards(100 * megabit)
	c.await(10*time.Second, "its alarm to clear", func() bool { return named() == 0 })
}
