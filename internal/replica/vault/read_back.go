package vault

import (
	"log/slog"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/ledger/shipping"
)

const (
	// readBackBytes is read in each second, of the files and of the log. It is the least pace of a replica's own scrub: 180 GB a day.
	readBackBytes = 2 << 20
	// hurriedBytes takes its place for the files after damage has been found.
	hurriedBytes = 32 << 20
	// readBackSteps is the most seconds' worth that a pass over the files takes, so a large vault is read faster.
	// The reads themselves may take as long again, and the pass still ends within a week.
	readBackSteps = 7 * 86400 / 2
	// leastRead is what an object counts for, however small it is.
	leastRead = 128 << 10
	// maxAvoided bounds the replicated state. Further damage is found after the next upload.
	maxAvoided = 32
)

// readBack reads what a restore would need: the newest snapshot, and the log after it.
type readBack struct {
	// rewind has the log after an index sent again.
	rewind func(index uint64)
	log    *slog.Logger

	extentPass
	// objects is the log's, which runs on from start and must reach end. nextEntry is the index from which to go on.
	objects               []logName
	start, end, nextEntry uint64
	// bad has the log objects that are damaged. They stay in the vault until it no longer needs that part of the log.
	bad []logName
	// lost is the site's.
	lost *atomic.Uint64
}

// plan takes in a listing. It finds what is missing at once, and leaves the rest to step.
// The log up to settled was shipped so long ago that even a listing that lags must have it.
func (r *readBack) plan(e *evidence, snapshot SnapshotName, start, settled, end, random uint64) (*shipping.Damage, error) {
	m, err := e.vault.getManifest(snapshot)
	if damaged(err) {
		return &shipping.Damage{What: err.Error()}, nil
	} else if err != nil {
		return nil, err
	}
	if damage, err := r.extentPass.plan(e.vault, m, random); damage != nil || err != nil {
		return damage, err
	}
	if r.nextEntry > r.end {
		r.nextEntry = 0
	}
	r.bad = slices.DeleteFunc(r.bad, func(n logName) bool { return n.last <= start })
	r.objects = slices.DeleteFunc(slices.Clone(e.log), func(n logName) bool { return n.last <= start || slices.Contains(r.bad, n) })
	r.start, r.end = start, end
	if lost := r.lost.Load(); lost != 0 { // a newer snapshot doesn't show that the store keeps the log
		r.lost.Store(max(lost, start+1))
		r.nextEntry = min(r.nextEntry, r.lost.Load())
	}
	r.mendLog(settled)
	return nil, nil
}

// mendLog has the log sent again from its first gap. A gap up to the given index counts as a loss.
func (r *readBack) mendLog(certain uint64) {
	has := reach(r.objects, r.start)
	if has < r.end {
		r.log.Warn("the vault has lost part of the log, which is sent again", "from", has+1)
		r.rewind(has)
	}
	if has < min(certain, r.end) {
		r.lost.Store(has + 1)
	}
}

// step reads a second's worth.
func (r *readBack) step(v *Vault) (*shipping.Damage, error) {
	for budget := int64(readBackBytes); budget > 0; {
		at := slices.IndexFunc(r.objects, func(n logName) bool { return n.last >= r.nextEntry })
		if at < 0 {
			r.nextEntry = max(r.nextEntry, r.end+1)
			break
		}
		object := r.objects[at]
		entries, err := v.getLog(object)
		if damaged(err) {
			r.bad, r.objects = append(r.bad, object), slices.Delete(r.objects, at, at+1)
			r.mendLog(object.last)
			continue
		} else if err != nil {
			return nil, err
		}
		if lost := r.lost.Load(); object.first <= lost && lost <= object.last {
			r.lost.Store(0)
		}
		r.nextEntry, budget = object.last+1, budget-leastRead
		for _, e := range entries {
			budget -= int64(len(e.Data))
		}
	}
	return r.extentPass.step(v)
}
