package cold

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

const (
	// behindJobs extents are fetched at a time, each with one request out. That is all the pacing there is, as for a snapshot.
	// Reads have jobs of their own, so that they never wait behind those.
	behindJobs, urgentJobs = 2, 2
	// maxUrgent bounds the extents that reads have sent for.
	maxUrgent = 256
	// An extent that no donor had is not asked for again within retryPause.
	retryPause = 500 * time.Millisecond
	// Wrong bytes count as none after misledFor. A donor may have retained a file that it never had whole.
	misledFor = time.Minute
	// listEvery is how often the list of files is written while it shrinks. A restart reads again what was finished since.
	listEvery = 5 * time.Second
)

// Config is what a Filler needs. It calls the functions on Loop.
type Config struct {
	FS   *FS
	Loop loop.Loop
	Now  func() time.Duration
	// Donors lists the places to ask for a file that is archived, or is not, the best first.
	Donors func(archived bool) []Donor
	Cache  Cache
	// Rate, if set, caps the bytes a second that no read is waiting for.
	Rate int64
	// MayFill reports whether now is a time for such bytes.
	MayFill func() bool
	// OnDenied is told how long an extent has been wanted in vain, each time that a Whole donor says that it has no such bytes.
	OnDenied func(time.Duration)
	// OnWhole is called once nothing is lacked any more.
	OnWhole func()
	// OnError is given a failure of the replica's own disk, other than a lack of room.
	OnError func(error)
}

// Filler fetches what an FS lacks: first what reads have missed, and then the rest from the newest file to the oldest.
// It belongs to its loop, but any goroutine may call Await and Stuck.
type Filler struct {
	Config
	dir string
	// files is what is left of the one pass over all files, which has reached the extent next of the last.
	files []*file
	next  int
	// urgent is what reads have missed. queued counts those too that are on their way to the loop.
	urgent []spot
	queued atomic.Int32
	// failed has the extents that no donor had, in the order in which to try them again.
	failed   []spot
	failures map[spot]failure
	retryAt  time.Duration

	jobs    map[spot]*job
	waiters map[spot][]func(fetched bool)
	// served names the donor that last had an extent of a file.
	served struct {
		*file
		donor string
	}
	restUntil, listedAt time.Duration
	waking              bool
	stuckSince          atomic.Pointer[time.Duration]
}

type failure struct{ first, last time.Duration }

// NewFiller makes the FS's only filler.
func NewFiller(c Config) *Filler {
	f := &Filler{Config: c, jobs: map[spot]*job{}, waiters: map[spot][]func(bool){}, failures: map[spot]failure{}, listedAt: never}
	c.FS.cache.Cache, c.FS.cache.fs = c.Cache, c.FS.FS
	c.FS.onMiss = func(s spot) {
		if f.queued.Add(1) > maxUrgent {
			f.queued.Add(-1)
			return
		}
		c.Loop.Post(func() {
			f.queued.Add(-1)
			f.urge(s)
		})
	}
	return f
}

// Start begins on what a snapshot's folder lacks, unless it is at work there already. Call it before the machine opens its files.
func (f *Filler) Start(dir string, files []transfer.File) error {
	if dir == f.dir {
		return nil
	}
	f.Stop()
	lacked, err := Lacked(f.FS.FS, dir, files)
	if err == nil {
		err = cmp.Or(Place(f.FS.FS, dir, lacked), emptyArchived(f.FS.FS, dir, lacked))
	}
	if err == nil && !slices.ContainsFunc(lacked, func(l transfer.File) bool { return !l.Archived }) {
		err = writeList(f.FS.FS, dir, nil)
	}
	if err != nil {
		return err
	}
	if f.dir, f.files = dir, f.FS.track(dir, lacked); len(f.files) > 0 {
		f.listedAt = f.Now()
		f.Loop.Post(f.work)
	}
	return nil
}

// Stop lets go of the folder, which may then be moved. Nothing more is written there.
func (f *Filler) Stop() {
	f.FS.track("", nil)
	for _, s := range f.urgent {
		f.answer(s, false)
	}
	f.dir, f.files, f.next, f.urgent, f.failed, f.listedAt = "", nil, 0, nil, nil, never
	clear(f.failures)
	f.stuckSince.Store(nil)
}

// Stuck is how long there have been extents that no donor has given.
func (f *Filler) Stuck() time.Duration {
	if since := f.stuckSince.Load(); since != nil {
		return f.Now() - *since
	}
	return 0
}

// Await calls done once what a read has missed is here, or no donor has it, or patience has run out.
// It also waits for so many of the extents around, but goes by that one alone. That is for a command, so it keeps them all until Leave.
func (f *Filler) Await(miss *disk.ColdRead, around int, patience time.Duration, done func(fetched bool)) {
	f.Loop.Post(func() {
		file := f.FS.find(miss.Path)
		if file == nil { // it is whole by now, or the next read won't need it
			done(true)
			return
		}
		missed := file.spotAt(miss.Offset)
		end := sync.OnceFunc(func() { done(file.dropped.Load() || f.FS.has(missed)) })
		spots := []spot{missed}
		for first, i := missed.extent-missed.extent%(around+1), 0; i <= around && first+i < len(file.Extents.Sums); i++ {
			if first+i != missed.extent {
				spots = append(spots, spot{file, first + i})
			}
		}
		left := len(spots)
		f.Loop.After(patience, end)
		for _, s := range spots {
			f.waiters[s] = append(f.waiters[s], func(fetched bool) {
				if around > 0 && s.Archived {
					f.FS.cache.hold(s.part())
				}
				if left--; left == 0 || !fetched {
					end()
				}
			})
			f.urge(s)
		}
	})
}

