package vault

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
)

const (
	// extentBytes is the most that an upload holds in memory.
	extentBytes = 4 << 20
	// recentLines is how many files and extents a manifest may list, in 100 KB, before the files that have not changed settle.
	recentLines = 1024
	// mostResent is how many extents' worth one upload may send again to merge them, though it finishes a file that it has begun.
	// That spreads the work on a vault of an earlier format over many snapshots.
	mostResent = 256
)

// uploadPlan says what an upload may rely on.
type uploadPlan struct {
	lineage, number uint64
	// bases are the snapshots whose extents may be used again, the best first. Nobody may prune them before the upload has ended.
	bases []SnapshotName
	// avoid lists extents that are damaged.
	avoid []string
	// trustOrigin skips reading what a base has from the same copy of a file, or with the same sums.
	trustOrigin bool
	// trustShards skips looking whether the shards still have what the base lists.
	trustShards bool
	extentBytes int64
	// word is the operator's last (losses.go). losses has what is known to be lost, beside what the base lists.
	word   uint64
	losses Losses
}

// upload sends a snapshot, an extent at a time. Of the bytes that a base has in the same place of the same file, it sends only those that it merges.
// It changes no object, so a crash leaves the earlier snapshots whole.
type upload struct {
	uploadPlan
	vault *Vault
	held  *raftgroup.HeldSnapshot
	// sharded says that the snapshot is of format 7, so that nothing which can't read shards still works on the vault.
	sharded bool
	// base is the best that could be read, and is empty if there is none. recent has its Files by name.
	base       manifest
	recent     map[string]file
	sameOrigin bool
	// crowded says that the base lists enough for files to settle.
	crowded bool
	loose   *stock

	// waiting has the files of the shards that have not been begun, in order of shard.
	waiting []raftgroup.HeldFile
	shard   *shardUpload
	file    *fileUpload
	next    manifest
	lines   int64
	buf     []byte
	// sent counts all bytes, and resent those that a base had.
	sent, resent int64
	// denied is the last read that no copy has given the bytes for.
	denied disk.ColdRead
}

// shardUpload is an upload's progress in one shard.
type shardUpload struct {
	*stock
	files []raftgroup.HeldFile
	// unread is the base's list while there has been no need to read it, and passed has the files that it is sure to match.
	unread *settled
	passed []raftgroup.HeldFile
	// earlier has the files of the base's list once it has been read, and settled those of the new one.
	earlier map[string]file
	settled []file
}

