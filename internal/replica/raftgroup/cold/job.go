package cold

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Donor is somewhere that may have what a replica lacks.
type Donor struct {
	Name string
	// Ask must give nil if there is no answer, and no bytes if the answer is that they are not there.
	Ask transfer.Donor
	// Chunk is the most to ask for at once, or 0 for a whole extent. No more than that then queues ahead of a payment.
	Chunk int64
	// Whole says that it has all of its own snapshot's files.
	Whole bool
}

// writeBytes is the most that is written before the disk is told to begin on it.
const writeBytes = 256 << 10

var errNoDonor = errors.New("no other copy has the extent")

// A job fetches one extent. It writes the bytes as they come, which does no harm: nobody is given them until all have the sum.
type job struct {
	filler *Filler
	spot   spot
	urgent bool

	donors []Donor
	data   []byte
	// denied says that a Whole donor doesn't have the bytes, and misled that one gave others.
	denied, misled bool
}

func (j *job) start() {
	f := j.filler
	if j.spot.dropped.Load() || f.FS.has(j.spot) {
		f.ended(j, nil)
		return
	}
	j.donors = f.Donors(j.spot.Archived)
	// A donor that hangs then costs its patience once for each file, and not for each extent.
	if i := slices.IndexFunc(j.donors, func(d Donor) bool { return d.Name == f.served.donor }); i > 0 && (f.served.file == j.spot.file || j.urgent) {
		j.donors[0], j.donors[i] = j.donors[i], j.donors[0]
	}
	j.data = make([]byte, 0, j.spot.part().Size)
	j.ask()
}

func (j *job) ask() {
	if len(j.donors) == 0 {
		j.filler.ended(j, errNoDonor)
		return
	}
	donor, p := j.donors[0], j.spot.part()
	p.Offset, p.Size = p.Offset+int64(len(j.data)), p.Size-int64(len(j.data))
	if donor.Chunk > 0 {
		p.Size, p.Sum = min(p.Size, donor.Chunk), 0
	}
	donor.Ask(p, func(data []byte) {
		switch {
		case j.spot.dropped.Load():
			j.filler.ended(j, nil)
		case int64(len(data)) != p.Size:
			j.denied = j.denied || donor.Whole && data != nil
			j.nextDonor()
		default:
			j.take(p.Offset, data)
		}
	})
}

func (j *job) nextDonor() {
	j.donors, j.data = j.donors[1:], j.data[:0]
	j.ask()
}

func (j *job) take(offset int64, data []byte) {
	f, whole := j.filler, j.spot.part()
	j.data = append(j.data, data...)
	last := int64(len(j.data)) == whole.Size
	if last && !j.spot.Holds(whole.Offset, j.data) {
		j.misled = j.misled || j.donors[0].Whole
		j.nextDonor()
	} else if err := j.write(offset, data); err != nil {
		f.ended(j, err)
	} else if !last {
		j.ask()
	} else {
		f.served.file, f.served.donor = j.spot.file, j.donors[0].Name
		if !j.spot.Archived {
			f.FS.note(j.spot, absent, present)
		}
		f.ended(j, nil)
	}
}

// write hands the bytes to the disk at once, since a large sync would stall the Raft log's.
func (j *job) write(offset int64, data []byte) error {
	if p := j.spot.part(); j.spot.Archived && int64(len(j.data)) == p.Size {
		return j.filler.FS.cache.put(p, j.data)
	} else if j.spot.Archived {
		return nil
	}
	return j.withFile(func(out vfs.File) error {
		for piece := range slices.Chunk(data, writeBytes) {
			if _, err := out.WriteAt(piece, offset); err != nil {
				return err
			}
			offset += int64(len(piece))
			if _, err := out.SyncTo(offset); err != nil {
				return err
			}
		}
		return nil
	})
}

func (j *job) sync() error {
	base := j.filler.FS.FS
	if err := j.withFile(vfs.File.Sync); err != nil {
		return err
	}
	return disk.SyncDir(base, base.PathDir(j.spot.path))
}

// withFile opens the file under the lock that Remove and Create take first, so it never makes one again or writes to its successor.
func (j *job) withFile(use func(vfs.File) error) error {
	c := j.filler.FS
	c.mu.Lock()
	if j.spot.dropped.Load() {
		c.mu.Unlock()
		return nil
	}
	out, err := c.FS.OpenReadWrite(j.spot.path, vfs.WriteCategoryUnspecified)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	return errors.Join(use(out), out.Close())
}
