package status

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/signers"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/storage/streamstore"
)

const (
	// A status has the least version that holds it. The second adds a closing.Answer, the third Cleared, the fourth FinalThrough, and the fifth OnArrival.
	statusVersion, closingStatusVersion, advisedStatusVersion, finalStatusVersion, arrivedStatusVersion = 1, 2, 3, 4, 5
	// withCurrency is added to the version if the three letters of a currency follow it.
	withCurrency, currencyLetters = 0x40, 3
	// withChains is added if Asked and Vouched follow that.
	withChains = 0x20
	// withSigners is added if Signers follows those.
	withSigners = 0x10
	// statusPlans is how many of the nearest plans a status carries.
	statusPlans = 3
)

// roles lists the roles by their code in a status.
var roles = []string{RoleUnreachable, "leader", "follower", "candidate", "learner", "waiting", "rejoining", RoleRemoved}

// RoleRemoved is the role of a slot whose replica has been removed.
const RoleRemoved = "removed"

// Peer is an outpost's status as it crosses the links, where every byte counts. It adds the
// start of each stream's chained hash at the count held, and the outpost's part in a restore.
type Peer struct {
	Outpost
	Chains []ChainPrefix
	Answer closing.Answer
	// Revoked crosses links with FinalThrough.
	Revoked token.Tally
	// Asked has the places at which it wants the others' chains, and Vouched its own answers. See package carried.
	Asked, Vouched []Chain
}

// ChainPrefix is the start of a stream's chained hash.
type ChainPrefix [6]byte

// ChainOf gives the prefix after so many entries of a stream.
func ChainOf(view *streamstore.View, s entry.Outpost, count entry.Number) (ChainPrefix, error) {
	chain, err := view.Chain(s, count)
	return ChainPrefix(chain[:]), err
}

// Encode gives the status without any RosterNews.
func (o *Peer) Encode() []byte {
	buf, chains := append([]byte{statusVersion}, o.Currency...), len(o.Asked)+len(o.Vouched) > 0
	if chains {
		buf = AppendChains(AppendChains(buf, o.Asked), o.Vouched)
	}
	if o.Signers.Sum != 0 {
		buf = o.Signers.Append(buf)
	}
	buf = wire.Int(buf, o.Clock)
	since := func(t entry.Time) { buf = wire.Int(buf, o.Clock.Sub(t)) }
	buf = append(wire.Uint(buf, o.FinalPosition), o.FinalHash[:]...)
	buf = wire.Uint(buf, o.HeldBackBy)
	for s := range o.Held {
		buf = append(wire.Uint(buf, o.Held[s]), o.Chains[s][:]...)
		since(entry.Time(o.Watermarks[s]))
	}
	buf = wire.Uint(wire.Uint(buf, o.Leader+1), len(o.Roles))
	for _, role := range o.Roles {
		if role == "fetching" { // it has no code that the previous release reads
			role = "waiting"
		}
		buf = wire.Uint(buf, max(slices.Index(roles, role), 0))
	}
	alarms := 0
	for _, a := range o.Alarms {
		alarms |= 1 << slices.Index(AlarmKinds, a.Kind)
	}
	buf = wire.Int(wire.Bytes(wire.Uint(buf, alarms), o.Version), o.Lead)
	buf = wire.Int(wire.Int(buf, int64(min(o.DiskDays, 1e6)*10)), o.CertsExpire.Unix())
	plans := slices.SortedFunc(slices.Values(o.Plans), func(a, b ledger.Plan) int { return a.Start.UTC().Compare(b.Start.UTC()) })
	plans = plans[:min(len(plans), statusPlans)]
	buf = wire.Uint(buf, len(plans))
	for _, p := range plans {
		buf = wire.Bool(wire.Uint(buf, p.ID), p.Promised)
		for _, t := range []entry.Time{p.PromiseAt, p.Start, p.End, p.Until} {
			since(t)
		}
	}
	buf = append(buf, o.ReadsFormat)
	if o.FinalThrough != 0 {
		buf[0] = finalStatusVersion
		buf = wire.Int(wire.Int(buf, o.Watermarks[o.HeldBackBy]-o.Frontier), o.Frontier-o.FinalThrough)
		buf = wire.Bool(o.Revoked.Append(buf), o.Cleared != 0)
		for s, through := range o.OnArrival {
			buf[0] = arrivedStatusVersion
			buf = wire.Int(buf, o.Watermarks[s]-through)
		}
	}
	if o.Cleared != 0 {
		buf[0] = max(buf[0], advisedStatusVersion)
		since(entry.Time(o.Cleared))
	}
	if o.Answer.Involved() {
		buf[0] = max(buf[0], closingStatusVersion)
		buf = o.Answer.Append(buf)
	}
	if o.Currency != "" {
		buf[0] |= withCurrency
	}
	if chains {
		buf[0] |= withChains
	}
	if o.Signers.Sum != 0 {
		buf[0] |= withSigners
	}
	return buf
}

