package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Damage to one of the machine's files costs the damaged extents (R28). The replica's own snapshot has their sums, so it can take
// them from any peer or the vault without trusting either, and they are then as it wrote them. Its log and its votes are
// untouched, so its disk is as current as it was. If no copy has an extent, the replica rejoins, as after any other damage.
// A sector that stays unreadable is left to bad_sector.go.
//
// If the machine has met the damage, the replica closes for the mend and starts again from its snapshot. Otherwise it carries on.

// A silent peer is given peerPatience to answer, and the vault vaultPatience to read a manifest and an object or two.
const peerPatience, vaultPatience = 500 * time.Millisecond, 10 * time.Second

// mender belongs to the files loop, unless a field says otherwise. It outlives the replicas, since closed ones must mend each other.
type mender struct {
	g *Group
	// awaited has what to do with the answer to each request that is out.
	awaited map[uint64]func([]byte)
	// restartedFor is the last file that was damaged only beyond a snapshot, and that snapshot's index.
	restartedFor struct {
		path  string
		index uint64
	}
	// Any goroutine may use these. tasks counts the messages that wait for the loop, and received the bytes of fetches and mends.
	tasks    atomic.Int32
	received atomic.Int64
	// closedFor is the file that the replica is closed for. It belongs to the Raft loop.
	closedFor string
}

// unmended is damage that mending has failed on.
type unmended struct{ error }

func (u unmended) Unwrap() error { return u.error }

// cannotMend keeps only the words of why, so that the replica still acts on what it first met.
func cannotMend(damage, why error) error {
	return unmended{fmt.Errorf("%w, and can't be mended: %s", damage, why.Error())}
}

var errNoSums = errors.New("the snapshot has no sums for its extents")

// damagedFile counts a read error as damage, since a disk replaces a bad sector when it is written.
func damagedFile(err error) string { return cmp.Or(disk.DamagedFile(err), UnreadableFile(err)) }

// within gives a path's name in a folder, or "".
func within(dir, path string) string {
	if name, err := filepath.Rel(dir, path); err == nil && filepath.IsLocal(name) {
		return name
	}
	return ""
}

// closeAndMend reports whether it has taken on an error. It runs on the Raft loop.
func (m *mender) closeAndMend(cause error) bool {
	g, r, path := m.g, m.g.replica, damagedFile(cause)
	if _, tried := errors.AsType[unmended](cause); tried || r == nil || within(g.folder.state(r.generation), path) == "" {
		return false
	}
	g.log.Error("a file is damaged; closing to mend it", "error", cause)
	m.closedFor = path
	donors, index := m.donors(r), r.snapshot.Index
	g.closeReplica(func() {
		done := func(err error) {
			g.post(func() {
				if m.closedFor = ""; err != nil {
					g.fail(cannotMend(cause, err))
				} else {
					g.reopen(func() error { return nil })
				}
			})
		}
		m.mend(r, path, donors, func() bool { return !g.halted.Load() }, func(mended int64, err error) {
			// What the machine has written since its snapshot, it writes again as it starts. That gets one try.
			if was := m.restartedFor; err == nil && mended == 0 {
				if m.restartedFor.path, m.restartedFor.index = path, index; m.restartedFor == was {
					err = errors.New("a restart didn't help")
				}
			}
			done(err)
		})
	})
	return true
}

// mendInUse mends a file in which the scrub or a transfer has found damage. If it can't, it calls otherwise. Both run on the files loop.
func (r *replica) mendInUse(cause error, otherwise func(error)) {
	g, path := r.g, damagedFile(cause)
	if listed := r.listed(path); listed == nil || listed.Extents.Bytes == 0 {
		otherwise(cause)
		return
	} else if r.mending { // whoever has found this will find it again
		return
	}
	g.log.Error("a file is damaged; mending it", "error", cause)
	r.mending = true
	// If the file has been deleted or replaced, the machine's handle is not of the mended one.
	info, err := g.folder.fs.Stat(path)
	lost := err != nil || info.Size() < r.listed(path).Size
	wanted := func() bool { return !r.stopped.Load() && r.listed(path) != nil }
	done := func(mended int64, err error) {
		r.mending = false
		r.scrubbers.machine.Reread()
		switch {
		case !wanted():
		case err != nil:
			otherwise(cannotMend(cause, err))
		case lost:
			r.post(func() { g.reopen(func() error { return nil }) })
		case mended == 0:
			otherwise(unmended{cause})
		}
	}
	r.post(func() {
		donors := g.mender.donors(r)
		r.onFiles(func() { g.mender.mend(r, path, donors, wanted, done) })
	})
}

