package link

import (
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/frame"
)

// Status is a replica's view of its links. It is refreshed about every ten mission seconds. Only
// the leader's shows any sending.
type Status struct {
	Links    []OutboundStatus
	Outposts []OutpostStatus // those that have been heard of
	Refused  Refused
	// Sightings has every link of the network, in its order.
	Sightings []Sighting
	// Network is the network file with each link's delay and rate as they are now known. It must not
	// be changed.
	Network *network.Network
	// Listened is for how long this process has been able to hear.
	Listened time.Duration
}

// OutboundStatus describes one link out of this outpost.
type OutboundStatus struct {
	ID   network.LinkID
	Dark bool // the sender acts as if it were
	// The backlog is what the far end has not reported and is not on its way.
	// Its bytes are an estimate.
	BacklogEntries uint64
	BacklogBytes   uint64
	BytesPerEntry  float64
	CatchUp        time.Duration // for the backlog to arrive, while the link is lit
	// The far end has reported ConfirmedEntries of the streams that it takes, parts of groups included, and lacks UnconfirmedEntries.
	ConfirmedEntries, UnconfirmedEntries uint64
	// BitsPerEntry is how much of StatedRate an entry of a backlog takes, headers and repair included.
	BitsPerEntry float64
	StatedRate   int64
	Use          float64 // the fraction of the rate in use lately
	Loss         float64 // as the far end measures it
	// Delay and Rate are as they are now known, and the other two are the network file's.
	Delay, FileDelay time.Duration
	Rate, FileRate   int64 // bits a second
	// Bytes sent by this process, headers included. Parity is a part of the first two.
	SentLive, SentBacklog, SentBeacons, SentParity uint64
}

// OutpostStatus summarizes the newest report from another outpost.
type OutpostStatus struct {
	Peer PeerStatus
	// Described is the newest Peer.Data that was not empty. A leader's first and last reports can have none.
	Described []byte
	Age       time.Duration  // light time included
	Held      []entry.Number // by stream, without a gap
	// Quiet is the time since its status last changed here.
	Quiet time.Duration
	// Contacts is the version of its contact plan.
	Contacts contacts.Version
}

// Refused counts what was heard and not used.
type Refused struct {
	Forged    uint64 // datagrams that are damaged, forged, or of another link or network
	Repeated  uint64
	Version   uint64 // datagrams in a format that this release doesn't read
	Malformed uint64
	Overflow  uint64 // stripes and pieces for which there was no room
}

// Status returns the current view. It takes no lock.
func (l *Links) Status() Status {
	s, r := *l.status.Load(), &l.refused
	s.Refused = Refused{r.forged.Load(), r.repeated.Load(), r.version.Load(), r.malformed.Load(), r.overflow.Load()}
	return s
}

// usage is the fraction of a link's rate that it used until some time, by when it had sent so many bytes.
type usage struct {
	fraction float64
	at       time.Duration
	sent     uint64
}

func (l *Links) publishStatus(now time.Duration) {
	status := &Status{Network: l.knownNetwork(now), Listened: now - l.started}
	for _, s := range l.out {
		status.Links = append(status.Links, s.describe(now))
	}
	for _, link := range l.net().Links {
		status.Sightings = append(status.Sightings, l.sighting(link.ID(), now))
	}
	for _, r := range l.announcer.reports {
		if r == nil || r.from == l.Home {
			continue
		}
		o := OutpostStatus{Peer: r.asPeerStatus(), Age: now - r.made, Quiet: now - l.announcer.renewed[r.from], Contacts: r.contacts}
		if o.Described = r.status; len(r.status) == 0 {
			o.Described = l.status.Load().described(r.from)
		}
		for _, held := range r.held {
			o.Held = append(o.Held, held.Prefix())
		}
		status.Outposts = append(status.Outposts, o)
	}
	l.status.Store(status)
}

func (s *Status) described(from entry.Outpost) []byte {
	for i := range s.Outposts {
		if s.Outposts[i].Peer.From == from {
			return s.Outposts[i].Described
		}
	}
	return nil
}

func (s *sender) describe(now time.Duration) OutboundStatus {
	o, u := s.paced, &s.use
	d := OutboundStatus{
		ID: s.link.ID(), Dark: !s.belief.lit, Loss: s.loss().Rate,
		Delay: s.delay(), Rate: s.deliveredRate(s.link, now), FileDelay: s.link.Delay, FileRate: s.link.Rate,
		SentLive: o.Sent[frame.Live].Load(), SentBacklog: o.Sent[frame.Group].Load(), SentParity: o.Parity.Load(), SentBeacons: o.Sent[frame.Beacon].Load() + o.Sent[frame.Call].Load(),
	}
	if sent := d.SentLive + d.SentBacklog + d.SentBeacons; now-u.at >= s.timing.round {
		u.fraction = min(1, 8*float64(sent-u.sent)/(now-u.at).Seconds()/float64(s.current.rate))
		u.sent, u.at = sent, now
	}
	d.Use = u.fraction
	unsent := make([]spans.Set, len(s.in))
	for i := range unsent {
		if stream := entry.Outpost(i); s.wanted(stream) {
			d.ConfirmedEntries += uint64(s.farHolds(stream).Size())
			d.UnconfirmedEntries += uint64(s.held[stream].Minus(s.farHolds(stream)).Size())
			if unsent[i] = s.repair.due(stream).Minus(s.farHolds(stream)); !d.Dark {
				unsent[i] = unsent[i].Minus(s.live.inFlight(stream))
			}
			d.BacklogEntries += uint64(unsent[i].Size())
		}
	}
	if far := s.far(); far != nil {
		unlisted := min(far.tally.unlisted, d.ConfirmedEntries)
		d.ConfirmedEntries, d.UnconfirmedEntries = d.ConfirmedEntries-unlisted+far.tally.begun, d.UnconfirmedEntries+unlisted
	}
	if !d.Dark {
		d.BacklogEntries -= min(s.repair.backlog.underWay(unsent, 1-d.Loss, s.outlook.Dark), d.BacklogEntries)
	}
	d.BytesPerEntry = s.repair.backlog.bytesPerEntry()
	d.BacklogBytes = uint64(float64(d.BacklogEntries) * d.BytesPerEntry)
	perEntry := s.airtime(1).Seconds() * d.BytesPerEntry / float64(s.Size) / (1 - s.loss().Clamp().Rate)
	d.StatedRate, d.BitsPerEntry = s.current.rate, perEntry*float64(s.current.rate)
	if d.BacklogEntries > 0 {
		d.CatchUp = s.delay() + time.Duration(perEntry*float64(d.BacklogEntries)*float64(time.Second))
	}
	return d
}
