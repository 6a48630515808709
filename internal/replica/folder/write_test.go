package folder

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileThatRootReplacesKeepsItsOwner(t *testing.T) {
	path, service := filepath.Join(t.TempDir(), CertFile), os.Geteuid()
	if service == 0 { // anyone else can only replace files as themselves
		service = 65534
	}
	if err := errors.Join(WriteFile(path, []byte("old")), os.Chown(path, service, -1), WriteFile(path, []byte("new"))); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != service {
		t.Errorf("the service's user can't read the new file: %+v, %v", info, err)
	}
}
