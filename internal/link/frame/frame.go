// Package frame seals and opens the datagrams of one link.
//
// Each run of a sender is a session with a random id, and a key derived from
// that id, the link's key, the link and the network. Nonces count up within a
// session, so none repeats under one key, and nothing has to survive a restart.
//
// A session outlasts a change of the link's key, so that a rotation splits no stripe and loses no datagram.
//
// Nearly all of a catch-up is shards of groups, so those go in a short form, which has only one byte of
// the session. It opens once any other datagram of that session has been heard.
//
// Neither a Sealer nor an Opener is safe for concurrent use.
package frame

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

const (
	version     = 1
	clearBytes  = 14 // version:1 from:1 session:8 counter:4
	headerBytes = 9  // lane:1 stripe:2 index:2 data:2 parity:2
	tagBytes    = 16

	// The short form has these in their place.
	shortVersion = 3
	shortBytes   = 7                   // version:1 from:1 session:1 counter:4
	groupBytes   = 2 + group.NameBytes // position:2 name
	// A receiver that has just started loses at most about maxShortRun shards before it learns their
	// session. Naming it that often costs 0.02% of a link.
	maxShortRun = 256

	// A failover leaves two sessions in flight, and six more allow for rapid changes of leader. Each
	// replica has another for its calls.
	maxSessions = 8 + network.MaxReplicas

	// A session's key seals at most sessionLimit datagrams. That is QUIC's limit for AES-GCM with
	// packets of up to 2 KiB (RFC 9001, appendix B.1.1). From renewFrom on, Renew ends the session.
	sessionLimit = 1 << 28
	renewFrom    = sessionLimit - 1<<20

	// Overhead is what a datagram adds to its shard.
	Overhead = clearBytes + headerBytes + tagBytes
	// GroupOverhead is the same in the Group lane, for a whole cell.
	GroupOverhead = shortBytes + groupBytes + tagBytes
	// MaxShard is the size of the largest shard.
	MaxShard = (network.MaxDatagram - Overhead) &^ 1
)

// Why a datagram was refused, besides disk.ErrVersion and wire.ErrMalformed.
var (
	ErrForged   = errors.New("datagram fails authentication")
	ErrRepeated = errors.New("datagram was heard before")
	ErrStranger = errors.New("datagram is of a session that has not been heard yet")
)

// Lane is one of the flows that share a link.
type Lane uint8

// The lanes. The values are part of the format.
const (
	Live Lane = iota
	// Backlog is the lane of the pieces that groups bring. Only the previous release sends stripes in it.
	Backlog
	// Beacon has the datagrams that measure the link. They make no stripes.
	Beacon
	// Group has the shards of groups. They go in the short form, which names no lane.
	Group
	// Call has the datagrams by which any replica shows that it can reach the far end.
	// They have a session of their own, and say nothing of the link's loss.
	Call
)

// Shard is what one datagram carries.
type Shard struct {
	Lane         Lane
	Session      uint64 // set by Open
	Stripe       uint16 // counts up within the session, and wraps
	Index        int    // data shards first, then parity
	Data, Parity int    // how many shards of each kind the stripe has
	// Group takes the place of Stripe, Data and Parity in the Group lane. Index is then a position.
	Group group.Name
	Bytes []byte
}

// must is for calls that fail only on a wrong key size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// nonce is the session and the counter.
type nonce [12]byte

func (n *nonce) of(session uint64, counter uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(n[:0], session), counter)
}

// Sealer is the sending end of a link.
type Sealer struct {
	key     Key
	random  rand.Source
	secret  keyring.Secret // that aead was made from
	aead    cipher.AEAD
	session uint64
	counter uint32
	shorts  uint32 // datagrams since the last that named the session
	nonce   nonce
}

// NewSealer draws its session ids from random, which must be unpredictable.
func NewSealer(key Key, random rand.Source) *Sealer { return &Sealer{key: key, random: random} }

