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
