package bench

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/lab/workload"
)

const epoch = entry.Time(1000 * time.Hour)

var toMars = network.LinkID{From: network.Earth1, To: network.Mars}

// returned is a conjunction on the reference network whose channel is back from the epoch on.
func returned(t *testing.T, actual ...contacts.Contact) *conjunction {
	c := &conjunction{rig: &rig{network: network.Reference()}}
	err := c.choosePaths(c.network)
	if err == nil {
		c.truth.plan, err = contacts.New(epoch, actual)
	}
	if err != nil {
		t.Fatal(err)
	}
	c.weatherFrom(t, 0, func(*emulator.Weather) {})
	return c
}

// weatherFrom changes the link from earth-1 to Mars.
func (c *conjunction) weatherFrom(t *testing.T, at time.Duration, change func(*emulator.Weather)) {
	weather := map[network.LinkID]emulator.Weather{}
	for _, l := range c.network.Links {
		w := emulator.Usual(l)
		if l.ID() == toMars {
			change(&w)
		}
		weather[l.ID()] = w
	}
	if err := c.truth.record(epoch.Add(at), weather); err != nil {
		t.Fatal(err)
	}
}

func TestTheFloorIsLightTimePlusSendingAtTheTrueRate(t *testing.T) {
	// 2 Mbit/s, less 2% loss and 28 bytes in 1,428, carries these bytes in 7,054 s.
	const (
		bytes   = 0.85 * workload.ConjunctionPayments * 4.12
		sending = 7054 * time.Second
		light   = 22 * time.Minute
	)
	check := func(name string, c *conjunction, in, out float64, want time.Duration) {
		if got := c.floor(in, out, epoch, 100*time.Hour); (got - want).Abs() > 2*time.Second {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
	c := returned(t)
	check("as in the file", c, bytes, bytes/6, sending+light)
	check("out of Mars, and on to Ceres", c, 0, bytes, sending+light+24*time.Minute)
	c.weatherFrom(t, 0, func(w *emulator.Weather) { w.Delay = 3 * time.Minute })
	check("drift", c, bytes, 0, sending+3*time.Minute)
	c.weatherFrom(t, 0, func(w *emulator.Weather) { w.Rate = 1_000_000 })
	check("slow", c, bytes, 0, 2*sending+light)

	c = returned(t)
	for at := time.Duration(0); at < 5*time.Hour; at += 6 * time.Minute {
		c.weatherFrom(t, at, func(*emulator.Weather) {})
		c.weatherFrom(t, at+4*time.Minute, func(w *emulator.Weather) { w.Dark = true })
	}
	check("flap", c, bytes, 0, sending+29*2*time.Minute+light)

	c = returned(t, contacts.Contact{Link: toMars, Start: epoch.Add(time.Hour), End: contacts.Forever, Rate: 4_000_000, Delay: 5 * time.Minute})
	check("an actual contact", c, bytes, 0, time.Hour+sending/2+5*time.Minute)
}

func TestWireBytesSentTooLateToHelpAreNotCounted(t *testing.T) {
	c := returned(t)
	// For 100 wall seconds the link carries 5,000 bytes in each. What it carried in the first 50 is 1,000
	// payments in each, and arrives 22 seconds later.
	start := time.Now()
	var samples []inflow
	for i := range uint64(100) {
		samples = append(samples, inflow{start.Add(time.Duration(i) * time.Second), 5000 * i, 1000 * (min(max(i, 22), 72) - 22)})
	}
	if got := c.neededWire(samples, start.Add(72*time.Second)); got != 5 {
		t.Errorf("got %v bytes a payment, want 5", got)
	}
}

func TestFinalityFloorsUseTheTrueDelaysAndContacts(t *testing.T) {
	c := returned(t)
	c.network.LeadByLightTime(network.Earth2)
	for payer := range c.outposts() {
		for at, got := range c.truth.finalityFloors(c.network, payer, epoch) {
			if want := c.network.FinalityFloor(payer, entry.Outpost(at)); got != want {
				t.Errorf("with no faults, from %d at %d: got %v, want %v", payer, at, got, want)
			}
		}
	}

	c = returned(t, contacts.Contact{Link: toMars, Start: epoch.Add(time.Hour), End: epoch.Add(2 * time.Hour), Rate: 4_000_000, Delay: 30 * time.Minute})
	c.weatherFrom(t, 90*time.Minute, func(w *emulator.Weather) { w.Delay = 40 * time.Minute })
	for paid, want := range map[time.Duration]time.Duration{10 * time.Minute: 80 * time.Minute, 70 * time.Minute: 30 * time.Minute, 100 * time.Minute: 40 * time.Minute} {
		now := epoch.Add(paid)
		if got := c.truth.arrivals(c.paths, network.Earth1, now)[network.Mars].Sub(now); got != want {
			t.Errorf("from %v, it takes %v to reach Mars; want %v", paid, got, want)
		}
	}
}
