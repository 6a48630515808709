package vault

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

const (
	// version begins every object but an extent.
	version = 1
	// shardedVersion begins a manifest of format 7 instead. An earlier release would take its settled files for garbage.
	shardedVersion = 2
	// markerName is the object that makes a store a vault.
	markerName = "meridian-vault.json"
	maxObject  = 128 << 20
)

// The ways in which a store is not the vault that was wanted. Damage wraps disk.ErrCorrupt.
var (
	ErrMissing = errors.New("no vault")
	ErrForeign = errors.New("the wrong vault")
)

func missing(s Store) error {
	return fmt.Errorf("%w is at %s: it is not mounted, or was never made", ErrMissing, s)
}

// Owner is the outpost whose data a vault holds.
type Owner struct {
	// Network is the network's id, and Genesis its time of founding in Unix nanoseconds.
	Network string `json:"network"`
	Genesis int64  `json:"genesis,string"`
	Outpost string `json:"outpost"`
}

// OwnerOf names an outpost of a network.
func OwnerOf(n *network.Network, home entry.Outpost) Owner {
	return Owner{n.ID, n.Genesis.UnixNano(), n.Name(home)}
}

func (o Owner) String() string { return fmt.Sprintf("%s of the network %s", o.Outpost, o.Network) }

func (o Owner) root() string { return url.QueryEscape(o.Outpost+"."+o.Network) + "/" }

// Kind says who writes to a vault.
type Kind string

// An outpost's replicas write only to a KindVault and a KindArchive, and Add only to a KindBackup.
const (
	KindVault   Kind = "vault"
	KindBackup  Kind = "backup"
	KindArchive Kind = "archive"
)

type marker struct {
	Version byte `json:"version"`
	Kind    Kind `json:"kind"`
	Owner
	// Making is random. It tells a vault from one that was made again in its place.
	Making string `json:"making"`
	// Sum is the CRC-32 of the text before it. A marker from before format 6 has none.
	Sum string `json:"sum,omitempty"`
}

const (
	sumField = `,"sum":`
	// mendMarker is all that a damaged marker needs, since every object proves whose it is.
	mendMarker = "delete it and make the vault again, which keeps its content"
)

func markerSum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

// Vault is a store that has been found to be an outpost's vault or backup.
type Vault struct {
	Owner Owner
	Kind  Kind
	// Parallel, if set, lets Lay and Verify read several objects at once. It is loop.Runtime's Parallel.
	Parallel func(n int, f func(i int))

	store Store
	// root begins the name of every object but the marker.
	root string
	// making is the marker's.
	making string
	// seenUntil is the time up to which the last look at the marker is about as fresh as a new one would be.
	seenUntil atomic.Int64
}

func (v *Vault) String() string { return v.store.String() }

// Identify says whose vault or backup a store is.
func Identify(s Store) (Owner, Kind, error) {
	m, err := readMarker(s)
	return m.Owner, m.Kind, err
}

func readMarker(s Store) (m marker, err error) {
	data, err := s.Get(markerName)
	if errors.Is(err, os.ErrNotExist) {
		err = missing(s)
	}
	if err != nil {
		return m, err
	}
	summed, _, _ := bytes.Cut(data, []byte(sumField))
	if json.Unmarshal(data, &m) != nil || m.Version == 0 || m.Outpost == "" || m.Kind == "" || m.Sum != "" && m.Sum != markerSum(summed) {
		return marker{}, disk.Corruptf("%s in %s is malformed; %s", markerName, s, mendMarker)
	}
	return m, disk.CheckVersion("the vault at "+s.String(), m.Version, version)
}

// Open opens an outpost's vault or backup.
func Open(s Store, owner Owner) (*Vault, error) {
	m, err := readMarker(s)
	switch {
	case err != nil:
		return nil, err
	case m.Owner != owner:
		return nil, m.foreignTo(owner, s)
	}
	return &Vault{Owner: owner, Kind: m.Kind, store: s, root: owner.root(), making: m.Making}, nil
}

