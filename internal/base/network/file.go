package network

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"meridian.example/meridian/internal/base/entry"
)

// fileVersion is the version of the network file. A file without one has version 1.
const fileVersion = 1

type networkFile struct {
	Version  int           `toml:"version"`
	ID       string        `toml:"id,omitempty"`
	Speed    *float64      `toml:"speed"`
	Genesis  *time.Time    `toml:"genesis,omitempty"`
	Format   int           `toml:"format,omitempty"`
	Currency string        `toml:"currency,omitempty"`
	Emulator *emulatorFile `toml:"emulator,omitempty"`
	Outposts []outpostFile `toml:"outpost"`
	Links    []linkFile    `toml:"link,omitempty"`
}

type emulatorFile struct {
	Control string `toml:"control"`
}

type outpostFile struct {
	Name        string            `toml:"name"`
	Lead        duration          `toml:"lead"`
	DayClose    TimeOfDay         `toml:"day_close,omitempty"`
	Count       *int              `toml:"replicas,omitempty"`
	Buildings   []string          `toml:"buildings,omitempty"`
	Receiver    string            `toml:"receiver,omitempty"`
	Receivers   map[string]string `toml:"receivers,omitempty,inline"`
	Vault       string            `toml:"vault,omitempty"`
	Archive     string            `toml:"archive,omitempty"`
	Disk        *diskSize         `toml:"disk,omitempty"`
	Memory      *size             `toml:"memory,omitempty"`
	Incarnation entry.Incarnation `toml:"incarnation,omitempty"`
	Edition     Edition           `toml:"edition,omitempty"`
	Retired     bool              `toml:"retired,omitempty"`
	Replicas    []replicaFile     `toml:"replica,omitempty"`
}

type replicaFile struct {
	API      string `toml:"api"`
	Raft     string `toml:"raft"`
	Link     string `toml:"link"`
	Building string `toml:"building,omitempty"`
	Removed  bool   `toml:"removed,omitempty"`
}

type linkFile struct {
	Between []string  `toml:"between,omitempty"`
	From    string    `toml:"from"`
	To      string    `toml:"to"`
	Delay   *duration `toml:"delay"`
	Jitter  duration  `toml:"jitter"`
	Rate    *rate     `toml:"rate"`
	Loss    fraction  `toml:"loss"`
	Burst   float64   `toml:"burst,omitempty"`
	Reorder fraction  `toml:"reorder,omitzero"`
	Repeat  fraction  `toml:"repeat,omitzero"`
	Corrupt fraction  `toml:"corrupt,omitzero"`
	Via     string    `toml:"via,omitempty"`
	MTU     int       `toml:"mtu,omitempty"`
}

// Load reads and checks a network file.
func Load(path string) (*Network, error) { return load(path, true) }

// LoadKnown is Load for a process that needs only addresses, and so can pass over the keys of a later release.
func LoadKnown(path string) (*Network, error) { return load(path, false) }

func load(path string, strict bool) (*Network, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	n, err := parse(data, strict)
	if err != nil {
		return nil, fmt.Errorf("network file %s: %w", path, err)
	}
	return n, nil
}

// Parse reads and checks the text of a network file. Unknown keys are errors.
func Parse(data []byte) (*Network, error) { return parse(data, true) }

func parse(data []byte, strict bool) (*Network, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	// Check the version first, so that a later version's new keys are not reported as
	// misspellings.
	head := struct{ Version int }{fileVersion}
	if err := toml.Unmarshal(data, &head); err != nil {
		return nil, explain(err)
	}
	if head.Version != fileVersion {
		return nil, fmt.Errorf("it has version %d and this release reads %d; run the release that wrote it, or a later one", head.Version, fileVersion)
	}
	var f networkFile
	decoder := toml.NewDecoder(bytes.NewReader(data))
	if strict {
		decoder.DisallowUnknownFields()
	}
	if err := decoder.Decode(&f); err != nil {
		return nil, explain(err)
	}
	n, err := f.network()
	if err != nil {
		return nil, err
	}
	if err := n.Check(); err != nil {
		return nil, err
	}
	return n, nil
}

func (f *networkFile) network() (*Network, error) {
	n := &Network{ID: f.ID, Speed: f.speed(), Format: f.Format, Currency: Currency(f.Currency)}
	if f.Genesis != nil {
		n.Genesis = f.Genesis.UTC()
	}
	if f.Emulator != nil {
		n.Emulator = &Emulator{Control: f.Emulator.Control}
	}
	for _, o := range f.Outposts {
		replicas, err := o.replicas()
		if err != nil {
			return nil, fmt.Errorf("outpost %q: %w", o.Name, err)
		}
		if o.Retired {
			o.Edition = Retired
		}
		n.Outposts = append(n.Outposts, Outpost{
			Name: o.Name, Lead: o.Lead.v, DayClose: o.DayClose, Replicas: replicas, Receiver: o.Receiver, Receivers: receiversFrom(o.Receivers), Vault: o.Vault, Memory: o.Memory.bytes(),
			Archive: o.Archive, Disk: (*size)(o.Disk).bytes(),
			Incarnation: o.Incarnation, Edition: o.Edition,
		})
	}
	for i, l := range f.Links {
		links, err := l.links(n)
		if err != nil {
			return nil, fmt.Errorf("link %d: %w", i+1, err)
		}
		n.Links = append(n.Links, links...)
	}
	return n, nil
}