func readVersion(r *wire.Reader) (version byte, _ network.Currency) {
	if version = r.Byte(); version&withCurrency == 0 {
		return version, ""
	}
	return version &^ withCurrency, network.Currency(r.Fixed(currencyLetters))
}

// CurrencyOf reads only the currency of another outpost's encoded status.
func CurrencyOf(status []byte, founders int) network.Currency {
	r := wire.Reader{Rest: status}
	ReadRosterNews(&r, founders)
	_, currency := readVersion(&r)
	return currency
}

// Entrance reads from another outpost's encoded status where datagrams can reach it.
func Entrance(status []byte, founders int) link.Entrance {
	r := wire.Reader{Rest: status}
	slots := len(ReadRosterNews(&r, founders).Editions)
	o, err := DecodePeer(r.Rest, slots)
	if err != nil {
		return link.Entrance{Leader: -1}
	}
	return link.Entrance{Leader: o.Leader, ReceiverDown: slices.ContainsFunc(o.Alarms, func(a Alarm) bool { return a.Kind == AlarmReceiver })}
}

// DecodePeer is the reverse of Encode, for a roster of so many outposts.
func DecodePeer(data []byte, outposts int) (Peer, error) {
	r := wire.Reader{Rest: data}
	version, currency := readVersion(&r)
	var asked, vouched []Chain
	if version&withChains != 0 {
		version, asked, vouched = version&^withChains, ReadChains(&r), ReadChains(&r)
	}
	var news signers.News
	if version&withSigners != 0 {
		version, news = version&^withSigners, signers.ReadNews(&r)
	}
	if err := disk.CheckVersion("an outpost's status", version, arrivedStatusVersion); err != nil && (version < statusVersion || version > arrivedStatusVersion) {
		return Peer{}, err
	}
	o := Peer{Outpost: Outpost{Heard: true, Currency: currency, Signers: news, Clock: entry.Time(r.Int()), FinalPosition: entry.Position(r.Uint())}, Chains: make([]ChainPrefix, outposts), Asked: asked, Vouched: vouched}
	since := func() entry.Time { return o.Clock - entry.Time(r.Int()) }
	copy(o.FinalHash[:], r.Fixed(len(o.FinalHash)))
	o.HeldBackBy = entry.Outpost(r.Below(uint64(outposts)))
	for s := range outposts {
		o.Held = append(o.Held, entry.Number(r.Uint()))
		copy(o.Chains[s][:], r.Fixed(len(o.Chains[s])))
		o.Watermarks = append(o.Watermarks, entry.Stamp(since()))
	}
	o.Frontier, o.Leader = o.Watermarks[o.HeldBackBy], network.SlotNumbered(r.Below(256))
	for range r.Count() {
		o.Roles = append(o.Roles, roles[r.Below(uint64(len(roles)))])
	}
	alarms := r.Uint()
	for i, kind := range AlarmKinds {
		if alarms&(1<<i) != 0 {
			o.Alarms = append(o.Alarms, Alarm{Kind: kind})
		}
	}
	o.Version, o.Lead = string(r.Bytes()), time.Duration(r.Int())
	o.DiskDays, o.CertsExpire = float64(r.Int())/10, time.Unix(r.Int(), 0).UTC()
	for range r.Below(statusPlans + 1) {
		o.Plans = append(o.Plans, ledger.Plan{ID: r.Uint(), Promised: r.Bool(), PromiseAt: since(), Start: since(), End: since(), Until: since()})
	}
	o.ReadsFormat = r.Byte()
	advised := version == advisedStatusVersion
	if version >= finalStatusVersion {
		o.Frontier -= entry.Stamp(r.Int())
		o.FinalThrough, o.Revoked = o.Frontier-entry.Stamp(r.Int()), token.ReadTally(&r)
		advised = r.Bool()
	}
	for s := 0; version >= arrivedStatusVersion && s < outposts; s++ {
		o.OnArrival = append(o.OnArrival, o.Watermarks[s]-entry.Stamp(r.Int()))
	}
	if advised {
		o.Cleared = entry.Stamp(since())
	}
	if version == closingStatusVersion || version >= advisedStatusVersion && len(r.Rest) > 0 {
		o.Answer = closing.ReadAnswer(&r, outposts)
	}
	return o, r.Err()
}