// Renew begins a new session if this one is near its limit. Call it whenever no stripe is partly
// sent, because a receiver can't join the shards of two sessions.
func (s *Sealer) Renew() {
	if s.counter >= renewFrom {
		s.aead = nil
	}
}

// Introduction is a shard that only names its session, and says whether one should go before the next
// shard of a group. They come close together while a session is new.
func (s *Sealer) Introduction() (_ Shard, due bool) {
	return Knock(), s.aead == nil || s.shorts >= min(s.counter/2, maxShortRun)
}

// Knock is a shard that says nothing. It only names its session, and lights the link.
func Knock() Shard { return Shard{Lane: Beacon, Data: 2, Bytes: []byte{0, 0}} }

// Seal makes a new datagram. It gives nil if the link has no key.
func (s *Sealer) Seal(shard Shard) []byte {
	secrets := s.key.Secrets()
	if len(secrets) == 0 {
		return nil
	}
	if s.aead == nil || s.counter == sessionLimit {
		s.session, s.counter, s.aead = s.random.Uint64(), 0, nil
	}
	if s.aead == nil || s.secret != secrets[0] {
		s.secret, s.aead = secrets[0], s.key.session(secrets[0], s.session)
	}
	d, open, nonce := make([]byte, 0, max(Overhead, GroupOverhead-group.NameBytes+group.MostNameBytes)+len(shard.Bytes)), clearBytes, s.nonce.of(s.session, s.counter)
	if shard.Lane == Group {
		open, s.shorts = shortBytes, s.shorts+1
		d = binary.LittleEndian.AppendUint32(append(d, shortVersion, byte(s.key.Link.From), byte(s.session)), s.counter)
		d = shard.Group.Append(binary.LittleEndian.AppendUint16(d, uint16(shard.Index)))
	} else {
		s.shorts = 0
		d = append(append(append(d, version, byte(s.key.Link.From)), nonce...), byte(shard.Lane))
		for _, v := range [...]int{int(shard.Stripe), shard.Index, shard.Data, shard.Parity} {
			d = binary.LittleEndian.AppendUint16(d, uint16(v))
		}
	}
	s.counter++
	d = append(d, shard.Bytes...)
	s.aead.Seal(d[open:open], nonce, d[open:], d[:open])
	return d[:len(d)+tagBytes]
}

// Sender is the outpost that a datagram claims to come from.
func Sender(datagram []byte) (entry.Outpost, error) {
	overhead := Overhead
	if len(datagram) > 0 {
		if datagram[0] == shortVersion {
			overhead = GroupOverhead
		} else if err := disk.CheckVersion("datagram", datagram[0], version); err != nil {
			return 0, err
		}
	}
	if len(datagram) <= overhead || len(datagram) > network.MaxDatagram {
		return 0, wire.ErrMalformed
	}
	return entry.Outpost(datagram[1]), nil
}

// Opener is the receiving end of a link. It also measures the link's loss.
type Opener struct {
	key      Key
	secrets  []keyring.Secret // as of the last datagram
	disorder time.Duration
	sessions []*session // the most recently heard first
	meter    meter
	plain    []byte
	nonce    nonce
}

// NewOpener makes an Opener whose loss estimate starts from prior. A datagram that arrives more
// than disorder after a later one may be counted as lost, but is still accepted. A run of more than
// outageRun losses is taken for an outage, and not counted.
func NewOpener(key Key, prior erasure.Loss, disorder time.Duration, outageRun int) *Opener {
	return &Opener{key: key, disorder: disorder, meter: newMeter(prior, outageRun)}
}

