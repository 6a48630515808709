package main

import (
	"os"
	"regexp"
	"testing"
)

// ProtectSystem=strict leaves only the listed paths writable, and follows a link only if that itself is listed.
func TestTheServiceMayWriteToDataThatIsALink(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/meridian.service")
	if !regexp.MustCompile(`(?m)^ReadWritePaths=.* -/var/lib/meridian/data( |$)`).Match(unit) {
		t.Errorf("the unit doesn't list the data folder: %v", err)
	}
}

// systemd looks up every listed path before it starts the replica, and forgives only one that doesn't exist.
// A share that is stale fails that look-up, or hangs it. Mounts below a listed path are left alone.
func TestTheServiceListsTheFolderAboveAVaultsShare(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/meridian.service")
	if !regexp.MustCompile(`(?m)^ReadWritePaths=-/mnt$`).Match(unit) || regexp.MustCompile(`(?m)^[^#\n]*/mnt/`).Match(unit) {
		t.Errorf("the unit must list /mnt, and nothing that is mounted in it: %v", err)
	}
}
