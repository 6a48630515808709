package lab

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/replica/folder"
)

// Options say what Start runs. Only Dir is required. On a network that is
// there already, zero values keep what it has.
type Options struct {
	Dir string
	// Network gives the outposts and links; its addresses are ignored. The default
	// is the reference network, scaled to Outposts and Replicas if those are set.
	Network            *network.Network
	Outposts, Replicas int
	Speed              float64
	// Leads gives each outpost its light time to the first as its lead.
	Leads bool
	// Openings are the accounts. The default is the reference workload's.
	Openings iter.Seq2[network.Opening, error]
	// BasePort is the first of a run of loopback ports. The default is ports that the kernel picks.
	BasePort int
	// Seed drives the emulator's losses. The default is a random one.
	Seed uint64
	// Binary is the meridian program. The default is the running program.
	Binary string
	// Env is added to the environment of every process.
	Env []string
	// NoVaults leaves an outpost without a vault unless its network names one.
	NoVaults bool
	// Detach lets the network outlive this process.
	Detach bool
}

// DefaultOpenings are the 60,000 accounts of the reference workload, shared among n's outposts.
func DefaultOpenings(n *network.Network) iter.Seq2[network.Opening, error] {
	return network.Listed(workload.NewPopulation(workload.Config{Outposts: len(n.Outposts)}).Openings())
}

// Plan is the network that Start would make in an empty folder, before it has addresses.
func (o Options) Plan() (*network.Network, error) { return o.plan(nil) }

// plan is the network that o asks for. was is the one in the folder, or nil.
func (o Options) plan(was *network.Network) (*network.Network, error) {
	var n *network.Network
	switch reference := network.Reference(); {
	case o.Network != nil:
		n = o.Network.Clone()
	case was != nil && o.Outposts == 0 && o.Replicas == 0:
		n = was.Clone()
	default:
		n = network.Scaled(cmp.Or(o.Outposts, len(reference.Outposts)), cmp.Or(o.Replicas, len(reference.Outposts[0].Replicas)))
	}
	n.Speed = cmp.Or(o.Speed, n.Speed)
	n.Emulator = &network.Emulator{}
	for i := range n.Outposts {
		n.Outposts[i].Receiver, n.Outposts[i].Receivers = "", nil // the emulator's process runs them
		if n.Outposts[i].Vault == "" && !o.NoVaults {
			n.Outposts[i].Vault = defaultVault(n.Outposts[i].Name)
		}
	}
	if err := n.Check(); err != nil {
		return nil, err
	}
	if o.Leads {
		n.LeadByLightTime(0)
	}
	return n, nil
}

// prepare makes the network's folders, or brings them into line with o.
func prepare(o Options) (*Lab, error) {
	admin, err := folder.LoadAdmin(o.Dir)
	if err == nil {
		return resume(admin, o)
	}
	if !errors.Is(err, folder.ErrNoNetwork) {
		return nil, err
	}
	n, err := o.Plan()
	if err != nil {
		return nil, err
	}
	if err := Place(n, o.BasePort); err != nil {
		return nil, err
	}
	if err := checkPorts(n); err != nil {
		return nil, err
	}
	if err := checkVaultsUnused(o.Dir, n); err != nil {
		return nil, err
	}
	if o.Openings == nil {
		o.Openings = DefaultOpenings(n)
	}
	if admin, err = folder.Create(o.Dir, n, o.Openings); err != nil {
		return nil, err
	}
	l := attach(admin)
	if err := createVaults(l.root, l.Network, nil); err != nil {
		return nil, err
	}
	// This first copy gives `restore-old` something to put back, and the clock a time to start from.
	for _, r := range l.Replicas() {
		if err := saveCopy(r); err != nil {
			return nil, err
		}
	}
	return l, l.holdClock()
}

func resume(admin *folder.Admin, o Options) (*Lab, error) {
	l, was := attach(admin), admin.Network
	if err := l.checkResumable(o); err != nil {
		return nil, err
	}
	// The clock is held at the old speed, in case the network died without being stopped.
	if err := l.holdClock(); err != nil {
		return nil, err
	}
	n, err := o.plan(was)
	if err != nil {
		return nil, err
	}
	for i, had := range was.Outposts {
		if len(n.Outposts) == len(was.Outposts) && n.Outposts[i].Name == had.Name && n.Outposts[i].Listed() != had.Listed() {
			return nil, fmt.Errorf("the network in %s can't take this file: it gives %s %d replicas, and it has %d; use `meridian replica add` or `remove`",
				l.root, had.Name, n.Outposts[i].Listed().Count(), had.Listed().Count())
		}
	}
	n.ID, n.Genesis, n.Format, n.Currency = was.ID, was.Genesis, was.Format, cmp.Or(n.Currency, was.Currency)
	if o.BasePort == 0 {
		err = KeepPorts(n, was)
	} else {
		err = Place(n, o.BasePort)
	}
	if err != nil {
		return nil, err
	}
	if err := checkPorts(n); err != nil {
		return nil, err
	}
	if !reflect.DeepEqual(n, was) {
		if err := admin.SetNetwork(n); err != nil {
			return nil, err
		}
		if err := createVaults(l.root, n, was); err != nil {
			return nil, errors.Join(err, admin.SetNetwork(was))
		}
	}
	l.Network, l.Resumed = admin.Network, true
	return l, admin.WriteAll()
}

func (l *Lab) checkResumable(o Options) error {
	if l.Network.Emulator == nil {
		return fmt.Errorf("%s holds a production network; start each of its replicas with `meridian node`", l.root)
	}
	for _, e := range l.Network.Endpoints() {
		if !network.IsLoopback(*e.Address) {
			return fmt.Errorf("%s holds a network for separate machines (%s is %s); start its parts with `meridian node` and `meridian emulator`", l.root, e.What, *e.Address)
		}
	}
	if l.Running() {
		return fmt.Errorf("%w in %s; `meridian status` shows it, and `meridian down` stops it", ErrRunning, l.root)
	}
	if o.Openings == nil {
		return nil
	}
	given, err := folder.CollectOpenings(l.Network, o.Openings)
	if err != nil {
		return err
	}
	had, err := l.Admin.Openings()
	if err == nil && !slices.Equal(given, had) {
		err = fmt.Errorf("the network in %s began with other accounts, and its history can't change; resume it without naming any, or choose another --dir", l.root)
	}
	return err
}
