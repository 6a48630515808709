package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// ErrNotReplica says that a folder is not a replica's.
var ErrNotReplica = errors.New("not a replica's folder")

// Replica is all that one replica needs in order to start.
type Replica struct {
	Dir      string // absolute
	DataDir  string // the replica's own; missing or empty once wiped
	Network  *network.Network
	Home     entry.Outpost
	Slot     network.Slot
	Openings network.Openings // of every outpost, sorted by account
	Keys     *keyring.Ring
	TLS      *TLS
	Anchor   Anchor // zero in production
	// AllUpgraded is replica.Config's. No file holds it, so it is the caller's to set.
	AllUpgraded bool

	madeFor MadeFor
	// secrets are as they were at the start. installing is held while their file is replaced or compared.
	secrets    replicaSecrets
	installing *sync.Mutex
}

type replicaSecrets struct {
	MadeFor
	Outpost  string                    `toml:"outpost"`
	Replica  int                       `toml:"replica"`
	TokenKey keyring.Secret            `toml:"token_key"`
	LinkKeys map[string]keyring.Secret `toml:"link_keys"`
	// Keys is nil in a file from before format 5.
	Keys *keyring.Grant `toml:"keys,omitempty"`
}

// Load reads a replica's folder. It does not touch the data.
func Load(dir string) (*Replica, error) {
	r, err := loadSettings(dir)
	if err != nil {
		return nil, err
	}
	r.Openings = readOpenings(r.Dir)
	for _, err := range r.Openings {
		if err != nil {
			return nil, err
		}
		break // the checksum covers the rest
	}
	return r, nil
}

// loadSettings is Load without the openings, which may be large.
func loadSettings(dir string) (*Replica, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	secrets, err := readSecrets(dir)
	if err != nil {
		return nil, err
	}
	r := &Replica{Dir: dir, DataDir: filepath.Join(dir, DataFolder), madeFor: secrets.MadeFor, installing: new(sync.Mutex)}
	if r.Network, err = r.loadNetwork(); err != nil {
		return nil, err
	}
	if err := r.adopt(secrets); err != nil {
		return nil, err
	}
	if r.TLS, err = loadTLS(dir, peerName(secrets.Outpost, r.Slot), r.Self().API, r.Network.Name(r.Home)); err != nil {
		return nil, err
	}
	r.TLS.keys = r.Keys
	if r.Network.Emulator != nil {
		r.Anchor, err = ReadAnchor(dir)
	}
	return r, err
}

func readSecrets(dir string) (secrets replicaSecrets, err error) {
	err = ReadTOML(filepath.Join(dir, secretsFile), &secrets)
	if errors.Is(err, os.ErrNotExist) || err == nil && secrets.Outpost == "" {
		err = fmt.Errorf("%s is %w; point --dir at one that `meridian init` wrote, such as mars-1, with its whole %s", dir, ErrNotReplica, secretsFile)
	}
	return secrets, err
}

// adopt takes the replica's place in its network, and the keys for that, from secrets.
func (r *Replica) adopt(secrets replicaSecrets) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", filepath.Join(r.Dir, secretsFile), err)
		}
	}()
	r.Slot, r.secrets = network.SlotNumbered(secrets.Replica), secrets
	if r.Home, err = r.Network.Outpost(secrets.Outpost); err != nil {
		return err
	}
	if r.Slot < 0 || int(r.Slot) >= len(r.Peers()) {
		return fmt.Errorf("%s has no replica %d", secrets.Outpost, secrets.Replica)
	}
	return r.openRing()
}

// RereadNetwork gives the network as the folder's file has it now, if the replica could start with that.
func (r *Replica) RereadNetwork() (*network.Network, error) {
	n, err := r.loadNetwork()
	if err != nil || reflect.DeepEqual(n.Links, r.Network.Links) {
		return n, err
	}
	next := Replica{Dir: r.Dir, Network: n}
	secrets, err := readSecrets(r.Dir)
	if err == nil {
		err = next.adopt(secrets)
	}
	return n, err
}

// Outpost is the replica's own.
func (r *Replica) Outpost() network.Outpost { return r.Network.Outposts[r.Home] }

// Peers are the addresses of the outpost's replicas by slot, this one and removed ones included.
func (r *Replica) Peers() []network.Replica { return r.Network.Outposts[r.Home].Replicas }

// Self is this replica's addresses. Bind them through network.ListenAddress.
func (r *Replica) Self() network.Replica { return r.Peers()[r.Slot] }

// Name is how people refer to the replica, such as "mars/2".
func (r *Replica) Name() string { return r.Network.ReplicaName(r.Home, r.Slot) }

// MissionTime is what this replica's wall clock shows, in mission time.
func (r *Replica) MissionTime(wall time.Time) entry.Time { return r.Anchor.At(wall, r.Network.Speed) }