// listed gives the file at a path if the snapshot on disk lists it. It runs on the files loop.
func (r *replica) listed(path string) *transfer.File {
	name := within(r.g.folder.state(r.generation), path)
	if i := slices.IndexFunc(r.files, func(f transfer.File) bool { return f.Name == name }); i >= 0 {
		return &r.files[i]
	}
	return nil
}

func (m *mender) mend(r *replica, path string, donors []transfer.Donor, wanted func() bool, done func(mended int64, err error)) {
	g := m.g
	switch file := r.listed(path); {
	case file == nil:
		done(0, nil)
	case file.Archived: // all that it needs here is its name
		done(0, cold.Empty(g.folder.fs, g.folder.state(r.generation), file.Name))
	case file.Extents.Bytes == 0:
		done(0, errNoSums)
	default:
		mend := transfer.Mend{FS: g.folder.fs, Loop: g.filesLoop, Dir: g.folder.state(r.generation), File: *file, Donors: donors, Wanted: wanted}
		mend.Done = func(mended int64, err error) {
			if mended > 0 && err == nil {
				g.log.Warn("the file is mended", "file", path, "bytes", mended)
			}
			done(mended, err)
		}
		mend.Start()
	}
}

// donors lists the peers that are up, then the others, and then the vault and the archive. It runs on the Raft loop.
func (m *mender) donors(r *replica) []transfer.Donor {
	g, lineage := m.g, r.identity.lineage
	var up, down []transfer.Donor
	for slot := range g.seats().All().All() {
		donor := func(p transfer.Part, done func([]byte)) { m.ask(slot, lineage, p, done) }
		if g.isPeer(slot) && g.isUp(slot) {
			up = append(up, donor)
		} else if g.isPeer(slot) {
			down = append(down, donor)
		}
	}
	if g.config.ReadVault != nil {
		down = append(down, m.vault(lineage))
	}
	if g.config.ReadArchive != nil {
		down = append(down, m.store(g.config.ReadArchive, vaultPatience))
	}
	return append(up, down...)
}

func (m *mender) vault(lineage uint64) transfer.Donor {
	return m.store(func(p transfer.Part, done func([]byte)) { m.g.config.ReadVault(lineage, p, done) }, vaultPatience)
}

// store is a donor that is asked no more once it has hung.
func (m *mender) store(read func(transfer.Part, func([]byte)), patience time.Duration) transfer.Donor {
	g, hung := m.g, false
	return func(p transfer.Part, done func([]byte)) {
		if hung {
			done(nil)
			return
		}
		serial := g.config.Runtime.Uint64()
		m.awaited[serial] = done
		read(p, func(data []byte) { g.filesLoop.Post(func() { m.answered(serial, data) }) })
		g.filesLoop.After(patience, func() {
			hung = hung || m.awaited[serial] != nil
			m.answered(serial, nil)
		})
	}
}

func (m *mender) ask(peer network.Slot, lineage uint64, p transfer.Part, done func([]byte)) {
	serial := m.g.config.Runtime.Uint64()
	m.awaited[serial] = done
	m.g.config.Transport.Send(peer, LaneBulk, p.Append(wire.Uint(newEnvelope(kindAskPart, lineage, 0), serial)))
	m.await(peer, serial)
}

func (m *mender) await(peer network.Slot, serial uint64) {
	was := m.g.arriving(peer, LaneBulk)
	m.g.filesLoop.After(peerPatience, func() {
		if m.awaited[serial] != nil && m.g.arriving(peer, LaneBulk) != was {
			m.await(peer, serial)
		} else {
			m.answered(serial, nil)
		}
	})
}

func (m *mender) answered(serial uint64, data []byte) {
	if done := m.awaited[serial]; done != nil {
		delete(m.awaited, serial)
		m.received.Add(int64(len(data)))
		done(data)
	}
}

// receive takes a request or an answer, on any loop. A replica answers in any state, from whatever its folder has, since the asker checks it.
func (m *mender) receive(from network.Slot, e envelope) error {
	in, g := wire.Reader{Rest: e.body}, m.g
	serial := in.Uint()
	task := func() { m.answered(serial, in.Rest) }
	if e.kind == kindAskPart {
		p := transfer.DecodePart(&in)
		task = func() {
			answer := wire.Uint(newEnvelope(kindPart, e.lineage, int(p.Size)+16), serial)
			g.config.Transport.Send(from, LaneBulk, g.cold.readPart(p, answer))
		}
	}
	if in.Err() == nil && m.tasks.Load() < maxTransferTasks {
		m.tasks.Add(1)
		g.filesLoop.Post(func() {
			defer m.tasks.Add(-1)
			task()
		})
	}
	return in.Err()
}