// Open authenticates and decrypts a datagram that Sender has accepted. The shard's bytes are valid
// until the next call.
func (o *Opener) Open(datagram []byte, now time.Duration) (Shard, error) {
	o.followKeys()
	short, find := datagram[0] == shortVersion, o.sessionOf
	if short {
		find = o.sessionOfShort
	}
	s, counter, err := find(datagram, now)
	if err != nil {
		return Shard{}, err
	}
	m := &o.meter
	if !short && Lane(o.plain[0]) == Call {
		m = new(o.meter)
	}
	if !s.admit(uint64(counter), m) {
		return Shard{}, ErrRepeated
	}
	s.settle(now, o.disorder, m)
	copy(o.sessions[1:], o.sessions[:slices.Index(o.sessions, s)])
	if o.sessions[0] = s; short {
		return readGroupShard(s.id, o.plain)
	}
	return readShard(s.id, o.plain)
}

// decrypt fills o.plain, if a datagram with this many clear bytes is authentic.
func (o *Opener) decrypt(s *session, datagram []byte, open int) (counter uint32, err error) {
	counter = binary.LittleEndian.Uint32(datagram[open-4:])
	for i, secret := range o.secrets {
		if i == len(s.aeads) {
			s.aeads = append(s.aeads, o.key.session(secret, s.id))
		}
		if plain, err := s.aeads[i].Open(o.plain[:0], o.nonce.of(s.id, counter), datagram[open:], datagram[:open]); err == nil {
			if o.plain = plain; uint64(counter) >= s.next {
				s.newestUnder = secret
			}
			return counter, nil
		}
	}
	return 0, ErrForged
}

// sessionOf decrypts a datagram that names its session, and remembers that session if it is new.
func (o *Opener) sessionOf(datagram []byte, now time.Duration) (s *session, counter uint32, err error) {
	id := binary.LittleEndian.Uint64(datagram[2:])
	if i := slices.IndexFunc(o.sessions, func(s *session) bool { return s.id == id }); i >= 0 {
		counter, err = o.decrypt(o.sessions[i], datagram, clearBytes)
		return o.sessions[i], counter, err
	}
	s = &session{id: id}
	if counter, err = o.decrypt(s, datagram, clearBytes); err == nil {
		s.window = newWindow(uint64(counter), now)
		o.sessions = append(o.sessions[:min(len(o.sessions), maxSessions-1)], s)
	}
	return s, counter, err
}

// sessionOfShort tries each known session that has the datagram's byte.
func (o *Opener) sessionOfShort(datagram []byte, _ time.Duration) (s *session, counter uint32, err error) {
	err = ErrStranger
	for _, s = range o.sessions {
		if byte(s.id) == datagram[2] {
			if counter, err = o.decrypt(s, datagram, shortBytes); err == nil {
				break
			}
		}
	}
	return s, counter, err
}

func readGroupShard(session uint64, plain []byte) (Shard, error) {
	name, shard, ok := group.ReadName(plain[2:])
	s := Shard{Lane: Group, Session: session, Index: int(binary.LittleEndian.Uint16(plain)), Group: name, Bytes: shard}
	if !ok || !name.Has(s.Index) || len(s.Bytes) == 0 || len(s.Bytes)%2 != 0 {
		return Shard{}, wire.ErrMalformed
	}
	return s, nil
}

func readShard(session uint64, plain []byte) (Shard, error) {
	field := func(i int) int { return int(binary.LittleEndian.Uint16(plain[1+2*i:])) }
	s := Shard{
		Lane: Lane(plain[0]), Session: session, Stripe: uint16(field(0)),
		Index: field(1), Data: field(2), Parity: field(3), Bytes: plain[headerBytes:],
	}
	if n := s.Data + s.Parity; s.Lane > Call || s.Lane == Group || s.Data == 0 || s.Index >= n || n > erasure.MaxShards || len(s.Bytes)%2 != 0 {
		return Shard{}, wire.ErrMalformed
	}
	return s, nil
}

// Loss is the current estimate of the link's loss.
func (o *Opener) Loss() erasure.Loss { return o.meter.estimate() }

// Outage tells the opener that the link has been dark. What it missed is not
// counted as loss, and the estimate starts again from the prior.
func (o *Opener) Outage() {
	o.meter = newMeter(o.meter.prior, o.meter.outageRun)
	for _, s := range o.sessions {
		s.interrupted = true
	}
}
