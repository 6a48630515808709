package contacts

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// nodeMap turns contacts between nodes into contacts between outposts, and remembers what it left out.
type nodeMap struct {
	net      *network.Network
	outposts map[string]entry.Outpost
	strict   bool            // an unknown node is an error
	unused   map[string]bool // nodes that the user mapped and the file doesn't name
	unknown  map[string]bool
	leftOut  int // contacts with an unknown node
	internal int // contacts inside one outpost
	empty    int // contacts of no length
	fromFile int // contacts that take a rate or a delay from the network file
}

func newNodeMap(n *network.Network, given map[string]string) (*nodeMap, error) {
	m := &nodeMap{net: n, outposts: map[string]entry.Outpost{}, strict: len(given) == 0, unused: map[string]bool{}, unknown: map[string]bool{}}
	for i, name := range n.Names() {
		m.outposts[name] = entry.Outpost(i)
	}
	for _, written := range slices.Sorted(maps.Keys(given)) {
		node := nodeName(written)
		o, err := n.Outpost(nodeName(given[written]))
		if err != nil {
			return nil, fmt.Errorf("the map's %.40q: %w", written, err)
		}
		if m.unused[node] && m.outposts[node] != o {
			return nil, fmt.Errorf("the map gives the node %.40q two outposts", node)
		}
		m.outposts[node], m.unused[node] = o, true
	}
	return m, nil
}

func nodeName(text string) string { return strings.ToLower(strings.TrimFunc(text, delimited.Blank)) }

func (m *nodeMap) plan(bookings []booking) (*Plan, error) {
	var list []Contact
	from := Forever
	for _, b := range bookings {
		c, ok, err := m.contact(b)
		if err != nil {
			return nil, atLine(b.line, err)
		}
		if ok {
			list, from = append(list, c), min(from, b.origin)
		}
	}
	if len(list) == 0 {
		return nil, errors.New(strings.Join(append([]string{"the file has no contact between two outposts."}, m.notes(nil)...), " "))
	}
	return New(from, list)
}

func (m *nodeMap) contact(b booking) (c Contact, ok bool, err error) {
	known := true
	for _, node := range []string{b.from, b.to} {
		delete(m.unused, node)
		if _, mapped := m.outposts[node]; mapped {
			continue
		}
		if m.strict {
			return c, false, fmt.Errorf("%.40q is not an outpost; the network has %s. Say which outpost each node belongs to, with --map NODE=OUTPOST",
				node, strings.Join(m.net.Names(), ", "))
		}
		known, m.unknown[node] = false, true
	}
	c = Contact{Link: network.LinkID{From: m.outposts[b.from], To: m.outposts[b.to]}, Start: b.start, End: b.end, Rate: b.rate, Delay: b.delay}
	link, linked := m.net.Link(c.Link)
	switch {
	case !known:
		m.leftOut++
		return c, false, nil
	case c.Link.From == c.Link.To:
		m.internal++
		return c, false, nil
	case c.Start == c.End:
		m.empty++
		return c, false, nil
	case !linked:
		return c, false, fmt.Errorf("the contact from %.40q to %.40q needs a link from %s to %s, and the network has none; map those nodes to outposts that have one, or leave one of them out",
			b.from, b.to, m.net.Name(c.Link.From), m.net.Name(c.Link.To))
	}
	if c.Rate == notGiven || c.Delay == notGiven {
		m.fromFile++
	}
	if c.Rate == notGiven {
		c.Rate = link.Rate
	}
	if c.Delay == notGiven {
		c.Delay = link.Delay
	}
	return c, true, c.check()
}

func (m *nodeMap) notes(p *Plan) (notes []string) {
	if m.leftOut > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s of nodes that map to no outpost: %s.", counted(m.leftOut), listed(m.unknown)))
	}
	if m.internal > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s inside one outpost.", counted(m.internal)))
	}
	if m.empty > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s of no length.", counted(m.empty)))
	}
	if len(m.unused) > 0 {
		notes = append(notes, fmt.Sprintf("The map has nodes that no contact names: %s.", listed(m.unused)))
	}
	if m.fromFile > 0 {
		notes = append(notes, fmt.Sprintf("Took a rate or a delay from the network file for %s that gave none.", counted(m.fromFile)))
	}
	for _, id := range p.Links() {
		back := network.LinkID{From: id.To, To: id.From}
		if _, linked := m.net.Link(back); linked && p.links[back] == nil {
			notes = append(notes, fmt.Sprintf("The plan has %s but not %s, which is taken to be always up.", m.net.FormatLink(id), m.net.FormatLink(back)))
		}
	}
	return notes
}

func counted(contacts int) string {
	if contacts == 1 {
		return "1 contact"
	}
	return fmt.Sprintf("%d contacts", contacts)
}

// listed names the first nodes of a set.
func listed(nodes map[string]bool) string {
	const most = 20
	names := slices.Sorted(maps.Keys(nodes))
	text := strings.Trim(fmt.Sprintf("%.40q", names[:min(len(names), most)]), "[]")
	if len(names) > most {
		text += fmt.Sprintf(" and %d more", len(names)-most)
	}
	return text
}
