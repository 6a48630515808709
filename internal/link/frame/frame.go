// Package frame seals and opens the datagrams of one link.
//
// Each run of a sender is a session with a random id, and a key derived from
// that id, the link's key, the link and the network. Nonces count up within a
// session, so none repeats under one key, and nothing has to survive a restart.
//
// Neither a Sealer nor an Opener is safe for concurrent use.
package frame

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

const (
	version     = 1
	clearBytes  = 14                  // version:1 from:1 session:8 counter:4
	headerBytes = 9                   // lane:1 stripe:2 index:2 data:2 parity:2
	groupBytes  = 3 + group.NameBytes // lane:1 position:2 name, in place of the header
	tagBytes    = 16
	// A failover leaves two sessions in flight, and six more allow for rapid changes of leader. Each
	// replica has another for its calls.
	maxSessions = 8 + network.MaxReplicas

	// A session's key seals at most sessionLimit datagrams. That is QUIC's limit for AES-GCM with
	// packets of up to 2 KiB (RFC 9001, appendix B.1.1). From renewFrom on, Renew ends the session.
	sessionLimit = 1 << 28
	renewFrom    = sessionLimit - 1<<20

	// Overhead is what a datagram adds to its shard.
	Overhead = clearBytes + headerBytes + tagBytes
	// GroupOverhead is the same in the Group lane.
	GroupOverhead = clearBytes + groupBytes + tagBytes
	// MaxShard is the size of the largest shard.
	MaxShard = (network.MaxDatagram - Overhead) &^ 1
)

// Why a datagram was refused, besides disk.ErrVersion and wire.ErrMalformed.
var (
	ErrForged   = errors.New("datagram fails authentication")
	ErrRepeated = errors.New("datagram was heard before")
)

// Lane is one of the flows that share a link.
type Lane uint8

// The lanes. The values are part of the format.
const (
	Live Lane = iota
	Backlog
	// Beacon has the datagrams that measure the link, from format 2. They make no stripes.
	Beacon
	// Group has the shards of groups, from format 3.
	Group
	// Call has the datagrams by which any replica shows that it can reach the far end, from format 3.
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

// Key is a link's secret and what its datagrams are bound to.
type Key struct {
	Network string
	Link    network.LinkID
	Secret  [32]byte
}

func (k Key) session(id uint64) cipher.AEAD {
	info := "meridian link 1 " + string([]byte{byte(k.Link.From), byte(k.Link.To)}) + k.Network
	key := must(hkdf.Key(sha256.New, k.Secret[:], binary.LittleEndian.AppendUint64(nil, id), info, 32))
	return must(cipher.NewGCM(must(aes.NewCipher(key))))
}

// must is for calls that fail only on a wrong key size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// nonce is the session and the counter.
func nonce(datagram []byte) []byte { return datagram[2:clearBytes] }

// Sealer is the sending end of a link.
type Sealer struct {
	key     Key
	random  rand.Source
	aead    cipher.AEAD
	session uint64
	counter uint32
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

// Seal makes a new datagram.
func (s *Sealer) Seal(shard Shard) []byte {
	if s.aead == nil || s.counter == sessionLimit {
		s.session, s.counter = s.random.Uint64(), 0
		s.aead = s.key.session(s.session)
	}
	d := append(make([]byte, 0, GroupOverhead+len(shard.Bytes)), version, byte(s.key.Link.From))
	d = binary.LittleEndian.AppendUint64(d, s.session)
	d = binary.LittleEndian.AppendUint32(d, s.counter)
	s.counter++
	d = append(d, byte(shard.Lane))
	if shard.Lane == Group {
		d = shard.Group.Append(binary.LittleEndian.AppendUint16(d, uint16(shard.Index)))
	} else {
		for _, v := range [...]int{int(shard.Stripe), shard.Index, shard.Data, shard.Parity} {
			d = binary.LittleEndian.AppendUint16(d, uint16(v))
		}
	}
	d = append(d, shard.Bytes...)
	s.aead.Seal(d[clearBytes:clearBytes], nonce(d), d[clearBytes:], d[:clearBytes])
	return d[:len(d)+tagBytes]
}

// Sender is the outpost that a datagram claims to come from.
func Sender(datagram []byte) (entry.Outpost, error) {
	if len(datagram) > 0 {
		if err := disk.CheckVersion("datagram", datagram[0], version); err != nil {
			return 0, err
		}
	}
	if len(datagram) <= Overhead || len(datagram) > network.MaxDatagram {
		return 0, wire.ErrMalformed
	}
	return entry.Outpost(datagram[1]), nil
}

// Opener is the receiving end of a link. It also measures the link's loss.
type Opener struct {
	key      Key
	disorder time.Duration
	sessions []*session // the most recently heard first
	meter    meter
	plain    []byte
}

type session struct {
	id   uint64
	aead cipher.AEAD
	window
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
	id := binary.LittleEndian.Uint64(datagram[2:])
	i := slices.IndexFunc(o.sessions, func(s *session) bool { return s.id == id })
	var aead cipher.AEAD
	if i >= 0 {
		aead = o.sessions[i].aead
	} else {
		aead = o.key.session(id)
	}
	plain, err := aead.Open(o.plain[:0], nonce(datagram), datagram[clearBytes:], datagram[:clearBytes])
	if err != nil {
		return Shard{}, ErrForged
	}
	o.plain = plain
	counter := uint64(binary.LittleEndian.Uint32(datagram[10:]))
	if i < 0 {
		i = min(len(o.sessions), maxSessions-1)
		o.sessions = append(o.sessions[:i], &session{id: id, aead: aead, window: newWindow(counter, now)})
	}
	s := o.sessions[i]
	m := &o.meter
	if Lane(plain[0]) == Call {
		m = new(o.meter)
	}
	if !s.admit(counter, m) {
		return Shard{}, ErrRepeated
	}
	s.settle(now, o.disorder, m)
	copy(o.sessions[1:], o.sessions[:i])
	o.sessions[0] = s
	return readShard(id, plain)
}

func readShard(session uint64, plain []byte) (Shard, error) {
	field := func(i int) int { return int(binary.LittleEndian.Uint16(plain[1+2*i:])) }
	if Lane(plain[0]) == Group && len(plain) > groupBytes {
		name, ok := group.ReadName([group.NameBytes]byte(plain[3:]))
		s := Shard{Lane: Group, Session: session, Index: field(0), Group: name, Bytes: plain[groupBytes:]}
		if !ok || !name.Has(s.Index) || len(s.Bytes)%2 != 0 {
			return Shard{}, wire.ErrMalformed
		}
		return s, nil
	}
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
