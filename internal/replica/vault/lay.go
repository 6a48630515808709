package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// ErrNoSnapshot means that a lineage's first snapshot never reached the vault, so nothing of it can be restored.
var ErrNoSnapshot = errors.New("no snapshot")

// Head is how far a lineage goes, by its listings alone.
type Head struct {
	// Restorable says that it has a snapshot. Snapshot is the newest one's index, and the log runs unbroken from there to Index.
	Restorable      bool
	Snapshot, Index uint64
	// Shown is the last index that anything in the vault shows to have been committed.
	Shown uint64
}

// Head reads no object, so it doesn't see damage.
func (v *Vault) Head(lineage uint64) (Head, error) {
	snapshots, log, err := v.survey(lineage)
	h := Head{Shown: shown(snapshots, log)}
	if len(snapshots) > 0 {
		h.Restorable, h.Snapshot, h.Index = true, snapshots[0].Index, reach(log, snapshots[0].Index)
	}
	return h, err
}

// Ends gives each lineage's Head.Shown.
func (v *Vault) Ends() (shipping.Ends, error) {
	lineages, err := v.Lineages()
	ends := shipping.Ends{}
	for _, l := range lineages {
		head, err := v.Head(l.ID)
		if err != nil {
			return nil, err
		}
		ends[l.ID] = head.Shown
	}
	return ends, err
}

func (v *Vault) survey(lineage uint64) (snapshots []SnapshotName, log []logName, err error) {
	if snapshots, err = v.listSnapshots(lineage); err == nil {
		log, err = v.listLog(lineage, 0)
	}
	return snapshots, log, err
}

func shown(snapshots []SnapshotName, log []logName) (index uint64) {
	if len(snapshots) > 0 {
		index = snapshots[0].Index
	}
	for _, n := range log {
		index = max(index, n.last)
	}
	return index
}

// Laid describes a copy that was read from a vault.
type Laid struct {
	// Commit is the copy's last entry that is known to be committed, and Last its last entry of all.
	Commit uint64
	Last   raftlog.Point
	// Shown is as in Head. If it is above Commit, the vault has a gap, and the copy ends before it.
	Shown uint64
	// Damage describes the objects that were passed over. Other objects may have made up for them.
	Damage []error
	// FellBack says that a newer snapshot was passed over. Lacking names the cold files of which no copy has some part.
	FellBack bool
	Lacking  []string
}

// Reader lays out a lineage of one vault or backup. That settles the history, whose bytes may then come from any copy.
type Reader struct {
	*Vault
	Spares *Spares
	// MayLack lets a cold file go without the extents that no copy has, as it always does without those that are recorded as lost.
	MayLack bool
}

// alone reads a vault with no other copy.
func (v *Vault) alone() Reader { return Reader{Vault: v, Spares: new(Spares)} }

// Lay is Reader.Lay with no other copy.
func (v *Vault) Lay(ctx context.Context, lineage uint64, fs vfs.FS, dir string) (Laid, error) {
	return v.alone().Lay(ctx, lineage, fs, dir)
}

// Lay writes all that can be restored of a lineage to dir, as raftgroup.Salvage would have written it.
// It falls back on an older snapshot if the newest is damaged, and then on an ancestor's. If none is whole, the error wraps disk.ErrCorrupt.
func (v Reader) Lay(ctx context.Context, lineage uint64, fs vfs.FS, dir string) (Laid, error) {
	return v.read(ctx, lineage, true, layerIn(fs, dir))
}

// LayLog is Lay without the snapshot's files. That is quick, and enough for raftgroup.Scan.
func (v Reader) LayLog(ctx context.Context, lineage uint64, fs vfs.FS, dir string) (Laid, error) {
	return v.read(ctx, lineage, false, layerIn(fs, dir))
}

// Verify reads all that Lay would, and writes nothing.
func (v *Vault) Verify(ctx context.Context, lineage uint64) (Laid, error) {
	return v.alone().read(ctx, lineage, true, func(raftlog.Point) (layer, error) { return discard{}, nil })
}

// layer is where a copy goes: a raftgroup.Layer.
type layer interface {
	Create(name string) (io.WriteCloser, error)
	Lack(description []byte, names []string) error
	Append(entries []*pb.Entry, committed bool) error
	Finish(description []byte) error
	Abandon() error
}

func layerIn(fs vfs.FS, dir string) func(raftlog.Point) (layer, error) {
	return func(p raftlog.Point) (layer, error) { return raftgroup.NewLayer(fs, dir, p) }
}

type discard struct{}

func (discard) Create(string) (io.WriteCloser, error) { return discard{}, nil }
func (discard) Write(data []byte) (int, error)        { return len(data), nil }
func (discard) Close() error                          { return nil }
func (discard) Append([]*pb.Entry, bool) error        { return nil }
func (discard) Lack([]byte, []string) error           { return nil }
func (discard) Finish([]byte) error                   { return nil }
func (discard) Abandon() error                        { return nil }