func (f *Filler) answer(s spot, fetched bool) {
	waiters := f.waiters[s]
	delete(f.waiters, s)
	for _, done := range waiters {
		done(fetched)
	}
}

// urge puts an extent before those that nobody waits for.
func (f *Filler) urge(s spot) {
	switch was, failed := f.failures[s]; {
	case f.jobs[s] != nil || slices.Contains(f.urgent, s):
	case failed && f.Now() < was.last+retryPause || len(f.urgent) >= maxUrgent:
		f.answer(s, false)
	default:
		f.urgent = append(f.urgent, s)
		f.work()
	}
}

func (f *Filler) running(urgent bool) (n int) {
	for _, j := range f.jobs {
		if j.urgent == urgent {
			n++
		}
	}
	return n
}

// work starts the jobs that there is room for.
func (f *Filler) work() {
	for len(f.urgent) > 0 && f.running(true) < urgentJobs {
		s := f.urgent[0]
		f.urgent = f.urgent[1:]
		f.begin(s, true)
	}
	for (f.FS.Lacking() > 0 || len(f.failed) > 0) && f.running(false) < behindJobs {
		if rest := f.restUntil - f.Now(); rest > 0 {
			f.wake(rest)
			return
		}
		s, ok := spot{}, f.MayFill()
		if ok {
			s, ok = f.pick()
		}
		if !ok {
			f.wake(retryPause)
			return
		}
		f.begin(s, false)
	}
	f.list()
}

func (f *Filler) wake(after time.Duration) {
	if !f.waking {
		f.waking = true
		f.Loop.After(after, func() {
			f.waking = false
			f.work()
		})
	}
}

// pick gives the next extent that nobody waits for. Those that keep failing get few turns, so that they hold up no others.
func (f *Filler) pick() (spot, bool) {
	if now := f.Now(); len(f.failed) > 0 && now >= f.retryAt {
		s := f.failed[0]
		f.failed, f.retryAt = append(f.failed[1:], s), now+retryPause
		return s, true
	}
	for ; len(f.files) > 0; f.files, f.next = f.files[:len(f.files)-1], 0 {
		if last := f.files[len(f.files)-1]; f.next < len(last.extents) && !last.dropped.Load() && !last.whole.Load() {
			f.next++
			return spot{last, f.next - 1}, true
		}
	}
	return spot{}, false
}

func (f *Filler) begin(s spot, urgent bool) {
	if f.jobs[s] == nil {
		j := &job{filler: f, spot: s, urgent: urgent}
		f.jobs[s] = j
		f.Loop.Post(j.start)
	}
}

// ended takes a job's outcome.
func (f *Filler) ended(j *job, err error) {
	s, now := j.spot, f.Now()
	if delete(f.jobs, s); err == nil && !s.dropped.Load() && !s.whole.Load() && f.FS.complete(s.file) {
		if err = j.sync(); err == nil {
			f.FS.untrack(s.file, &s.whole)
		} else {
			f.OnError(err) // never tried again, since the kernel may have dropped the pages
			f.answer(s, false)
			return
		}
	}
	if err != nil && !errors.Is(err, errNoDonor) && !disk.NoRoom(err) && !s.dropped.Load() {
		f.OnError(err)
	}
	if err == nil || s.dropped.Load() {
		f.succeeded(s)
	} else {
		f.noteFailure(j, now)
	}
	if f.Rate > 0 && !j.urgent {
		f.restUntil = max(f.restUntil, now) + time.Duration(len(j.data))*time.Second/time.Duration(f.Rate)
	}
	f.answer(s, err == nil)
	f.list()
	f.work()
}

func (f *Filler) succeeded(s spot) {
	if _, failed := f.failures[s]; failed {
		delete(f.failures, s)
		if f.failed, f.retryAt = slices.DeleteFunc(f.failed, func(o spot) bool { return o == s }), 0; len(f.failed) == 0 {
			f.stuckSince.Store(nil)
		}
	}
}

func (f *Filler) noteFailure(j *job, now time.Duration) {
	was, failed := f.failures[j.spot]
	if !failed {
		was.first, f.failed = now, append(f.failed, j.spot)
		f.restUntil = max(f.restUntil, now+retryPause/5) // every donor may be away
		f.stuckSince.CompareAndSwap(nil, &now)
	}
	if f.failures[j.spot], f.retryAt = (failure{was.first, now}), now+retryPause; j.denied || j.misled && now >= was.first+misledFor {
		f.OnDenied(now - was.first)
	}
}

// list writes the list of files now and then, and deletes it at the end.
func (f *Filler) list() {
	whole, now := f.FS.Lacking() == 0, f.Now()
	if f.listedAt == never || !whole && now < f.listedAt+listEvery {
		return
	}
	if err := writeList(f.FS.FS, f.dir, f.FS.names()); err != nil && !disk.NoRoom(err) {
		f.OnError(err)
	}
	if f.listedAt = now; whole {
		f.listedAt, f.files, f.failed = never, nil, nil
		clear(f.failures)
		f.stuckSince.Store(nil)
		f.OnWhole()
	}
}

// never is listedAt while there is no list.
const never = -1
