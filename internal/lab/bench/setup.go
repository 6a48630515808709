package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
)

// What a replica needs on disk: each payment's history, its key at home, and the log and snapshots.
const (
	historyBytes = 8
	keyBytes     = 32
	replicaBytes = 64 << 20
)

// ErrUsage marks options that don't go together.
var ErrUsage = errors.New("bad options")

func (r *rig) open(s scenario) (err error) {
	o := &r.options
	r.enter("start", "seed %d", o.Seed)
	if err := r.findNetwork(s); err != nil {
		return err
	}
	if err := o.Contacts.Check(r.network); err != nil {
		return err
	}
	if s.prepare != nil {
		if err := s.prepare(r.network); err != nil {
			return err
		}
	}
	payments, outposts := s.payments(r.network), len(r.network.Outposts)
	if o.Shares != nil && len(o.Shares) != outposts {
		return fmt.Errorf("%w: --shares needs one number for each of the %d outposts", ErrUsage, outposts)
	}
	// Live traffic goes on for as long as a scenario takes, so funds go well beyond what it plans.
	r.population = workload.NewPopulation(workload.Config{
		Seed: o.Seed, Accounts: o.Accounts, Outposts: outposts, Shares: o.Shares, Habits: o.Habits, RandomMemos: o.RandomMemos,
		Scattered: o.Scattered, Dormant: o.Dormant, Sizes: o.sizes, Payments: payments + workload.ConjunctionPayments,
	})
	r.names, r.accountsAt, r.checker = r.nameAccounts(), r.population.Accounts, check.New(r.network)
	r.sites, r.growth = make([]site, outposts), make([]growth, outposts)
	if o.Attach == "" {
		err = r.startFresh(s, payments)
	} else {
		err = r.join(payments)
	}
	if err != nil {
		return err
	}
	if err := r.chooseCredit(); err != nil {
		return err
	}
	if err := r.setDistance(); err != nil {
		return err
	}
	notes, err := r.lab.LoadContacts(r.ctx, o.Contacts)
	if err != nil {
		return err
	}
	for _, note := range notes {
		r.caveat("%s", note)
	}
	if err := r.learnTruth(); err != nil {
		return err
	}
	f := &r.report.Figures
	f.add("seed", o.Seed)
	f.add("speed", r.network.Speed)
	f.add("outposts", outposts)
	f.add("replicas", len(r.lab.Replicas()))
	return nil
}

// chooseCredit counts the entries that make the choice among those that must become final.
func (r *rig) chooseCredit() error {
	choices, err := r.lab.SetCredit(r.ctx, r.options.Credit)
	for _, choice := range choices {
		if id, err := r.network.ParseID(choice.Id); err == nil { // it is empty if there has never been a change
			r.sites[id.Stream].raise(id.Number)
		}
	}
	return err
}

func (r *rig) findNetwork(s scenario) (err error) {
	o := &r.options
	switch {
	case o.Attach == "":
		r.network = o.freshNetwork()
		return o.checkBuildings(r.network)
	case s.openings != nil:
		return fmt.Errorf("%w: %s needs a fresh network, and %s holds one already", ErrUsage, s.name, o.Attach)
	case o.shapesNetwork():
		return fmt.Errorf("%w: the network in %s has its outposts, links, speed and ports already; leave those flags out", ErrUsage, o.Attach)
	}
	if r.lab, err = lab.Attach(o.Attach); err != nil {
		return err
	}
	if r.network = r.lab.Network; r.network.Emulator == nil {
		return fmt.Errorf("the network in %s is not emulated, and a benchmark would move its money", o.Attach)
	}
	openings, err := r.lab.Admin.Openings()
	o.Accounts = cmp.Or(o.Accounts, len(openings))
	return err
}

