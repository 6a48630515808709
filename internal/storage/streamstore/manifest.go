package streamstore

import (
	"fmt"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// A manifest has the lowest version that will do, so that earlier releases can read it.
const (
	manifestVersion = 1
	rewoundVersion  = 2 // a stream has been rewound
	formatsVersion  = 3 // a stream has blocks of version 2
	payeesVersion   = 4 // an early piece has its payees on disk
	volumesVersion  = 5 // a stream has a volume
)

func (s *Store) manifest(v *View, lists [parkedKinds]parkedFileList) []byte {
	out := []byte{manifestVersion, byte(len(v.streams)), byte(s.home), byte(s.layout.runBlocks), byte(s.layout.segmentRuns)}
	if v.Rewinds() > 0 {
		out[0] = rewoundVersion
	}
	if slices.ContainsFunc(v.streams, func(st *state) bool { return st.formats != formats{} }) {
		out[0] = formatsVersion
	}
	if slices.ContainsFunc(v.streams, (*state).hasPayeesOnDisk) {
		out[0] = payeesVersion
	}
	if slices.ContainsFunc(v.streams, func(st *state) bool { return len(st.sealed.volumes) > 0 }) {
		out[0] = volumesVersion
	}
	places := map[*record.File]int{}
	for _, pf := range lists {
		out = wire.Uint(wire.Uint(out, pf.next), len(pf.files))
		for i, f := range pf.files {
			out = wire.Uint(wire.Uint(out, f.id), uint64(f.size))
			places[f.file] = i
		}
	}
	for _, st := range v.streams {
		if out[0] >= rewoundVersion {
			out = st.appendRewinds(out)
		}
		if out[0] >= formatsVersion {
			out = wire.Uint(out, st.formats.second)
		}
		out = st.appendUnsealed(st.sealed.append(out, out[0], s.layout))
		for _, list := range st.parked {
			out = appendParked(out, out[0], list, places)
		}
	}
	return disk.Seal(out, 0)
}

// load fills a new store from a manifest.
func (s *Store) load(manifest []byte) error {
	body, err := disk.Unseal("the store's manifest", manifest)
	if err != nil {
		return err
	}
	r := &wire.Reader{Rest: body}
	version := r.Byte()
	if err := disk.CheckVersion("the store's manifest", version, volumesVersion); err != nil && (version < manifestVersion || version > volumesVersion) {
		return err
	}
	if streams, home := r.Byte(), r.Byte(); int(streams) != len(s.streams) || entry.Outpost(home) != s.home {
		return fmt.Errorf("the store belongs to outpost %d of %d, not %d of %d: check the network file", home, streams, s.home, len(s.streams))
	}
	s.layout = layout{r.Below(index.MaxSources + 1), r.Below(index.MaxSources + 1)}
	if s.layout.segmentBlocks() == 0 {
		return errManifest
	}
	for _, pf := range s.parkedFiles {
		if err := pf.load(r); err != nil {
			return err
		}
	}
	unsealed := make([][][]byte, len(s.streams))
	for i, st := range s.streams {
		v := st.now.Load() // nobody else can see it yet
		var rewinds []uint64
		if version >= rewoundVersion {
			rewinds = st.loadRewinds(r)
		}
		if version >= formatsVersion {
			v.formats.second = entry.Number(r.Uint())
		}
		if err := v.loadSealed(r, version, rewinds); err != nil {
			return err
		}
		for range r.Count() {
			unsealed[i] = append(unsealed[i], r.Bytes())
		}
		v.last = entry.Stamp(r.Int())
		for kind, pf := range s.parkedFiles {
			v.parked[kind] = readParked(r, version, pf.files)
		}
	}
	if r.Close() != nil {
		return errManifest
	}
	return s.each(len(s.streams), func(i int) error { return s.streams[i].now.Load().rebuildMemory(unsealed[i]) })
}

var errManifest = disk.Corruptf("the store's manifest is malformed")

func (pf *parkedFiles) load(r *wire.Reader) error {
	pf.next = r.Uint()
	for range r.Count() {
		id, size := r.Below(pf.next), int64(r.Below(math.MaxInt64))
		if r.Err() != nil {
			return errManifest
		}
		e, err := pf.dir.reopen(pf.name(id), size)
		if err != nil {
			return err
		}
		pf.files = append(pf.files, parkedFile{e, id})
	}
	return nil
}

// append encodes s. It leaves out the lengths of the lists, which follow from the number of
// blocks.
func (s *sealed) append(out []byte, version byte, l layout) []byte {
	out = append(wire.Int(wire.Uint(out, s.blocks), s.first), s.chain[:]...)
	for _, seg := range s.segments {
		out = appendSpan(wire.Uint(out, uint64(seg.size)), seg.table, 0)
	}
	if version >= volumesVersion {
		out = s.appendVolumes(out, l)
	}
	out = appendRuns(out, s.runs)
	for _, m := range s.models {
		out = appendSpan(out, m, 0)
	}
	return appendSlots(out, s.open)
}

// appendRewinds appends the counts of rewinds, from which the names of the stream's present
// and future segment files follow.
func (v *state) appendRewinds(out []byte) []byte {
	out = wire.Uint(wire.Uint(out, v.rewinds), len(v.sealed.segments))
	for _, seg := range v.sealed.segments {
		out = wire.Uint(out, seg.rewinds)
	}
	return out
}

func (st *stream) loadRewinds(r *wire.Reader) (bySegment []uint64) {
	st.rewinds = r.Below(math.MaxInt64)
	for range r.Count() {
		bySegment = append(bySegment, r.Below(st.rewinds+1))
	}
	return bySegment
}

func (v *state) loadSealed(r *wire.Reader, version byte, rewinds []uint64) (err error) {
	s, l := v.sealed, v.store.layout
	s.blocks = r.Below(uint64(len(r.Rest)) * l.segmentBlocks())
	s.first = entry.Stamp(r.Int())
	copy(s.chain[:], r.Fixed(len(s.chain)))
	for k := uint64(0); k < s.blocks; k += l.segmentBlocks() {
		size, table := int64(r.Below(math.MaxInt64)), readSpan(r, 0)
		if r.Err() != nil {
			return errManifest
		}
		seg, n := segment{table: table}, len(s.segments)
		if n < len(rewinds) {
			seg.rewinds = rewinds[n]
		}
		reopen := v.store.files.reopen
		if k+l.segmentBlocks() <= s.blocks {
			reopen = v.store.files.reopenFinished
		}
		if seg.extent, err = reopen(segmentName(v.id, n, seg.rewinds), size); err != nil {
			return err
		}
		s.segments = append(s.segments, seg)
	}
	if version >= volumesVersion {
		if err := v.loadVolumes(r); err != nil {
			return err
		}
	}
	s.runs = readRuns(r, s.blocks/l.runBlocks-s.filed*l.segmentRuns)
	if s.blocks > 0 {
		for range block.EpochOf(s.blocks - 1).ID {
			s.models = append(s.models, readSpan(r, 0))
		}
	}
	s.open = readSlots(r, s.blocks%l.runBlocks)
	v.count = firstOf(s.blocks) - 1
	return nil
}

// appendUnsealed appends the full blocks and the tail. Blocks that arrived coded stay so, and
// the rest are encoded plain, in version 1, which is the quickest to write.
func (v *state) appendUnsealed(out []byte) []byte {
	s := getScratch()
	defer s.release()
	plain := func(entries []entry.Entry) []byte {
		s.bytes = block.Encode(s.bytes[:0], entries, nil)
		return s.bytes
	}
	out = wire.Uint(out, len(v.full)+min(len(v.tail), 1))
	for _, b := range v.full {
		if b.coded != nil {
			out = wire.Bytes(out, b.coded)
		} else {
			out = wire.Bytes(out, plain(b.entries))
		}
	}
	if len(v.tail) > 0 {
		out = wire.Bytes(out, plain(v.tail))
	}
	return wire.Int(out, v.last)
}

// rebuildMemory rebuilds what is kept only in memory: the accounts of the open run, and the
// unsealed entries.
func (v *state) rebuildMemory(unsealed [][]byte) error {
	if err := v.indexOpenRun(v.sealed); err != nil {
		return err
	}
	var entries []entry.Entry
	for _, data := range unsealed {
		m, err := v.modelFor(block.Piece{First: v.count + 1, Data: data})
		if err != nil {
			return err
		}
		if entries, err = block.Decode(entries[:0], data, m); err != nil {
			return damaged(err, "the end of stream %d", v.id)
		}
		v.extend(entries, block.FormatOf(data))
	}
	return nil
}

// indexOpenRun finds the accounts of the blocks in s.open, which v must hold.
func (v *state) indexOpenRun(s *sealed) error {
	return v.scan(blockRange(s.blocks-uint64(len(s.open)), s.blocks), func(_ uint64, entries []entry.Entry) bool {
		s.accounts = append(s.accounts, index.SetOf(entries))
		return true
	})
}

func appendParked(out []byte, version byte, list []parked, places map[*record.File]int) []byte {
	out = wire.Uint(out, len(list))
	before := new(parked)
	for i := range list {
		p := &list[i]
		out = wire.Uint(wire.Int(out, int64(p.First-before.Last)), p.Last-p.First)
		out = appendSpan(wire.Uint(out, places[p.file]), p.span, before.span.End())
		if out = appendPayees(out, p.payees.inMemory); version >= payeesVersion {
			out = wire.Uint(out, uint64(p.payees.onDisk))
		}
		before = p
	}
	return out
}

func readParked(r *wire.Reader, version byte, files []parkedFile) (list []parked) {
	var before parked
	for range r.Count() {
		var p parked
		p.First = before.Last + entry.Number(r.Int())
		p.Last = p.First + entry.Number(r.Below(block.Size))
		place := r.Below(uint64(len(files)))
		if p.First <= before.First || p.Last <= before.Last || p.Last < p.First || r.Err() != nil {
			r.Fail()
			return nil
		}
		p.file, p.span = files[place].file, readSpan(r, before.span.End())
		if p.payees.inMemory = readPayees(nil, r); version >= payeesVersion {
			p.payees.onDisk = int64(r.Below(math.MaxInt32))
		}
		list, before = append(list, p), p
	}
	return list
}
