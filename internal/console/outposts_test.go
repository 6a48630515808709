//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/internal/lab"
)

func TestAnOpenPageFollowsAJoinAndALeave(t *testing.T) {
	l, p := start(t, lab.Options{Outposts: 3, Replicas: 1})
	outpost := func(args string) { operate(t, l, "outpost "+args) }
	const add, retire = "add vesta --link earth-1 --delay 2s --rate 2Mbit/s --replicas 1", "retire luna --forward-to earth-1:2 --yes"
	p.fault("blackout", "luna")
	outpost(add)
	p.await("#map", "joining, waits for luna")
	if caption := p.eval(`document.querySelector('#map [data-name="vesta"] .state').textContent`); caption != "joining" {
		t.Errorf("the newcomer's caption is %q, and the map's edge cuts off a long one", caption)
	}
	p.await("#attention", "vesta is joining. Every outpost must report its join. It waits for luna.")
	p.fault("restore", "luna")
	outpost(add + " --wait")

	p.fault("blackout", "vesta")
	p.await("#map .line.dark", "earth-1 → vesta")
	outpost(retire)
	p.await("#map", "leaving, waits for")
	p.fault("restore", "vesta")
	outpost(retire + " --wait")
	p.until(`![...document.querySelectorAll("#map, option")].some((e) => e.textContent.includes("luna"))`)
	p.await("#attention", "Nothing.")
}
