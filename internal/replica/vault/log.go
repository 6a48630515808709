package vault

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// logObjectBytes bounds the entries of a log object, unless it has only one.
const logObjectBytes = 4 << 20

// mark is an index that is known to be committed, and the ledger's digest there. In a backup, the number of the Add stands for the digest.
type mark struct{ Index, Digest uint64 }

// logName names an object with the committed entries from first to last. It was written under a
// mark at or after last. Objects may overlap, since a deposed shipper's may land late.
type logName struct {
	lineage     uint64
	mark        mark
	first, last uint64
	// unused counts the object's entries after last, which are past the parting of the lineage that reads it.
	unused uint64
}

// upTo gives the part of the object up to an index.
func (n logName) upTo(index uint64) logName {
	if n.last > index {
		n.last, n.unused = index, n.unused+n.last-index
	}
	return n
}

func (n logName) String() string {
	return logShelf + join(n.lineage, n.mark.Index, n.mark.Digest, n.first, n.last+n.unused)
}

func parseLogName(text string) (n logName, ok bool) {
	ok = split(text, &n.lineage, &n.mark.Index, &n.mark.Digest, &n.first, &n.last)
	return n, ok && 0 < n.first && n.first <= n.last
}

// listLog lists a lineage's objects whose marks are at or after an index, in order of their first entries.
func (v *Vault) listLog(lineage, fromMark uint64) ([]logName, error) {
	names, err := list(v, logShelf, join(lineage), join(lineage, fromMark), parseLogName)
	slices.SortStableFunc(names, func(a, b logName) int { return cmp.Compare(a.first, b.first) })
	return names, err
}

// reach is how far objects, in order of their first entries, continue a log that ends at an index.
func reach(names []logName, index uint64) uint64 {
	for _, n := range names {
		if n.first <= index+1 {
			index = max(index, n.last)
		}
	}
	return index
}

// tailName names an object with the entries that a disk had after its commit index. Only a backup has any.
type tailName struct {
	lineage uint64
	// last is the tail's last entry, and after is the entry before its first.
	last, after raftlog.Point
}

func (n tailName) String() string {
	return tailShelf + join(n.lineage, n.last.Term, n.last.Index, n.after.Term, n.after.Index)
}

func parseTailName(text string) (n tailName, ok bool) {
	ok = split(text, &n.lineage, &n.last.Term, &n.last.Index, &n.after.Term, &n.after.Index)
	return n, ok && n.after.Index < n.last.Index
}

func (v *Vault) putEntries(name string, entries []*pb.Entry, earlier ...string) (size int, err error) {
	for _, e := range entries {
		size += len(e.Data) + 16
	}
	buf := v.begin(make([]byte, 0, size+256), name)
	for _, e := range entries {
		buf = wire.Bytes(append(wire.Uint(buf, e.GetTerm()), byte(e.GetType())), e.Data)
	}
	buf = disk.Seal(buf, 0)
	return len(buf), v.put(name, buf, earlier...)
}

func (v *Vault) getEntries(name string, first, last uint64) ([]*pb.Entry, error) {
	in, err := v.getSealed(name)
	if err != nil {
		return nil, err
	}
	var entries []*pb.Entry
	for index := first; index <= last && in.Err() == nil; index++ {
		entries = append(entries, &pb.Entry{Index: new(index), Term: new(in.Uint()), Type: new(pb.EntryType(in.Byte())), Data: in.Bytes()})
	}
	if in.Close() != nil {
		return nil, disk.Corruptf("%s in %s is malformed", name, v)
	}
	return entries, nil
}

func (v *Vault) getLog(n logName) ([]*pb.Entry, error) {
	entries, err := v.getEntries(n.String(), n.first, n.last+n.unused)
	if err != nil {
		return nil, err
	}
	return entries[:n.last+1-n.first], nil
}

func pointOf(e *pb.Entry) raftlog.Point { return raftlog.Point{Term: e.GetTerm(), Index: e.GetIndex()} }
