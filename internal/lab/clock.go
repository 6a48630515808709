package lab

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/folder"
)

// heldClock is the mission time at which a stopped network stands.
type heldClock struct {
	Mission entry.Time `toml:"mission_ns"`
}

func (l *Lab) heldPath() string { return filepath.Join(folder.LabDir(l.root), "stopped.toml") }

// holdClock stops mission time for a network that is not running, unless Stop
// has done so. Every replica writes to its log about once a mission second, so
// the newest file tells when the last of them died.
func (l *Lab) holdClock() error {
	if exists(l.heldPath()) {
		return nil
	}
	var last time.Time
	for _, r := range l.Replicas() {
		_ = filepath.WalkDir(r.DataDir(), func(_ string, d fs.DirEntry, err error) error { // a wiped folder tells nothing
			if err == nil {
				if info, err := d.Info(); err == nil && info.ModTime().After(last) {
					last = info.ModTime()
				}
			}
			return err
		})
	}
	return l.holdClockAt(last)
}

func (l *Lab) holdClockAt(wall time.Time) error {
	anchor, err := l.Anchor()
	if err != nil {
		return err
	}
	held := heldClock{anchor.Mission}
	if wall.After(anchor.Wall) {
		held.Mission = anchor.At(wall, l.Network.Speed)
	}
	return folder.WriteTOML(l.heldPath(), held)
}

// releaseClock lets mission time run on from where it was held.
func (l *Lab) releaseClock() error {
	var held heldClock
	if err := folder.ReadTOML(l.heldPath(), &held); err != nil {
		return err
	}
	anchor := folder.Anchor{Mission: held.Mission, Wall: time.Now()}
	if err := each(l.Replicas(), func(r Replica) error { return folder.WriteAnchor(r.Dir, anchor) }); err != nil {
		return err
	}
	if err := errors.Join(folder.WriteAnchor(l.Admin.Dir, anchor), folder.WriteAnchor(folder.EmulatorDir(l.root), anchor)); err != nil {
		return err
	}
	return os.Remove(l.heldPath())
}
