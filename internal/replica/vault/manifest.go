package vault

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/disk"
)

// SnapshotName names the manifest of the snapshot at Index. Upload numbers the uploads of a lineage.
// Sum is a hash of the manifest, since an upload that is begun again can come to another.
type SnapshotName struct{ Lineage, Upload, Index, Sum uint64 }

func (n SnapshotName) String() string {
	return snapshotShelf + join(n.Lineage, n.Upload, n.Index, n.Sum)
}

func parseSnapshotName(text string) (n SnapshotName, ok bool) {
	ok = split(text, &n.Lineage, &n.Upload, &n.Index, &n.Sum)
	return n, ok
}

// listSnapshots lists a lineage's manifests, the newest first.
func (v *Vault) listSnapshots(lineage uint64) ([]SnapshotName, error) {
	names, err := list(v, snapshotShelf, join(lineage), "", parseSnapshotName)
	slices.SortFunc(names, func(a, b SnapshotName) int {
		return cmp.Or(cmp.Compare(b.Index, a.Index), cmp.Compare(b.Upload, a.Upload))
	})
	return names, err
}

// manifest lists the objects that make up a snapshot.
type manifest struct {
	Term uint64 `json:"term"`
	// Origin is raftgroup.HeldSnapshot's.
	Origin []byte `json:"origin"`
	// Files begins with the snapshot's description, which has no name. The files that have not changed lately are in Settled, in order of shard.
	Files   []file    `json:"files"`
	Settled []settled `json:"settled,omitempty"`
	// Lost counts the extents that are lost, and Word numbers the last word of an operator's that an upload has acted on (losses.go).
	Lost int    `json:"lost,omitempty"`
	Word uint64 `json:"word,omitempty"`

	// size is that of the object, if it was read from one.
	size int64
}

type file struct {
	Name string `json:"name"`
	// Sum is the CRC-32C that the snapshot has for the file. It shows damage, but doesn't tell two files
	// apart: in a file of checksummed records it depends only on their lengths.
	Sum uint32 `json:"sum"`
	// Content does tell them apart, unless it is 0.
	Content uint64   `json:"content,string,omitempty"`
	Extents []extent `json:"extents"`
}

func (f *file) size() (size int64) {
	for _, e := range f.Extents {
		size += e.Size
	}
	return size
}

// extent is an object with the next bytes of a file. Its name has any shard, the lineage, the upload and the hash of those bytes.
type extent struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

func (e extent) hash() string { return e.Name[max(len(e.Name)-33, 0):] }

// extentName is what a listing says of an extent.
type extentName struct {
	text            string
	lineage, upload uint64
}

func parseExtentName(text string) (n extentName, ok bool) {
	n.text = text
	ok = split(text, &n.lineage, &n.upload, new(uint64), new(uint64))
	return n, ok
}

func (v *Vault) getManifest(name SnapshotName) (*manifest, error) {
	m := new(manifest)
	size, err := v.getJSON(name.String(), m)
	if err != nil {
		return nil, err
	}
	m.size = int64(size)
	if len(m.Files) == 0 || slices.ContainsFunc(m.extents(), func(e extent) bool { return !e.valid() }) ||
		slices.ContainsFunc(m.Settled, func(s settled) bool { return s.List.shard() == loose }) {
		return nil, disk.Corruptf("%s in %s is malformed", name, v)
	}
	return m, nil
}

// extents gives those that the manifest itself names, which include its lists of settled files.
func (m *manifest) extents() []extent {
	all := extentsOf(m.Files)
	for _, s := range m.Settled {
		all = append(all, s.List)
	}
	return all
}

// extentsOf leaves out the lost ones, which are no objects.
func extentsOf(files []file) (all []extent) {
	for _, f := range files {
		all = append(all, f.Extents...)
	}
	return slices.DeleteFunc(all, extent.lost)
}

// bytes adds up the sizes of all the files.
func (m *manifest) bytes() (total int64) {
	for _, f := range m.Files {
		total += f.size()
	}
	for _, s := range m.Settled {
		total += s.Bytes
	}
	return total
}

func (v *Vault) getExtent(e extent) ([]byte, error) {
	data, err := v.get(extentShelf + e.Name)
	if err == nil && (int64(len(data)) != e.Size || hash(data) != e.hash()) {
		err = disk.Corruptf("%s in %s fails its checksum", extentShelf+e.Name, v)
	}
	if damaged(err) {
		return nil, badExtentError{err, e.Name}
	}
	return data, err
}

// badExtentError is damage to the extent of some name.
type badExtentError struct {
	error
	name string
}

func (b badExtentError) Unwrap() error { return b.error }