// speed defaults to 1 in a file that only production can use: one that has
// addresses and no emulator.
func (f *networkFile) speed() float64 {
	switch {
	case f.Speed != nil:
		return *f.Speed
	case f.Emulator == nil && len(f.Outposts) > 0 && len(f.Outposts[0].Replicas) > 0:
		return 1
	}
	return DefaultSpeed
}

func (o outpostFile) replicas() ([]Replica, error) {
	count := 3
	switch {
	case o.Count != nil && len(o.Replicas) > 0:
		return nil, errors.New("give a number of replicas or list them, not both")
	case o.Buildings != nil && len(o.Replicas) > 0:
		return nil, errors.New("give buildings or list the replicas, not both; a listed replica has a building of its own")
	case o.Buildings != nil && (len(o.Buildings) < 1 || len(o.Buildings) > MaxReplicas):
		return nil, fmt.Errorf("buildings has %d names; give one for each of 1 to %d replicas", len(o.Buildings), MaxReplicas)
	case o.Buildings != nil && o.Count != nil && *o.Count != len(o.Buildings):
		return nil, fmt.Errorf("replicas is %d and buildings has %d names; give one for each replica", *o.Count, len(o.Buildings))
	case o.Buildings != nil:
		return InBuildings(o.Buildings...), nil
	case o.Count != nil && (*o.Count < 1 || *o.Count > MaxReplicas):
		return nil, fmt.Errorf("replicas is %d; use 3 or 5", *o.Count)
	case o.Count != nil:
		count = *o.Count
	case len(o.Replicas) > 0:
		count = len(o.Replicas)
	}
	replicas := make([]Replica, count)
	for slot, r := range o.Replicas {
		replicas[slot] = Replica(r)
	}
	return replicas, nil
}

func (f linkFile) links(n *Network) ([]Link, error) {
	if f.Between != nil {
		if len(f.Between) != 2 || f.From != "" || f.To != "" || f.Via != "" {
			return nil, errors.New("between takes two outposts, and stands in for from and to; with via, write each direction apart")
		}
		f.From, f.To = f.Between[0], f.Between[1]
	}
	from, err := n.Outpost(f.From)
	if err != nil {
		return nil, err
	}
	to, err := n.Outpost(f.To)
	if err != nil {
		return nil, err
	}
	if f.Delay == nil || f.Rate == nil {
		return nil, errors.New("it needs a delay and a rate")
	}
	there := Link{
		From: from, To: to, Delay: f.Delay.v, Jitter: f.Jitter.v, Rate: f.Rate.v,
		Loss: f.Loss.v, Burst: f.Burst, Reorder: f.Reorder.v, Repeat: f.Repeat.v, Corrupt: f.Corrupt.v, Via: f.Via, MTU: f.MTU,
	}
	if f.Between == nil {
		return []Link{there}, nil
	}
	back := there
	back.From, back.To = to, from
	return []Link{there, back}, nil
}

// Marshal writes the text that Parse reads.
func (n *Network) Marshal() ([]byte, error) {
	f := networkFile{Version: fileVersion, ID: n.ID, Speed: &n.Speed, Format: n.Format, Currency: string(n.Currency)}
	if !n.Genesis.IsZero() {
		f.Genesis = &n.Genesis
	}
	if n.Emulator != nil {
		f.Emulator = &emulatorFile{Control: n.Emulator.Control}
	}
	for _, o := range n.Outposts {
		out := outpostFile{Name: o.Name, Lead: duration{o.Lead}, DayClose: o.DayClose, Receiver: o.Receiver, Receivers: o.receiversFile(), Vault: o.Vault, Memory: sizeOf(o.Memory), Incarnation: o.Incarnation}
		out.Archive, out.Disk = o.Archive, (*diskSize)(sizeOf(o.Disk))
		if out.Retired = o.Edition == Retired; !out.Retired {
			out.Edition = o.Edition
		}
		for _, r := range o.Replicas {
			out.Replicas = append(out.Replicas, replicaFile(r))
		}
		f.Outposts = append(f.Outposts, out)
	}
	for _, l := range n.Links {
		f.Links = append(f.Links, linkFile{
			From: n.Name(l.From), To: n.Name(l.To), Delay: &duration{l.Delay}, Jitter: duration{l.Jitter}, Rate: &rate{l.Rate},
			Loss: fraction{l.Loss}, Burst: l.Burst, Reorder: fraction{l.Reorder}, Repeat: fraction{l.Repeat}, Corrupt: fraction{l.Corrupt}, Via: l.Via, MTU: l.MTU,
		})
	}
	return toml.Marshal(f)
}
