package raftgroup

import (
	"io"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// stored is a snapshot as it is on disk.
type stored struct {
	point raftlog.Point
	state []byte
	// rest is Snapshot.Rest.
	rest  func(io.Writer) error
	files []transfer.File
	// generation names the machine's folder, so that replacing this one file
	// switches to a fetched snapshot and all its files at once.
	generation uint64
	members    members
	// terms is nil at genesis, and in data from before format 5.
	terms Terms
}

func (s *stored) outline() Terms {
	if s.terms == nil {
		return termsAt(s.point)
	}
	return s.terms
}

// forMachine is nil at genesis.
func (s *stored) forMachine() *Snapshot {
	if s.point.Index == 0 {
		return nil
	}
	snap := &Snapshot{Index: s.point.Index, State: s.state}
	for _, file := range s.files {
		snap.Files = append(snap.Files, file.File)
	}
	return snap
}

// A snapshot has one of these for each file.
const (
	hotFile byte = iota
	coldFile
	archivedFile
)

func warmthOf(f disk.File) byte {
	switch {
	case f.Archived:
		return archivedFile
	case f.Cold:
		return coldFile
	}
	return hotFile
}

func (f folder) writeSnapshot(s *stored) error {
	data := s.members.append(wire.Uint(wire.Uint(wire.Uint(nil, s.generation), s.point.Index), s.point.Term))
	data = wire.Uint(data, len(s.files))
	for _, file := range s.files {
		data = wire.Uint(wire.Int(wire.Bytes(data, file.Name), file.Size), file.Sum)
	}
	version := byte(folderVersion)
	if s.terms != nil {
		version, data = termsVersion, s.terms.append(data)
	}
	if slices.ContainsFunc(s.files, func(f transfer.File) bool { return f.Extents.Bytes > 0 }) && s.terms != nil {
		version = extentsVersion
		for _, file := range s.files {
			data = file.Extents.Append(data)
		}
	}
	if version == extentsVersion && slices.ContainsFunc(s.files, func(f transfer.File) bool { return f.Cold }) {
		version = coldVersion
		for _, file := range s.files {
			data = append(data, warmthOf(file.File))
		}
	}
	return disk.WriteLongFile(f.fs, f.path(snapshotName), version, [][]byte{data, s.state}, s.rest)
}

func (f folder) readSnapshot(path string) (*stored, error) {
	version, in, err := f.readUpTo(path, coldVersion)
	if err != nil {
		return nil, err
	}
	s, err := decodeSnapshot(version, &in)
	if err != nil {
		return nil, disk.Corruptf("%s is malformed", path)
	}
	return s, nil
}

func decodeSnapshot(version byte, in *wire.Reader) (*stored, error) {
	s := &stored{generation: in.Uint()}
	s.point.Index, s.point.Term, s.members = in.Uint(), in.Uint(), readMembers(in)
	for range in.Count() {
		file := transfer.File{File: disk.File{Name: string(in.Bytes()), Size: in.Int()}, Sum: uint32(in.Below(1 << 32))}
		if !transfer.Valid(file.File) {
			return nil, wire.ErrMalformed
		}
		s.files = append(s.files, file)
	}
	if version >= termsVersion {
		s.terms = readTerms(in)
	}
	for i := 0; version >= extentsVersion && i < len(s.files); i++ {
		s.files[i].Extents = transfer.ReadExtents(in, s.files[i].Size)
	}
	for i := 0; version >= coldVersion && i < len(s.files); i++ {
		warmth := in.Below(uint64(archivedFile) + 1)
		s.files[i].Cold, s.files[i].Archived = warmth >= uint64(coldFile), warmth == uint64(archivedFile)
	}
	s.state = in.Rest
	return s, in.Err()
}