func (v *Vault) newUpload(plan uploadPlan, held *raftgroup.HeldSnapshot) (*upload, error) {
	u := &upload{uploadPlan: plan, vault: v, held: held, recent: map[string]file{}}
	u.next = manifest{Term: held.Point.Term, Origin: []byte(held.Origin)}
	u.sharded = slices.ContainsFunc(held.Files, func(f raftgroup.HeldFile) bool { return f.Extents.Bytes > 0 })
	u.waiting = slices.SortedStableFunc(slices.Values(held.Files), func(a, b raftgroup.HeldFile) int { return cmp.Compare(u.homeOf(a), u.homeOf(b)) })
	u.loose = u.newStock(loose)
	u.shard = &shardUpload{stock: u.loose, files: []raftgroup.HeldFile{held.Description}}
	if err := u.loose.list(); err != nil {
		return nil, err
	}
	for _, name := range plan.bases {
		base, err := v.getManifest(name)
		if damaged(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if u.loose.offer(base.extents()...); u.base.Files == nil {
			u.base, u.sameOrigin = *base, held.Origin != "" && string(base.Origin) == held.Origin
			u.crowded = int64(len(base.Files)+len(extentsOf(base.Files[1:]))) > u.mostLines()
			for _, f := range base.Files[1:] {
				u.recent[f.Name] = f
			}
		}
	}
	u.next.Word = max(u.base.Word, plan.word)
	return u, nil
}

// givesUp reports whether the upload may list new losses.
func (u *upload) givesUp() bool { return u.word > u.base.Word }

// mostLines is lower where extents are small, as in tests.
func (u *upload) mostLines() int64 {
	return min(max(u.extentBytes*recentLines/extentBytes, 16), recentLines)
}

func (u *upload) homeOf(f raftgroup.HeldFile) shard {
	if !u.sharded || f.Name == "" {
		return loose
	}
	return shardOf(f.Name)
}

// step reads or sends at most one extent or list. The last step sends the manifest.
// A step that fails may be tried again, unless the error is damage.
func (u *upload) step() (done bool, err error) {
	for err == nil {
		switch s, f := u.shard, u.file; {
		case f != nil && len(f.cuts) == 0:
			err = u.endFile()
		case f != nil && f.trusted && f.cuts[0].asBefore() && u.stockOf(f.cuts[0]).usable(f.cuts[0].old[0]):
			f.add(f.cuts[0].old[0], nil)
		case f != nil:
			return false, u.sendCut()
		case s.unread != nil && s.passed == nil:
			return false, u.readSettled()
		case len(s.files) > 0:
			u.beginFile()
		case len(s.settled) > 0:
			return false, u.sendSettled()
		case s.unread != nil:
			u.next.Settled, s.unread = append(u.next.Settled, *s.unread), nil
		case len(u.waiting) > 0:
			if err = u.beginShard(); !u.trustShards {
				return false, err
			}
		default:
			err = u.putManifest()
			return err == nil, err
		}
	}
	return false, err
}

func (u *upload) beginShard() error {
	home := u.homeOf(u.waiting[0])
	s := &shardUpload{stock: u.loose, unread: u.base.settledIn(home)}
	if home != loose {
		if s.stock = u.newStock(home); !u.trustShards && u.base.Files != nil {
			if err := s.list(); err != nil {
				return err
			}
		}
	}
	var marks uint64
	for ; len(u.waiting) > 0 && u.homeOf(u.waiting[0]) == home; u.waiting = u.waiting[1:] {
		f := u.waiting[0]
		if old, recent := u.recent[f.Name]; recent {
			s.files = append(s.files, f)
			s.offer(old.Extents...)
		} else {
			s.passed, marks = append(s.passed, f), marks+markOf(f.Name, contentOf(&f.File))
		}
	}
	if s.unread == nil || s.unread.Sum != marks || !u.trustOrigin || !u.trustShards {
		s.unpass()
	}
	u.shard = s
	return nil
}

// unpass has the base's list read, and all the shard's files looked at.
func (s *shardUpload) unpass() { s.files, s.passed = append(s.files, s.passed...), nil }

// readSettled takes a damaged list for an empty one, whose files are then sent again.
func (u *upload) readSettled() error {
	s := u.shard
	files, err := u.vault.getSettled(s.unread)
	if err == nil {
		s.offer(append(extentsOf(files), s.unread.List)...)
	} else if !damaged(err) {
		return err
	}
	s.unread, s.earlier = nil, map[string]file{}
	for _, f := range files {
		s.earlier[f.Name] = f
	}
	return nil
}

func (u *upload) beginFile() {
	s := u.shard
	source := s.files[0]
	f := &fileUpload{source: source, file: file{Name: source.Name, Sum: source.Sum, Content: contentOf(&source.File)}}
	old, wasSettled := s.earlier[source.Name]
	if !wasSettled {
		old = u.recent[source.Name]
	}
	partial := f.file.Content != 0 && partOf(f.file.Content) == old.Content
	same := f.file.Content != 0 && f.file.Content == old.Content || partial
	f.old = old
	if f.trusted = u.trustOrigin && (same || u.sameOrigin && old.size() <= source.Size); f.trusted {
		f.seen.Size, f.seen.Sum = old.size(), old.Sum
	}
	g := cutting{extentBytes: u.extentBytes, home: s.place, merges: true}
	g.settles = same && (wasSettled || u.crowded) || f.file.Content != 0 && u.lines+source.Size/u.extentBytes > 2*u.mostLines()
	if f.cuts = g.cuts(old.Extents, source.Size); partial || resent(f.cuts) > 0 && u.resent >= mostResent*u.extentBytes {
		g.merges, g.settles = false, g.settles && wasSettled
		f.cuts = g.cuts(old.Extents, source.Size)
	}
	if f.settles = g.settles; f.settles && s.passed != nil {
		s.unpass()
		return
	}
	s.files, u.file, u.resent = s.files[1:], f, u.resent+resent(f.cuts)
}

func (u *upload) stockOf(c cut) *stock {
	if c.place == loose {
		return u.loose
	}
	return u.shard.stock
}

func (u *upload) sendCut() (err error) {
	f := u.file
	// The lost extents take turns to be read again.
	if c := f.cuts[0]; f.trusted && c.asBefore() && c.old[0].lost() && (uint64(u.next.Lost+f.lost)+u.number)%uint64(1+u.base.Lost/retriedLosses) != 0 {
		f.addLost()
		return nil
	}
	if u.buf, err = f.read(u.buf); err != nil {
		return u.goWithout(err)
	}
	e, sent, err := u.stockOf(f.cuts[0]).store(u.buf)
	if u.sent += sent; err == nil {
		f.add(e, u.buf)
	}
	return err
}

// goWithout takes the failure to read a cut, and gives it back unless those bytes are lost. It keeps what can be read of the cut.
func (u *upload) goWithout(err error) error {
	f, source := u.file, &u.file.source.File
	miss, missed := errors.AsType[*disk.ColdRead](err)
	if !missed || !source.MayWait() {
		return err
	}
	known := f.old.hasLost(source, f.at, f.cuts[0].size) || u.losses.Has(source, f.at, f.cuts[0].size)
	_, askedAll := f.source.Content.(*cold.Reader)
	switch {
	case !known && !u.givesUp():
		return err
	case f.split():
	case known || askedAll || *miss == u.denied:
		f.addLost()
	default:
		return err
	}
	return nil
}

func (u *upload) endFile() error {
	f := u.file
	if u.next.Lost += f.lost; f.lost > 0 {
		f.file.Content = partOf(f.file.Content)
	}
	switch {
	case f.lost == 0 && f.seen.Sum != f.source.Sum:
		return f.changed()
	case f.settles:
		u.shard.settled = append(u.shard.settled, f.file)
	default:
		u.next.Files, u.lines = append(u.next.Files, f.file), u.lines+1+int64(len(f.file.Extents))
	}
	u.file = nil
	return nil
}

func (u *upload) sendSettled() error {
	s := u.shard
	slices.SortFunc(s.settled, func(a, b file) int { return cmp.Compare(a.Name, b.Name) })
	data, err := json.Marshal(s.settled)
	if err != nil {
		return err
	}
	list, sent, err := s.store(data)
	if err != nil {
		return err
	}
	next := settled{List: list, Files: len(s.settled)}
	for _, f := range s.settled {
		next.Bytes, next.Sum = next.Bytes+f.size(), next.Sum+markOf(f.Name, f.Content)
	}
	u.next.Settled, u.sent, s.settled = append(u.next.Settled, next), u.sent+sent, nil
	return nil
}

func (u *upload) putManifest() error {
	name := SnapshotName{u.lineage, u.number, u.held.Point.Index, xxh3.Hash(fmt.Append(nil, u.next))}
	as := byte(version)
	if u.sharded {
		as = shardedVersion
	}
	size, err := u.vault.putJSONAs(as, name.String(), u.next)
	u.sent += int64(size)
	return err
}

// foreignBases lists other lineages' snapshots, the best first for a lineage that has none of its own. Only a lineage prunes
// its own objects, and it stops when a later one appears.
func (v *Vault) foreignBases(l Lineage) ([]SnapshotName, error) {
	names, err := list(v, snapshotShelf, "", "", parseSnapshotName)
	var parent, others []SnapshotName
	for i, name := range names {
		switch {
		case name.Lineage == l.ID || i+1 < len(names) && names[i+1].Lineage == name.Lineage:
		case l.Parent != nil && name.Lineage == l.Parent.Lineage:
			parent = append(parent, name)
		default:
			others = append(others, name)
		}
	}
	return append(parent, others...), err
}
