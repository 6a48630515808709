package finding

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// Log is the log of details. Package query documents the methods.
type Log interface {
	DetailsPages() int64
	ScanDetails(first, end int64, visit func(page int64, d *entry.Details)) (sum uint64, _ error)
}

const (
	// defaultSourcePages is how much a search reads for each candidate. More would make segments larger, and false candidates likelier.
	defaultSourcePages = 4
	// One call of Candidates gives about so many pages, and opens so many segments. Each keeps a core for about 20 ms.
	callPages, callSegments = 1024, 400
)

// Index is the index of one log. Searches are safe beside Build.
type Index struct {
	fs          vfs.FS
	dir         string
	sourcePages int64

	// mu guards the fields below, which only Build and Close change. A search holds it while it reads the open segment.
	mu sync.RWMutex
	// whole counts the segments that are known to be of this log. The open one follows those, and has no file until its first run.
	whole int64
	open  segment

	// damaged is the lowest segment that a search could not read.
	damaged struct {
		sync.Mutex
		segment *int64
	}
}

// New reads nothing. Only tests set sourcePages.
func New(fs vfs.FS, dir string, sourcePages int64) *Index {
	return &Index{fs: fs, dir: dir, sourcePages: cmp.Or(sourcePages, defaultSourcePages)}
}

func (x *Index) runPages() int64     { return runSources * x.sourcePages }
func (x *Index) segmentPages() int64 { return segmentRuns * x.runPages() }

// Close must not run beside Build.
func (x *Index) Close() error { return x.restartAt(0) }

// restartAt drops the open segment, and has the index go on after so many whole ones.
func (x *Index) restartAt(whole int64) (err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.open.file != nil {
		err = x.open.file.Close()
	}
	x.whole, x.open = whole, segment{}
	return err
}

// Build does a few milliseconds of work, or a tenth of a second at a segment's end, and reports whether more may wait.
// It may be called again after an error. One goroutine at a time may call it.
func (x *Index) Build(log Log) (more bool, err error) {
	if k := x.takeDamaged(); k != nil && *k <= x.whole {
		if err := x.restartAt(*k); err != nil {
			return false, err
		}
		return true, x.fs.RemoveAll(x.fs.PathJoin(x.dir, segmentName(*k)))
	}
	pages, end := log.DetailsPages(), (x.whole+1)*x.segmentPages()
	if x.open.file == nil {
		if sum, found := x.earlierSum(); found && pages >= end {
			if ours, err := sumBefore(log, end); err != nil {
				return false, err
			} else if sum == ours {
				return true, x.restartAt(x.whole + 1)
			}
		}
	}
	if len(x.open.runs) == segmentRuns {
		return true, x.seal(log, end)
	}
	first := x.whole*x.segmentPages() + int64(len(x.open.runs))*x.runPages()
	if pages < first+x.runPages() {
		return false, nil
	}
	return true, x.addRun(log, first)
}

// earlierSum gives the sum of the next segment, if an earlier start has left that whole. It may be of a log that a restore has replaced.
func (x *Index) earlierSum() (_ uint64, found bool) {
	s, err := openSegment(x.fs, x.dir, x.whole)
	return s.sum, err == nil && s.file.Close() == nil
}

func sumBefore(log Log, end int64) (uint64, error) {
	return log.ScanDetails(end-1, end, func(int64, *entry.Details) {})
}

func (x *Index) seal(log Log, end int64) error {
	sum, err := sumBefore(log, end)
	if err != nil {
		return err
	}
	if err := x.open.seal(sum); err != nil { // its runs may be damaged, and a file that failed to sync stays failed
		return errors.Join(err, x.restartAt(x.whole))
	}
	return x.restartAt(x.whole + 1)
}

func (x *Index) addRun(log Log, first int64) (err error) {
	hashes := make([][]entry.Account, runSources)
	if _, err := log.ScanDetails(first, first+x.runPages(), func(page int64, d *entry.Details) {
		source := (page - first) / x.sourcePages
		hashes[source] = appendHashes(hashes[source], d)
	}); err != nil {
		return err
	}
	grown := x.open
	if grown.file == nil {
		if err := x.fs.MkdirAll(x.dir, 0o700); err != nil {
			return err
		}
		if grown.file, err = record.Create(x.fs, x.dir, segmentName(x.whole)); err != nil {
			return err
		}
	}
	span, err := grown.writeRun(hashes)
	if err == nil {
		grown.runs = append(slices.Clip(grown.runs), span)
	}
	x.mu.Lock()
	x.open = grown
	x.mu.Unlock()
	if err != nil {
		return errors.Join(err, x.restartAt(x.whole))
	}
	return nil
}

func (x *Index) takeDamaged() (k *int64) {
	x.damaged.Lock()
	defer x.damaged.Unlock()
	k, x.damaged.segment = x.damaged.segment, nil
	return k
}

func (x *Index) noteDamaged(k int64) {
	x.damaged.Lock()
	defer x.damaged.Unlock()
	if x.damaged.segment == nil || k < *x.damaged.segment {
		x.damaged.segment = &k
	}
}

// Candidates gives the pages below a bound that may have a reference, the last first. It stops after some, and gives the bound
// from which to go on. That is 0 at the log's start.
func (x *Index) Candidates(r Reference, below int64) (pages []int64, next int64) {
	// add takes the pages from first to before end, and passes over those between end and the bound.
	add := func(first, end int64) {
		for below = min(below, end); below > first && len(pages) < callPages; {
			below--
			pages = append(pages, below)
		}
	}
	var buf []byte
	for opened := 0; below > 0 && len(pages) < callPages && opened < callSegments; opened++ {
		k := (below - 1) / x.segmentPages()
		start := k * x.segmentPages()
		sources, runs := x.lookUp(k, r.hash(), &buf)
		add(start+runs*x.runPages(), below)
		for _, source := range append(sources, -1) { // the last passes over the rest
			if len(pages) < callPages {
				add(start+max(source, 0)*x.sourcePages, start+(source+1)*x.sourcePages)
			}
		}
	}
	return pages, below
}

// lookUp gives the sources of a segment that have a hash, and how many of its runs that answer covers.
func (x *Index) lookUp(k int64, hash entry.Account, buf *[]byte) (sources []int64, runs int64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	s, err := x.open, error(nil)
	if k > x.whole {
		return nil, 0
	} else if k < x.whole {
		if s, err = openSegment(x.fs, x.dir, k); err == nil {
			defer s.file.Close()
		}
	}
	if err == nil {
		sources, err = s.sources(hash, buf)
	}
	if err != nil {
		x.noteDamaged(k)
		return nil, 0
	}
	return sources, int64(len(s.runs))
}
