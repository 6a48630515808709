package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/pagelog"
)

// The archive's files. All are append-only, and a snapshot records their
// lengths: whatever lies past those is simply written over.
const (
	pointsFile   = "points"
	balancesFile = "balances"
	samplesFile  = "samples"
)

// Options sizes the archive. Zero values are the defaults, which stored data depends on.
type Options struct {
	// PointEvery is the number of positions between stored points. A larger one saves disk, and
	// makes a query about the past replay more entries.
	PointEvery entry.Position
	// BalancesEvery is the least number of positions between stored sets of balances. It makes the
	// same trade for queries about past balances.
	BalancesEvery entry.Position
	// SampleEvery is the positions for each page of samples. It makes that trade for busy accounts.
	SampleEvery entry.Position
}

func (o Options) withDefaults(streams int) Options {
	if o.PointEvery == 0 {
		// A point's size grows with the square of the outposts.
		o.PointEvery = entry.Position(max(shortReplay, 256*streams*streams))
	}
	if o.BalancesEvery == 0 {
		o.BalancesEvery = 1 << 21
	}
	o.SampleEvery = cmp.Or(o.SampleEvery, 1<<15)
	return o
}

// Layout is that of the archive's file of a name, or nil if its records don't give their own size.
func Layout(name string, o Options, streams int) disk.Layout {
	if strings.HasPrefix(name, samplesFile) {
		return pagelog.Layout
	} else if !strings.HasPrefix(name, pointsFile) {
		return nil
	}
	size, every := recordSize(streams), o.withDefaults(streams).PointEvery
	return func(offset int64, head uint64) int64 {
		if entry.Position(head) == entry.Position(offset/size+1)*every {
			return size
		}
		if grown := int(head >> widthShift); grown > streams && grown <= entry.MaxOutposts && entry.Position(head%(1<<widthShift))%every == 0 {
			return recordSize(grown)
		}
		return 0
	}
}

// BalanceSet locates a stored set of all final balances. The zero BalanceSet is the
// empty set at position 0.
type BalanceSet struct {
	Position     entry.Position
	Offset, Size int64
}

const balanceSetSize = 24

// Archive stores points and balances of the past. It may be read while the Finalizer runs, for
// positions that the Finalizer has already returned.
type Archive struct {
	fs               vfs.FS
	dir              string
	rewinds          uint64
	streams          int
	narrower         []Width
	options          Options
	points, balances vfs.File
	samples          pagelog.Log
	waypoints        *waypoints
}

// OpenArchive opens or creates the archive in dir, which must reach as far as tip.
// It deletes the files of any earlier or later rewind.
func OpenArchive(fs vfs.FS, dir string, o Options, tip Tip) (*Archive, error) {
	a := &Archive{fs: fs, dir: dir, rewinds: tip.Rewinds, streams: len(tip.Counts), narrower: tip.Narrower, waypoints: new(waypoints)}
	a.options = o.withDefaults(a.firstWidth())
	err := disk.MakeDir(fs, dir)
	if err == nil {
		err = a.open()
	}
	if err != nil {
		return nil, err
	}
	if err = a.check(tip); err == nil {
		err = a.removeFiles(func(rewinds uint64) bool { return rewinds != a.rewinds })
	}
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Archive) path(name string) string {
	return a.fs.PathJoin(a.dir, disk.Rewritten(name, a.rewinds))
}

func (a *Archive) open() (err error) {
	a.samples.Path = a.path(samplesFile)
	open := func(name string) (vfs.File, error) {
		return a.fs.OpenReadWrite(a.path(name), vfs.WriteCategoryUnspecified)
	}
	if a.points, err = open(pointsFile); err != nil {
		return err
	}
	if a.balances, err = open(balancesFile); err != nil {
		return errors.Join(err, a.points.Close())
	}
	if a.samples.File, err = open(samplesFile); err != nil {
		return errors.Join(err, a.points.Close(), a.balances.Close())
	}
	if err = disk.SyncDir(a.fs, a.dir); err != nil {
		return errors.Join(err, a.Close())
	}
	return nil
}

// check reads the point and the balances stored last before tip, to find damage.
func (a *Archive) check(tip Tip) error {
	_, set, err := a.stored(tip.Position / a.options.PointEvery)
	if err == nil {
		_, err = a.balanceIn(set, 0)
	}
	return err
}

// Close closes the files.
func (a *Archive) Close() error {
	return errors.Join(a.points.Close(), a.balances.Close(), a.samples.Close())
}

// Sync makes the archive durable up to tip, and lists its files.
func (a *Archive) Sync(tip Tip) ([]disk.File, error) {
	return a.Files(tip), errors.Join(a.points.SyncData(), a.balances.SyncData(), a.samples.SyncData())
}

