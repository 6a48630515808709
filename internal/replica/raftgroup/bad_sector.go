package raftgroup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// An I/O error on a read may be a bad sector, which only a rebuild mends. It may also pass, or come from storage that
// all the replicas share. So the replica closes its folder and reads the file again and again. If that ever works, it
// carries on. It gives up its data only after rereads failures in a row, during all of which the others were well.
// Even then it goes on reading until they have admitted it afresh.
//
// A peer that has rebooted is not well, however long it waits: it may be an old copy of what only this disk still holds (R10).
// It can find out that it is not, if this replica still knows where its log ends (log_end.go).
const (
	rereadEvery = time.Second
	rereads     = 5
	// unreadableName is where the last such file is kept. The sector then stays out of use, and what the file holds is not lost.
	unreadableName = "unreadable"
)

// UnreadableFile gives the path of the file if err is an I/O error from reading one, and otherwise "".
func UnreadableFile(err error) string {
	if e, ok := errors.AsType[*fs.PathError](err); ok && e.Op == "read" && errors.Is(e, syscall.EIO) {
		return e.Path
	}
	return ""
}

// ReadFailed takes an error for which UnreadableFile gives a path. If the machine can't go on, the replica stops answering
// at once. Otherwise it does so only if the error comes again and the others can do without it.
func (g *Group) ReadFailed(err error, machineStopped bool) {
	switch r := g.serving.Load(); {
	case r == nil:
	case machineStopped:
		r.report(err)
	case r.rereading.CompareAndSwap(false, true):
		r.onFiles(func() {
			failed := !g.folder.readable(UnreadableFile(err))
			r.post(func() {
				if r.rereading.Store(false); failed && g.othersAreWell() {
					g.fail(err)
				}
			})
		})
	}
}

// awaitReadable closes the replica until the file can be read, or has proved to be damaged.
func (g *Group) awaitReadable(cause error) {
	g.log.Error("a file can't be read; trying it again, and rebuilding if the other replicas are well", "error", cause)
	g.unreadable, g.remains = cause, nil
	g.closeReplica(func() { g.reread(cause, 0) })
}

func (g *Group) reread(cause error, failures int) {
	g.filesLoop.After(rereadEvery, func() {
		path := UnreadableFile(cause)
		readable := g.folder.readable(path)
		g.post(func() {
			switch {
			case g.unreadable == nil: // it has been admitted, or other damage has started a rebuild
			case readable:
				g.unreadable, g.rejoin = nil, nil
				g.reopen(func() error { return nil })
			case g.rejoin != nil || !g.othersAreWell():
				g.reread(cause, 0)
			case failures+1 < rereads:
				g.reread(cause, failures+1)
			default:
				g.startRejoin(fmt.Errorf("a file stays unreadable: %w", cause))
				g.unreadable = cause
				g.reread(cause, 0)
			}
			if g.unreadable != nil {
				g.recall()
			}
		})
	})
}

// othersAreWell reports whether a majority without this replica is of voters whose disks are current, and
// that are not blocked and hear each other. To ask that of all the others would have two replicas of five wait for each other.
func (g *Group) othersAreWell() bool {
	var well uint64
	for slot := range network.Slotted(g.peers) {
		if h := &g.peers[slot].hello; g.isUp(slot) && h.standing == disktrust.Current && h.votes(slot) && !g.verdicts[slot].Has(health.Blocking) {
			well |= 1 << slot
		}
	}
	return g.canCommit(well)
}

// hidesFrom reports whether a rejoining replica must not tell a peer that it is empty. One that can't be read may yet hold
// what the peer has forgotten, until its removal has been committed.
func (g *Group) hidesFrom(h *hello) bool {
	return UnreadableFile(g.rejoin.cause) != "" && h.standing == disktrust.Unsure && h.members.at(g.config.Slot).ticket != g.rejoin.ticket
}

// readable reports whether the disk gives all of a file without an I/O error.
func (f folder) readable(path string) bool {
	info, err := f.fs.Stat(path)
	if err == nil {
		err = disk.CopyUncached(io.Discard, f.fs, path, 0, info.Size())
	}
	return !errors.Is(err, syscall.EIO)
}

// keepUnreadable moves the file, if any, that an error could not read to where no rebuild reads it.
func (f folder) keepUnreadable(cause error) error {
	path := UnreadableFile(cause)
	if path == "" {
		return nil
	}
	if err := f.fs.Rename(path, f.path(unreadableName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
