package replica

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/roster"
)

// A move closes the links to an outpost's old site. If that site was only dark, it would never hear of its restore,
// and would take payments for ever. So its former neighbours go on sending it a dismissal, which docs/formats/links.md describes.
const (
	dismissalVersion = 5
	// dismissEvery is the wall time for which a site whose links have returned may still take payments, beyond the light time.
	dismissEvery = 2 * time.Second
)

// dismissal says what its sender knows of the closings. That stays true, so it may be repeated by anyone.
type dismissal struct {
	Version, From, To byte
	Closings, Root    uint64
	// Current is the incarnation of the addressee's stream.
	Current entry.Incarnation
}

var dismissalBytes = binary.Size(dismissal{}) + sha256.Size

func isDismissal(datagram []byte) bool {
	return len(datagram) == dismissalBytes && datagram[0] == dismissalVersion
}

func (d dismissal) sign(networkID string, secret keyring.Secret) []byte {
	body, _ := binary.Append(nil, binary.LittleEndian, d) // its fields all have fixed sizes
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(slices.Concat([]byte("meridian dismissal "), body, []byte(networkID)))
	return mac.Sum(body)
}

// dismisser sends dismissals, and halts this outpost if it is the one that has been replaced.
type dismisser struct {
	place
	state   *state
	keys    *keyring.Ring
	send    func(address string, datagram []byte)
	control committer

	// ways has where each link from here has led, by the network file or since this process started. It belongs to the caller of dismiss.
	ways []way
}

// way is an address of an outpost, as of an edition of its site.
type way struct {
	to      entry.Outpost
	address string
	edition network.Edition
}

func waysFrom(home entry.Outpost, n *network.Network) (ways []way) {
	for _, l := range n.Links {
		if l.From != home {
			continue
		}
		far := n.Outposts[l.To]
		addresses := []string{l.Via}
		if l.Via == "" {
			addresses[0] = far.ReceiverOf(-1)
			for _, r := range far.Present() {
				addresses = append(addresses, r.Link)
			}
		}
		for _, address := range addresses {
			if address != "" {
				ways = append(ways, way{l.To, address, far.Edition})
			}
		}
	}
	return ways
}

// oldWays lists the addresses that moves have left behind, given the network file at the start and the network now.
func (d *dismisser) oldWays(file, now *network.Network) []way {
	current := waysFrom(d.home, now)
	for _, w := range append(waysFrom(d.home, file), current...) {
		if !slices.Contains(d.ways, w) {
			d.ways = append(d.ways, w)
		}
	}
	return slices.DeleteFunc(slices.Clone(d.ways), func(w way) bool {
		return !now.Active().Has(w.to) || w.edition >= now.Outposts[w.to].Edition || leadsTo(current, w.address)
	})
}

func (d *dismisser) dismiss() {
	now, l := d.Addresses(), d.state.ledger.Load()
	old := d.oldWays(d.net, now) // at a follower too, which may lead later
	if l == nil || !d.state.leading.Load() {
		return
	}
	s := l.Summary()
	if s.Recovering {
		return
	}
	var lacked []roster.Dismissal
	all := slices.Clone(s.Roster.Dismissals)
	for _, w := range old {
		fresh := roster.Dismissal{To: w.to, Address: w.address, Current: s.Closings.Current(w.to)}
		notice := dismissal{dismissalVersion, byte(d.home), byte(w.to), uint64(len(s.Closings)), s.Answer.Root, fresh.Current}
		for _, secret := range d.keys.View().SealingToOldSites(now.Name(w.to)) {
			fresh.Datagrams = append(fresh.Datagrams, notice.sign(d.net.ID, secret))
		}
		if all = append(all, fresh); fresh.Datagrams != nil && s.Roster.LacksDismissal(&fresh) {
			lacked = append(lacked, fresh)
		}
	}
	if lacked != nil { // if it fails, the next round brings it up again
		d.control.commit(ledger.Control{Roster: &roster.Command{Keep: lacked}}, func(error) {})
	}
	d.sendOnce(all, waysFrom(d.home, now))
}

// sendOnce sends each distinct datagram of some dismissals, but to no address that is in use again.
func (d *dismisser) sendOnce(all []roster.Dismissal, current []way) {
	sent := map[[2]string]bool{}
	for _, one := range all {
		for _, datagram := range one.Datagrams {
			if key := [2]string{one.Address, string(datagram)}; !sent[key] && !leadsTo(current, one.Address) {
				sent[key] = true
				d.send(one.Address, datagram)
			}
		}
	}
}

func leadsTo(ways []way, address string) bool {
	return slices.ContainsFunc(ways, func(w way) bool { return w.address == address })
}

func (d *dismisser) hear(datagram []byte) {
	var heard dismissal
	_, err := binary.Decode(datagram, binary.LittleEndian, &heard)
	n, l := d.Network(), d.state.ledger.Load()
	if err != nil || l == nil || entry.Outpost(heard.To) != d.home || int(heard.From) >= len(n.Outposts) || heard.From == heard.To {
		return
	}
	signed := func(secret keyring.Secret) bool { return hmac.Equal(heard.sign(d.net.ID, secret), datagram) }
	s := l.Summary()
	replaced := heard.Root == s.Answer.Root && heard.Closings > uint64(len(s.Closings)) && heard.Current != s.Closings.Current(d.home)
	if replaced && !s.Halted && !s.Recovering && !s.Answer.Roster.Aside && slices.ContainsFunc(d.keys.View().Link(n.Name(entry.Outpost(heard.From))).Opening, signed) {
		// If it fails, the next dismissal brings it up again.
		d.control.commit(ledger.Control{Move: &closing.Move{Missed: int(heard.Closings), LastClosing: s.Closings.ID()}}, func(error) {})
	}
}
