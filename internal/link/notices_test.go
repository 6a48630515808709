package link

import (
	"maps"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// On the ring 0, 1, 2, 3, outpost 1 has no link back to outpost 0, so outposts 2 and 3 relay its notices.
func TestARelayedNoticeGoesToEveryAddressOfItsReceiver(t *testing.T) {
	const outposts, replicas = 4, 3
	net := network.Scaled(outposts, replicas)
	net.Links, net.Speed = nil, 1
	for o := range entry.Outpost(outposts) {
		net.Links = append(net.Links, network.Link{From: o, To: (o + 1) % outposts, Delay: time.Second, Rate: 2_000_000})
	}
	w := newWorld(t, net, replicas, 1, Options{})
	w.rate = 0
	w.run(time.Minute)

	reached := [outposts]map[network.Destination]bool{{}, {}, {}, {}}
	w.tapTo = func(id network.LinkID, to network.Destination, datagram []byte) {
		if isNotice(datagram) {
			reached[id.To][to] = true
		}
	}
	w.outposts[2].leader.Deliver(append([]byte{noticeVersion, 1, 0, outposts - 2}, make([]byte, keyring.NoticeBytes)...))
	w.run(time.Minute)
	if len(reached[3]) != 1 || len(reached[0]) != replicas+1 {
		t.Errorf("it went to the addresses %v of a relay, and %v of its receiver", slices.Collect(maps.Keys(reached[3])), slices.Collect(maps.Keys(reached[0])))
	}
}