func (v Reader) read(ctx context.Context, lineage uint64, withFiles bool, begin func(raftlog.Point) (layer, error)) (Laid, error) {
	snapshots, log, err := v.survey(lineage)
	if err != nil {
		return Laid{}, err
	}
	laid := Laid{Shown: shown(snapshots, log)}
	first := func(snapshots []SnapshotName, log []logName) (found bool, _ error) {
		for _, name := range snapshots {
			r := &reading{fileReading: fileReading{ctx: ctx, Reader: v, name: name}, lineage: lineage, withFiles: withFiles}
			switch err := r.run(log, begin); {
			case err == nil:
				laid = Laid{r.commit, r.last, laid.Shown, append(laid.Damage, r.damage...), len(laid.Damage) > 0, r.lacking}
				return true, nil
			case !damaged(err):
				return false, err
			default:
				laid.Damage = append(laid.Damage, err)
			}
		}
		return false, nil
	}
	found, err := first(snapshots, log)
	if !found && err == nil && len(log) > 0 {
		if snapshots, log, err = v.inherited(lineage, log); err == nil {
			found, err = first(snapshots, log)
		}
	}
	switch {
	case found || err != nil:
		return laid, err
	case len(laid.Damage) == 0:
		return laid, fmt.Errorf("%w of the lineage %x has reached %s", ErrNoSnapshot, lineage, v.Vault)
	}
	return laid, fmt.Errorf("no snapshot in %s is whole: %w", v, laid.Damage[0])
}

// inherited lists the snapshots of a lineage's ancestors that lead to its log, and gives the log with the part that they share
// before it. A restored outpost may serve long before it has sent a snapshot of its own, but the vault still has the one that it
// was restored from. Its own log may begin later than that, if it cut a snapshot while it replayed.
func (v *Vault) inherited(lineage uint64, log []logName) (snapshots []SnapshotName, whole []logName, _ error) {
	lineages, err := v.Lineages()
	if err != nil {
		return nil, nil, err
	}
	shared, begins := uint64(math.MaxUint64), log[0].first
	whole = slices.Clone(log)
	for range lineages {
		i := slices.IndexFunc(lineages, func(l Lineage) bool { return l.ID == lineage })
		if i < 0 || lineages[i].Parent == nil {
			break
		}
		lineage, shared = lineages[i].Parent.Lineage, min(shared, lineages[i].Parent.Index)
		theirs, before, err := v.survey(lineage)
		if err != nil {
			return nil, nil, err
		}
		snapshots = append(snapshots, slices.DeleteFunc(theirs, func(s SnapshotName) bool { return s.Index > shared })...)
		for _, n := range before {
			if n.first < begins && n.first <= shared {
				whole = append(whole, n.upTo(shared))
			}
		}
	}
	slices.SortStableFunc(whole, func(a, b logName) int { return cmp.Compare(a.first, b.first) })
	return slices.DeleteFunc(snapshots, func(s SnapshotName) bool { return s.Index >= begins || reach(whole, s.Index) < begins }), whole, nil
}

// reading reads one snapshot and the log after it.
type reading struct {
	fileReading
	// lineage is the one that is read. The snapshot may be an ancestor's.
	lineage   uint64
	withFiles bool
	to        layer
	// left has the files that stay in the vault.
	left map[string]bool

	last   raftlog.Point
	commit uint64
	damage []error
}

func (r *reading) run(log []logName, begin func(raftlog.Point) (layer, error)) error {
	err := r.open()
	if err != nil {
		return err
	}
	r.last = raftlog.Point{Term: r.manifest.Term, Index: r.name.Index}
	if r.to, err = begin(r.last); err != nil {
		return err
	}
	if r.withFiles {
		var m *manifest
		if m, err = r.wanted(r.manifest, r.description); err == nil {
			err = r.layFiles(m, r.create)
		}
	}
	if err == nil && len(r.lacking) > 0 {
		err = r.to.Lack(r.description, r.lacking)
	}
	if err == nil {
		err = r.layLog(log)
	}
	if r.commit = r.last.Index; err == nil {
		err = r.layTail()
	}
	if err != nil {
		return errors.Join(err, r.to.Abandon())
	}
	return r.to.Finish(r.description)
}

func (r *reading) create(name string) (io.WriteCloser, error) {
	if r.left[name] {
		return nil, nil
	}
	return r.to.Create(name)
}

// layTail adds the best tail that continues the committed log: the one whose last entry has the highest term, and then the longest.
func (r *reading) layTail() error {
	tails, err := list(r.Vault, tailShelf, join(r.lineage), "", parseTailName)
	if err != nil {
		return err
	}
	for _, tail := range slices.Backward(tails) {
		if tail.after.Index > r.commit || tail.last.Index <= r.commit {
			continue
		}
		entries, err := r.getEntries(tail.String(), tail.after.Index+1, tail.last.Index)
		if err != nil {
			return err
		}
		at, skip := tail.after, r.commit-tail.after.Index
		if skip > 0 {
			at = pointOf(entries[skip-1])
		}
		if at == r.last {
			r.last = tail.last
			return r.to.Append(entries[skip:], false)
		}
	}
	return nil
}
