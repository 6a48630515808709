package streamstore

import (
	"math"
	"slices"

	"fmt"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// maxFan is how many segments make a volume of level 0, and how many volumes make one of the next level. A search for a dormant
// account reads half as many tables for each level, and volumes add at most a seventh to the tables of segments (journal/volumes.md).
const maxFan = 8

// A volume is a file with the account table of some consecutive segments, so that a search passes over years without opening them.
// One of level 0 also has the lists of its segments' runs, which then need be in neither memory nor the manifest.
type volume struct {
	extent
	table record.Span // account -> segments, or volumes of the level below
}

// fan is lower in the simulator's layout, so that a short stream has several levels.
func (l layout) fan() uint64 {
	if l.segmentRuns == 2 {
		return 2
	}
	return maxFan
}

// volumeSegments is how many segments a volume of a level covers.
func (l layout) volumeSegments(level int) uint64 {
	segments := l.fan()
	for range level {
		segments *= l.fan()
	}
	return segments
}

// volumeName changes whenever a rewind changes the volume's content, since its last segment is then written again.
func (v *state) volumeName(level int, i uint64) string {
	last := v.sealed.segments[(i+1)*v.store.layout.volumeSegments(level)-1]
	return disk.Rewritten(fmt.Sprintf("volume-%02d-%d-%06d", v.id, level, i), last.rewinds)
}

// parts is how many complete segments or volumes the volumes of a level can be made of.
func (s *sealed) parts(level int, l layout) uint64 {
	if level == 0 {
		return s.blocks / l.segmentBlocks()
	}
	return uint64(len(s.volumes[level-1]))
}

// inVolumes is how many segments have a volume.
func (s *sealed) inVolumes(l layout) uint64 {
	if len(s.volumes) == 0 {
		return 0
	}
	return uint64(len(s.volumes[0])) * l.fan()
}

// file drops the runs of the segments that are in volumes. It spares the last billion entries, which a blackout's backlog
// may reach, so that StampNear stays close there.
func (s *sealed) file(l layout) {
	complete := s.parts(0, l)
	if filed := min(s.inVolumes(l), complete-min(complete, l.segmentRuns)); filed > s.filed {
		s.filed, s.runs = filed, slices.Clone(s.runs[(filed-s.filed)*l.segmentRuns:])
	}
}

// keepVolumes gives s, which is a prefix of v, the volumes and the runs that lie within it.
func (s *sealed) keepVolumes(v *state) error {
	l := v.store.layout
	for level, volumes := range v.sealed.volumes {
		if n := min(s.parts(0, l)/l.volumeSegments(level), uint64(len(volumes))); n > 0 {
			s.volumes = append(s.volumes, slices.Clone(volumes[:n]))
		}
	}
	s.filed = min(v.sealed.filed, s.inVolumes(l))
	var buf []byte
	for n, runs := s.filed, s.blocks/l.runBlocks; n*l.segmentRuns < runs; n++ {
		some, err := v.runsOf(n, &buf)
		if err != nil {
			return err
		}
		s.runs = append(s.runs, some[:min(uint64(len(some)), runs-n*l.segmentRuns)]...)
	}
	return nil
}

// appendFiles appends the segments and the volumes.
func (s *sealed) appendFiles(extents []extent) []extent {
	for _, seg := range s.segments {
		extents = append(extents, seg.extent)
	}
	for _, vol := range slices.Concat(s.volumes...) {
		extents = append(extents, vol.extent)
	}
	return extents
}

// rest lets the files that are finished be closed. They must be synced.
func (s *sealed) rest(l layout) {
	for _, seg := range s.segments[:s.parts(0, l)] {
		seg.file.Rest()
	}
	for _, vol := range slices.Concat(s.volumes...) {
		vol.file.Rest()
	}
}

func (s *sealed) appendVolumes(out []byte, l layout) []byte {
	out = wire.Uint(out, len(s.volumes))
	for _, volumes := range s.volumes {
		out = wire.Uint(out, len(volumes))
		for _, vol := range volumes {
			out = appendSpan(out, vol.table, 0)
		}
	}
	var before segment
	for _, seg := range s.segments[:s.inVolumes(l)] {
		out, before = wire.Int(appendSpan(out, seg.runs, before.runs.End()), seg.last-before.last), seg
	}
	return wire.Uint(out, s.filed)
}

func (v *state) loadVolumes(r *wire.Reader) (err error) {
	s, l := v.sealed, v.store.layout
	for level := range r.Count() {
		volumes := make([]volume, r.Below(s.parts(level, l)/l.fan()+1))
		if len(volumes) == 0 {
			return errManifest
		}
		for i := range volumes {
			table := readSpan(r, 0)
			if r.Err() != nil || table.Offset < 0 || table.Offset > math.MaxInt64/2 {
				return errManifest
			}
			volumes[i].table = table
			if volumes[i].extent, err = v.store.files.reopenFinished(v.volumeName(level, uint64(i)), table.End()); err != nil {
				return err
			}
		}
		s.volumes = append(s.volumes, volumes)
	}
	var before segment
	for i := range s.inVolumes(l) {
		seg := &s.segments[i]
		seg.runs = readSpan(r, before.runs.End())
		seg.last = before.last + entry.Stamp(r.Int())
		before = *seg
	}
	s.filed = r.Below(s.inVolumes(l) + 1)
	return nil
}
