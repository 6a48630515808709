package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
)

// What things cost to replay, in units of one entry taken in or made final.
const (
	requestWork  = 4
	commandWork  = 200
	bytesPerWork = 16
)

// Snapshot is the state after the command at Index: a small part, and files
// in the ledger's folder.
type Snapshot struct {
	Index uint64
	State []byte
	Files []disk.File
	// Verify reads back the parts of Files that no earlier snapshot has verified.
	Verify func() error
}

// savedState is a snapshot's state, but for the accounts.
type savedState struct {
	Names []string
	Home  entry.Outpost
	State state
	Tip   history.Tip
	// Digest has yet to cover the state at the step. That is hashed as the snapshot is opened, which checks it.
	Digest uint64 `json:",omitempty"`
	// Step is the Step command whose work was about to begin. Streams and Keys are manifests.
	Step, Streams, Keys []byte `json:"-"`
}

// snapshotIfDue cuts a snapshot at a Step, between installing the last step's
// work and beginning the next, when nothing else is changing the state. Only
// copying happens here; encoding and fsync run in the background.
func (l *Ledger) snapshotIfDue(index uint64, step *Step) {
	// A snapshot rewrites every account, so many accounts space them out.
	if l.work < l.options.SnapshotWork+4*l.accounts.Len() || !l.saving.CompareAndSwap(false, true) {
		return
	}
	l.work = 0
	saved := savedState{Names: l.config.Names, Home: l.home, State: l.state, Tip: l.tip, Digest: l.digest, Step: step.append(nil, l.state.Format)}
	saved.State.Tokens = l.state.Tokens.clone()
	accounts, names, archive := l.accounts.Copy(), l.accounts.names, l.archive
	l.mu.Lock()
	streams, keys := l.store.Checkpoint(), l.keys.Checkpoint()
	l.mu.Unlock()

	release := func() error {
		defer l.saving.Store(false)
		keys.Release()
		return errors.Join(streams.Release(), archive.Release())
	}
	l.background(l.config.Loops.Snapshots, func() (err error) {
		snapshot := Snapshot{Index: index}
		var files [3][]disk.File
		if saved.Streams, files[0], err = streams.Save(); err != nil {
			return err
		}
		if saved.Keys, files[1], err = keys.Save(); err != nil {
			return err
		}
		if files[2], err = archive.Sync(saved.Tip); err != nil {
			return err
		}
		for i, dir := range []string{streamsDir, keysDir, historyDir} {
			for _, f := range files[i] {
				snapshot.Files = append(snapshot.Files, disk.File{Name: path.Join(dir, f.Name), Size: f.Size})
			}
		}
		snapshot.Verify = func() error { return l.verify(snapshot.Files) }
		if snapshot.State, err = saved.encode(accounts, names); err != nil {
			return err
		}
		l.config.OnSnapshot(snapshot, func(err error) {
			if err != nil {
				l.log.Warn("a snapshot was not saved", "index", index, "err", err)
				l.saving.Store(false)
				return
			}
			l.background(l.config.Loops.Snapshots, release)
		})
		return nil
	})
}

func (l *Ledger) verify(files []disk.File) error {
	for _, f := range files {
		if err := l.fs.Verify(l.fs.PathJoin(l.config.Dir, f.Name), f.Size); err != nil {
			return err
		}
	}
	return nil
}

func (s *savedState) encode(accounts iter.Seq2[entry.Account, *account], names []string) ([]byte, error) {
	tokens := s.State.Tokens
	if s.State.Format >= Format2 {
		s.State.Tokens = nil
	}
	small, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	buf := append(make([]byte, 0, len(small)+len(s.Step)+len(s.Streams)+len(s.Keys)+tokens.bytes+48*len(names)+64), byte(s.State.Format))
	for _, part := range [][]byte{small, s.Step, s.Streams, s.Keys} {
		buf = wire.Bytes(buf, part)
	}
	if s.State.Format >= Format2 {
		buf = tokens.append(buf)
	}
	var previous struct {
		id     entry.Account
		opened entry.Stamp
	}
	for id, a := range accounts {
		if err := a.verify(id); err != nil {
			return nil, err
		}
		buf = wire.Int(wire.Int(buf, int64(id)-int64(previous.id)), a.opened-previous.opened)
		buf = wire.Bool(wire.Int(wire.Int(buf, a.final), a.available-a.final), a.frozen)
		buf = wire.Uint(wire.Uint(wire.Uint(wire.Uint(buf, a.in.Hi), a.in.Lo), a.out.Hi), a.out.Lo)
		if a.opened != 0 {
			buf = wire.Bytes(buf, names[a.name])
		}
		previous.id, previous.opened = id, a.opened
	}
	return buf, nil
}

// load reads a snapshot's state into the ledger.
func (l *Ledger) load(data []byte) (*savedState, error) {
	r := wire.Reader{Rest: data}
	format, err := readFormat("the ledger's snapshot", r.Byte())
	if err != nil {
		return nil, err
	}
	saved := &savedState{}
	if err := json.Unmarshal(r.Bytes(), saved); err != nil {
		return nil, disk.Corruptf("the ledger's snapshot: %v", err)
	}
	if saved.Home != l.home || !slices.Equal(saved.Names, l.config.Names) {
		return nil, fmt.Errorf("this data belongs to outpost %d of %v; the outposts in a network file can't be changed or reordered", saved.Home, saved.Names)
	}
	saved.Step, saved.Streams, saved.Keys = r.Bytes(), r.Bytes(), r.Bytes()
	if format >= Format2 {
		saved.State.Tokens = readTokenTable(&r)
	} else if saved.State.Tokens == nil {
		r.Fail()
	}
	var id entry.Account
	var opened entry.Stamp
	for len(r.Rest) > 0 {
		id += entry.Account(r.Int())
		opened += entry.Stamp(r.Int())
		a := l.accounts.At(id)
		a.opened, a.final = opened, entry.Amount(r.Int())
		a.available, a.frozen = a.final+entry.Amount(r.Int()), r.Bool()
		a.in, a.out = entry.Total{Hi: r.Uint(), Lo: r.Uint()}, entry.Total{Hi: r.Uint(), Lo: r.Uint()}
		if opened != 0 {
			a.name = uint32(len(l.accounts.names))
			l.accounts.names = append(l.accounts.names, string(r.Bytes()))
		}
	}
	if err := r.Err(); err != nil {
		return nil, disk.Corruptf("the ledger's snapshot: %v", err)
	}
	l.state = saved.State
	l.setFormat(format)
	return saved, nil
}

// resume begins the work of the step at which the snapshot was cut.
func (l *Ledger) resume(index uint64, saved *savedState) error {
	next, err := readStep(slices.Clone(saved.Step), l.state.Format, l.outposts)
	if err != nil {
		return err
	}
	if l.state.Format >= Format2 {
		l.applying.Store(index)
	}
	l.digest = saved.Digest
	l.begin(index, next)
	return l.updateDigest(stepCommand)
}
