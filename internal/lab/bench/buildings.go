package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
)

func (o *Options) checkBuildings(n *network.Network) error {
	if len(o.Buildings) > network.MaxReplicas {
		return fmt.Errorf("%w: --buildings takes at most %d names", ErrUsage, network.MaxReplicas)
	}
	if err := lab.CheckFault(n, "distance", n.Name(0), o.Distance.String()); err != nil {
		return fmt.Errorf("%w: %w", ErrUsage, err)
	}
	return nil
}

func (r *rig) setDistance() error {
	if r.options.Distance == 0 {
		return nil
	}
	return r.eachOutpost(func(home entry.Outpost) error {
		_, err := r.fault("distance", r.network.Name(home), r.options.Distance.String())
		return err
	})
}

// interruptBuilding is interrupt for the whole building of an outpost's leader, if it names one.
func (r *rig) interruptBuilding(home entry.Outpost, action, undo string, lasting time.Duration) error {
	leader, err := r.lab.Leader(r.ctx, home)
	if err != nil {
		return err
	}
	building := r.network.Outposts[home].Replicas[leader.Slot].Building
	if building == "" {
		return r.interrupt(home, action, undo, lasting)
	}
	target := r.network.Name(home) + "@" + building
	if err := r.faults(action, target); err != nil {
		return err
	}
	r.say("%s %s, with the leader", action, target)
	r.sleep(lasting)
	return r.faults(undo, target)
}

// timeSync is the median time to overwrite a page and sync it, beside the network's data.
func (r *rig) timeSync() (_ time.Duration, err error) {
	f, err := os.CreateTemp(filepath.Dir(r.lab.Replicas()[0].Dir), "sync")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, f.Close(), os.Remove(f.Name())) }()
	page, took := make([]byte, 4096), make([]time.Duration, 101)
	for i := range took {
		start := time.Now()
		if _, err := f.WriteAt(page, 0); err != nil {
			return 0, err
		}
		if err := f.Sync(); err != nil {
			return 0, err
		}
		took[i] = time.Since(start)
	}
	return median(took), nil
}