func (r *rig) startFresh(s scenario, payments int64) (err error) {
	o := &r.options
	dir := o.Dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "meridian-"); err != nil {
			return err
		}
		r.closers = append(r.closers, func() { _ = os.RemoveAll(dir) }) // what a failed start leaves
	} else if _, err := folder.LoadAdmin(dir); err == nil {
		return fmt.Errorf("%s holds a network already; choose another --dir, or run `meridian down` and delete it", dir)
	}
	var need, forVaults int64
	for home := range r.outposts() {
		forVaults += 2 * r.diskNeed(home, payments) // a snapshot, and at worst all the log
		need += r.diskNeed(home, payments) * int64(len(r.network.Outposts[home].Replicas))
	}
	if err := checkRoom(dir, need, freeBytes(dir)); err != nil {
		return err
	}
	noVaults := checkRoom(dir, need+forVaults, freeBytes(dir)) != nil
	if noVaults {
		r.caveat("it ran without vaults, since the disk lacks the %.1f GB more that they need", float64(forVaults)/1e9)
	}
	opened := make([]entry.Number, len(r.sites))
	openings := network.Listed(r.population.Openings())
	if s.extra != nil {
		all := append(r.population.Openings(), s.extra(r)...)
		slices.SortFunc(all, func(a, b network.Opening) int { return cmp.Compare(a.Account, b.Account) })
		openings = network.Listed(all)
	}
	if s.openings != nil {
		openings = s.openings(r.network)
	}
	r.say("starting %d outposts at %gx in %s", len(r.sites), r.network.Speed, dir)
	r.lab, err = lab.Start(r.ctx, lab.Options{
		Dir: dir, Network: r.network, BasePort: o.BasePort, Seed: o.Seed, Binary: o.Binary, Detach: o.Keep, NoVaults: noVaults,
		Openings: counted(openings, opened),
	})
	if err != nil {
		return err
	}
	r.network = r.lab.Network
	for home := range r.outposts() {
		r.checker.SoleClient(home, opened[home]+1)
	}
	return r.connect()
}

// counted passes openings on, and counts them by outpost.
func counted(openings iter.Seq2[network.Opening, error], counts []entry.Number) iter.Seq2[network.Opening, error] {
	return func(yield func(network.Opening, error) bool) {
		clear(counts)
		for opening, err := range openings {
			if err == nil {
				counts[opening.Account.Home()]++
			}
			if !yield(opening, err) {
				return
			}
		}
	}
}

// local reports whether the replicas are processes that the rig can kill and restart.
func (r *rig) local() bool { return r.lab.Supervised() }

func (r *rig) newClient(home entry.Outpost, adjust func(*client.Config)) (*client.Client, error) {
	config, err := r.lab.ClientConfig(home)
	if err != nil {
		return nil, err
	}
	config.NoBatching = true
	adjust(&config)
	c, err := client.New(config)
	if err == nil {
		r.closers = append(r.closers, c.Close)
	}
	return c, err
}

func (r *rig) connect() error {
	r.replicas = make([][]*watchedReplica, len(r.sites))
	for home := range r.outposts() {
		patient, err := r.newClient(home, func(c *client.Config) { c.NoBatching = !r.options.Join })
		if err != nil {
			return err
		}
		oneShot, err := r.newClient(home, func(c *client.Config) { c.MaxAttempts = 1 })
		if err != nil {
			return err
		}
		r.clients, r.oneShot = append(r.clients, patient), append(r.oneShot, oneShot)
		for _, described := range r.lab.ReplicasAt(home) {
			pinned, err := r.newClient(home, func(c *client.Config) {
				c.Addresses, c.Pinned, c.MaxAttempts, c.Timeout = []string{described.API}, true, 1, 3*time.Second
			})
			if err != nil {
				return err
			}
			r.replicas[home] = append(r.replicas[home], &watchedReplica{Replica: described, client: pinned})
		}
	}
	return nil
}

func (r *rig) diskNeed(home entry.Outpost, payments int64) int64 {
	return replicaBytes + int64(float64(payments)*(historyBytes+r.options.memoBytes()+keyBytes*r.population.Share(home)))
}

// checkRoom allows for the room below which replicas turn payments away.
func checkRoom(where string, need, free int64) error {
	if need += replica.DefaultLowDisk; need > free {
		return fmt.Errorf("this run needs about %.1f GB of disk, and %s has %.1f GB free; lower --payments, or choose another disk with --dir",
			float64(need)/1e9, where, float64(free)/1e9)
	}
	return nil
}

// freeBytes is the room on the disk that dir is on, or will be on.
func freeBytes(dir string) int64 {
	var stat unix.Statfs_t
	for unix.Statfs(dir, &stat) != nil && dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
	}
	return int64(stat.Bavail) * int64(stat.Bsize) //nolint:unconvert // the types differ between systems
}

// close stops the probes, and deals with a network that the run started.
// After a failure, one in a folder of the caller's choice is kept for its logs.
func (r *rig) close(passed bool) error {
	interrupted := errors.Is(r.err(), context.Canceled)
	r.cancel(nil)
	r.stopProbes()
	var err error
	switch o := &r.options; {
	case r.lab == nil, o.Attach != "", o.Keep && !interrupted:
	case o.Dir != "" && !passed && !interrupted:
		r.say("the stopped network and its logs are in %s", o.Dir)
		err = r.lab.Stop()
	default:
		err = r.lab.Destroy()
	}
	for _, release := range r.closers {
		release()
	}
	return err
}
