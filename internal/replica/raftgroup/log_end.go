package raftgroup

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// logEndName is a second record of where the log ends, for when the log can't be read. It is never behind anything that
// the replica has told a peer or a caller. It is no machine's folder, although it has statePrefix.
const logEndName = statePrefix + "of-log"

// logEnd is all that a peer with no witness needs to know of a disk.
type logEnd struct {
	witness.DiskState
	LastTerm uint64
}

func (e logEnd) last() raftlog.Point { return raftlog.Point{Term: e.LastTerm, Index: e.LastIndex} }

func (e logEnd) append(dst []byte) []byte {
	dst, _ = binary.Append(dst, binary.LittleEndian, e) // fails only for a type of no fixed size
	return dst
}

// openLogEnd writes the file afresh. On a full disk it gives nil, and the replica does without.
func (f folder) openLogEnd(e logEnd) (*disk.Companion, error) {
	path := f.path(logEndName)
	if err := disk.WriteFile(f.fs, path, folderVersion, e.append(nil)); disk.NoRoom(err) {
		return nil, errors.Join(f.fs.RemoveAll(path), disk.SyncDir(f.fs, f.dir))
	} else if err != nil {
		return nil, err
	}
	file, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return disk.NewCompanion(file), nil
}

func (f folder) readLogEnd() (e logEnd, err error) {
	in, err := f.read(f.path(logEndName))
	if err == nil {
		_, err = binary.Decode(in.Rest, binary.LittleEndian, &e)
	}
	return e, err
}

// checkLogEnd fails if a log lacks writes that its recorded end had seen. After a crash that may be one write ahead.
func (f folder) checkLogEnd(recorded logEnd, log *raftlog.Log) error {
	if recorded.Seq <= log.Seq()+1 {
		return nil
	}
	return disk.Corruptf("%s ends at entry %d, and had reached %d, so its newest files are missing or cut short; put them back, "+
		"or else remove %s, from a copy of the replica's folder if need be, to go on without the payments in them", f.path(logName), log.Last().Index, recorded.LastIndex, f.path(logEndName))
}

// writeRecord makes a record durable, and the log's new end too. After a crash either may be a write ahead of the other,
// but nobody has heard of that write.
func (r *replica) writeRecord(record *raftlog.Record, after witness.DiskState) error {
	if r.endFile == nil {
		return r.log.Write(record)
	}
	end := logEnd{after, record.Prev.Term}
	if n := len(record.Entries); n > 0 {
		end.LastTerm = record.Entries[n-1].GetTerm()
	}
	sealed := disk.Seal(end.append([]byte{folderVersion}), 0)
	return r.log.WriteBy(record, func(segment vfs.File, data []byte, offset int64) error {
		return r.endFile.WriteWith(sealed, segment, data, offset)
	})
}

// remains is what a replica that can't be read still knows of its disk. With it, it answers a peer that has no witness as any
// rebooted replica would, and does nothing else. The peer then waits only if this log was longer than all that it can reach.
type remains struct {
	end        logEnd
	placements witness.Placements
}

// recall reads the remains, and adds to the disk the placements that peers wait for it to keep. The replica must be closed.
func (g *Group) recall() {
	peers, known := slices.Clone(g.peers), g.trust.Known()
	g.filesLoop.Post(func() {
		end, err := g.folder.readLogEnd()
		if err != nil {
			return
		}
		for _, p := range peers {
			if p.lineage == end.Lineage {
				known = known.Merge(p.hello.placements)
			}
		}
		if saw, ok := g.config.Witness.Last(); ok && saw.Lineage == end.Lineage {
			known = known.Merge(saw.Placements)
		}
		stored, err := g.folder.readPlacements(end.Lineage)
		if known = known.Merge(stored); err == nil && known != stored {
			err = g.folder.writePlacements(end.Lineage, known)
		}
		g.post(func() {
			if err == nil && g.unreadable != nil {
				g.remains = &remains{end, known}
			}
		})
	})
}

// speaksFromRemains reports whether the next hello to a peer is made from them.
func (g *Group) speaksFromRemains(p *peer) bool {
	return g.unreadable != nil && g.remains != nil && p.hello.standing == disktrust.Unsure && p.lineage == g.remains.end.Lineage
}