func (m marker) foreignTo(owner Owner, s Store) error {
	err := fmt.Errorf("%w: %s holds the data of %s, and this is %s", ErrForeign, s, m.Owner, owner)
	if m.String() == owner.String() {
		err = fmt.Errorf("%w with another genesis", err)
	}
	if m.Sum == "" {
		err = fmt.Errorf("%w; if it is the right place, then its %s is damaged, so %s", err, markerName, mendMarker)
	}
	return err
}

// checkInPlace fails unless the store is still the vault that was opened. Given earlier objects, it looks for those in place of the marker.
// No other store has them, and nor has an older copy of this one.
func (v *Vault) checkInPlace(earlier ...string) (err error) {
	began := v.now()
	defer func() {
		until := int64(0)
		if ended := v.now(); err == nil {
			until = int64(ended + ended - began)
		}
		v.seenUntil.Store(until)
	}()
	if len(earlier) == 0 {
		err = v.checkMarker()
	}
	for i := 0; i < len(earlier) && err == nil; i++ {
		if err = v.store.Probe(v.root + earlier[i]); errors.Is(err, os.ErrNotExist) {
			return cmp.Or(v.checkMarker(), fmt.Errorf("%w: %s is missing from %s", errLost, earlier[i], v))
		}
	}
	return err
}

var errLost = errors.New("the vault has lost what it was sent, or was put back to an older copy")

func (v *Vault) checkMarker() error {
	now, err := openAs(v.store, v.Owner, v.Kind)
	if err == nil && now.making != v.making {
		return fmt.Errorf("the %s at %s has been made again", v.Kind, v)
	}
	return err
}

// now is 0 unless a Keeper times the store.
func (v *Vault) now() time.Duration {
	if watched, ok := v.store.(*watchedStore); ok {
		return watched.now()
	}
	return 0
}

// openAs is Open for a writer.
func openAs(s Store, owner Owner, kind Kind) (*Vault, error) {
	v, err := Open(s, owner)
	if err == nil && v.Kind != kind {
		return nil, fmt.Errorf("%w: %s is a %s, and not a %s", ErrForeign, s, v.Kind, kind)
	}
	return v, err
}

// Create makes a store an outpost's vault or backup, unless it is that already. It refuses another's.
// Either way it proves that objects can be put, listed, got and deleted there, and it leaves no new marker where they can't.
func Create(s Store, owner Owner, kind Kind) (*Vault, error) {
	return CreateAs(s, owner, kind, rand.Text())
}

// CreateAs is Create for the simulator. The text that tells one making from another goes into the log, so a seed must decide it.
func CreateAs(s Store, owner Owner, kind Kind, making string) (*Vault, error) {
	v, err := openAs(s, owner, kind)
	if errors.Is(err, ErrMissing) {
		if err := putMarker(s, marker{version, kind, owner, making, ""}); err != nil {
			return nil, fmt.Errorf("make a %s at %s: %w", kind, s, err)
		}
		v, err = openAs(s, owner, kind)
	}
	if err != nil {
		return nil, err
	}
	// The marker has to come first, since a folder takes no object without it.
	if err = v.prove(); err == nil {
		return v, nil
	}
	if v.making == making && s.Delete(markerName) != nil {
		err = fmt.Errorf("%w; its %s could not be removed either", err, markerName)
	}
	return nil, fmt.Errorf("%s is unfit for a %s: %w", s, kind, err)
}

func putMarker(s Store, m marker) error {
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	data = bytes.TrimSuffix(data, []byte("}"))
	return s.Put(markerName, fmt.Appendf(data, "%s%q}\n", sumField, markerSum(data)))
}

func (v *Vault) parallel(n int, f func(i int)) {
	if v.Parallel != nil {
		v.Parallel(n, f)
		return
	}
	for i := range n {
		f(i)
	}
}
