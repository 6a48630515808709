package contacts

import (
	"cmp"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

// Version tells plans apart, and says which is the newest. The zero Version is that of no plan.
type Version struct {
	Loaded entry.Time    // later than that of any plan that the loading outpost had
	By     entry.Outpost // where it was loaded
	Sum    uint64        // a hash of the encoding, since a restored outpost could repeat the other two
}

// After reports whether v is newer than other.
func (v Version) After(other Version) bool {
	return cmp.Or(cmp.Compare(v.Loaded, other.Loaded), cmp.Compare(v.By, other.By), cmp.Compare(v.Sum, other.Sum)) > 0
}

// Append encodes v.
func (v Version) Append(dst []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(dst, millis(v.Loaded)), v.By), v.Sum)
}

// ReadVersion reads what Append wrote.
func ReadVersion(r *wire.Reader) Version {
	return Version{Loaded: readTime(r), By: entry.Outpost(r.Below(entry.MaxOutposts)), Sum: r.Uint()}
}

// Version is the plan's version.
func (p *Plan) Version() Version {
	if p == nil {
		return Version{}
	}
	return p.version
}

// Replacing gives p the version that it has when an outpost whose plan is old loads it at now.
func (p *Plan) Replacing(old *Plan, by entry.Outpost, now entry.Time) *Plan {
	next := *p
	next.version = Version{Loaded: max(now.Reading(), old.Version().Loaded.Add(time.Millisecond)), By: by}
	next.encode()
	return &next
}

// Encoded is the plan as docs/formats/contacts.md describes it. The caller must not change it.
func (p *Plan) Encoded() []byte {
	if p == nil {
		return nil
	}
	return p.encoded
}

const encodingVersion = 1

func (p *Plan) encode() {
	links := p.Links()
	b := wire.Uint(wire.Uint([]byte{encodingVersion}, millis(p.version.Loaded)), p.version.By)
	b = wire.Uint(wire.Uint(b, millis(p.from)), len(links))
	for _, id := range links {
		b = wire.Uint(wire.Uint(wire.Uint(b, id.From), id.To), len(p.links[id]))
		last := Contact{End: p.from}
		for _, c := range p.links[id] {
			length := millis(c.End - c.Start)
			if c.End == Forever {
				length = 0
			}
			b = wire.Uint(wire.Uint(b, millis(c.Start-last.End)), length)
			b = wire.Int(wire.Int(b, c.Rate-last.Rate), (c.Delay - last.Delay).Milliseconds())
			last = c
		}
	}
	b = p.favor.append(b, p.until-p.lastChange())
	p.encoded, p.version.Sum = b, xxh3.Hash(b)
}

// Decode reads what Encoded gave, and keeps data.
func Decode(data []byte) (*Plan, error) {
	r := &wire.Reader{Rest: data}
	if v := r.Byte(); v != encodingVersion {
		return nil, fmt.Errorf("a contact plan has the unknown version %d", v)
	}
	p := &Plan{links: map[network.LinkID][]Contact{}, encoded: data}
	p.version = Version{Loaded: readTime(r), By: entry.Outpost(r.Below(entry.MaxOutposts)), Sum: xxh3.Hash(data)}
	p.from = readTime(r)
	room := MaxContacts
	for range r.Below(entry.MaxOutposts * entry.MaxOutposts) {
		id := network.LinkID{From: entry.Outpost(r.Below(entry.MaxOutposts)), To: entry.Outpost(r.Below(entry.MaxOutposts))}
		list := readContacts(r, Contact{Link: id, End: p.from}, room)
		if len(list) == 0 || p.links[id] != nil {
			r.Fail()
		}
		p.links[id], room = list, room-len(list)
	}
	var outlasts entry.Time
	if p.favor = readFavor(r); len(r.Rest) > 0 {
		if outlasts = readTime(r); outlasts == 0 || outlasts > latest {
			r.Fail()
		}
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("contact plan: %w", err)
	}
	p.until = p.lastChange()
	p.until += min(outlasts, latest-p.until)
	return p, nil
}

// readContacts reads at most room contacts. Each is given by its differences from the one before, c.
func readContacts(r *wire.Reader, c Contact, room int) (list []Contact) {
	for range r.Below(uint64(room) + 1) {
		gap, length := readTime(r), readTime(r)
		if c.End > latest-gap {
			r.Fail()
		}
		c.Start = c.End + gap
		if c.End = c.Start + length; length == 0 {
			c.End = Forever
		}
		c.Rate += r.Int()
		c.Delay += time.Duration(r.Int()) * time.Millisecond
		if r.Err() != nil || c.check() != nil {
			r.Fail()
			return nil
		}
		list = append(list, c)
	}
	return list
}

func millis(t entry.Time) uint64 { return uint64(t) / uint64(time.Millisecond) }

func readTime(r *wire.Reader) entry.Time {
	return entry.Time(r.Below(millis(Forever))) * entry.Time(time.Millisecond)
}
