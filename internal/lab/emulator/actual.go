package emulator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/folder"
)

const (
	actualFile    = "actual.contacts"
	actualVersion = 1
)

// actualContacts is the plan that the links really follow, as the control endpoint carries it.
type actualContacts struct {
	Plan []byte `json:"plan"` // encoded, or empty if there is none
	// Anchor tells the emulator the mission time, which it needs for nothing else.
	Anchor folder.Anchor `json:"anchor"`
}

// setActual saves a plan, so that it outlasts a restart, and follows it.
func (e *emulator) setActual(a actualContacts) error {
	plan, err := contacts.Decode(a.Plan)
	if err != nil {
		return fmt.Errorf("read the actual contacts: %w", err)
	}
	e.changing.Lock()
	defer e.changing.Unlock()
	if err := folder.WriteAnchor(e.folder.Dir, a.Anchor); err != nil {
		return err
	}
	if err := disk.WriteFile(vfs.Default, filepath.Join(e.folder.Dir, actualFile), actualVersion, a.Plan); err != nil {
		return err
	}
	e.follow(plan, a.Anchor)
	return nil
}

func (e *emulator) loadActual() error {
	data, err := disk.ReadFile(vfs.Default, filepath.Join(e.folder.Dir, actualFile), actualVersion)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	plan, err := contacts.Decode(data)
	if err != nil {
		return fmt.Errorf("read %s: %w", actualFile, err)
	}
	anchor, err := folder.ReadAnchor(e.folder.Dir)
	if err == nil {
		e.follow(plan, anchor)
	}
	return err
}

func (e *emulator) follow(plan *contacts.Plan, anchor folder.Anchor) {
	e.actual = actualContacts{plan.Encoded(), anchor}
	for _, r := range e.relays {
		r.mu.Lock()
		r.model.Follow(plan, anchor.At(r.started, r.network.Speed))
		r.mu.Unlock()
	}
	e.log.Info("following actual contacts", "contacts", plan.Len())
}