// Files lists what the archive holds up to tip.
func (a *Archive) Files(tip Tip) []disk.File {
	points, _ := a.locate(tip.Position/a.options.PointEvery + 1)
	files := []disk.File{
		{Name: disk.Rewritten(pointsFile, a.rewinds), Size: points},
		{Name: disk.Rewritten(balancesFile, a.rewinds), Size: tip.Balances.Offset + tip.Balances.Size},
	}
	if tip.SamplePages > 0 { // an archive from before format 5 has no such file
		files = append(files, a.samplesUpTo(tip))
	}
	return files
}

func (a *Archive) samplesUpTo(tip Tip) disk.File {
	return disk.File{Name: disk.Rewritten(samplesFile, a.rewinds), Size: tip.SamplePages * pagelog.PageSize}
}

func recordSize(streams int) int64 {
	return int64(pointSize(streams) + balanceSetSize + disk.SumSize)
}

func (a *Archive) putPoint(p Point, latest BalanceSet) error {
	offset, streams := a.locate(p.Position / a.options.PointEvery)
	if streams != a.firstWidth() {
		p.Position |= entry.Position(streams) << widthShift
	}
	record, _ := binary.Append(p.append(nil), binary.LittleEndian, latest) // has a fixed size
	_, err := a.points.WriteAt(disk.Seal(record, 0), offset)
	return err
}

// stored reads the point at position i*PointEvery.
func (a *Archive) stored(i entry.Position) (p Point, latest BalanceSet, err error) {
	if i == 0 {
		return Origin(a.streams), BalanceSet{}, nil
	}
	offset, streams := a.locate(i)
	record, err := disk.ReadSealed(a.points, a.path(pointsFile), make([]byte, recordSize(streams)), offset)
	if err != nil {
		return p, latest, err
	}
	p = readPoint(record, streams).Fit(a.streams)
	if p.Position %= 1 << widthShift; p.Position != i*a.options.PointEvery {
		return p, latest, disk.CorruptFile(a.path(pointsFile), "has another point in the place of point %d", i)
	}
	_, err = binary.Decode(record[pointSize(streams):], binary.LittleEndian, &latest)
	return p, latest, err
}

// PointBefore gives the latest stored point at or before position.
func (a *Archive) PointBefore(position entry.Position) (Point, error) {
	p, _, err := a.stored(position / a.options.PointEvery)
	return p, err
}

// SetBefore finds the latest set of balances at or before position, and its point.
func (a *Archive) SetBefore(position entry.Position) (BalanceSet, Point, error) {
	_, set, err := a.stored(position / a.options.PointEvery)
	if err != nil {
		return set, Point{}, err
	}
	p, _, err := a.stored(set.Position / a.options.PointEvery)
	return set, p, err
}

// BalanceBefore gives an account's balance in the set that SetBefore finds, and the set's point.
func (a *Archive) BalanceBefore(position entry.Position, account entry.Account) (entry.Amount, Point, error) {
	set, p, err := a.SetBefore(position)
	if err != nil {
		return 0, p, err
	}
	balance, err := a.balanceIn(set, account)
	return balance, p, err
}

// AtPosition replays the history to position, which must be at most tip's.
func (a *Archive) AtPosition(streams Streams, tip Point, position entry.Position) (Point, error) {
	if position == tip.Position {
		return tip, nil
	}
	from, _, err := a.stored(position / a.options.PointEvery)
	if err != nil || from.Position == position {
		return from, err
	}
	from = a.waypoints.nearest(from, position)
	p, err := replay(streams, from, Endless, position)
	if err == nil && p.Position-from.Position > shortReplay {
		a.waypoints.keep(p)
	}
	return p, err
}

// AtStamp replays the history to its last entry at or below stamp, but not past tip.
func (a *Archive) AtStamp(streams Streams, tip Point, stamp entry.Stamp) (Point, error) {
	if stamp >= tip.Stamp {
		return tip, nil
	}
	from, err := a.lastBefore(tip, func(p Point) bool { return p.Stamp > stamp })
	if err != nil {
		return Point{}, err
	}
	return replay(streams, from, stamp, tip.Position)
}

func replay(streams Streams, from Point, frontier entry.Stamp, last entry.Position) (Point, error) {
	merge, err := NewMerge(streams, from.Counts, nil)
	if err != nil {
		return Point{}, err
	}
	var space entry.Packed
	for t := from.tally(); ; {
		entries, n, err := merge.Append(space[:0], frontier, int(min(last-t.at.Position, finalAtOnce)))
		if err != nil || n == 0 {
			return t.point(), err
		}
		t.follow(merge, n)
		t.hasher.Write(entries)
		for h := range entries.Headers() {
			t.count(h)
		}
		space = entries
	}
}
