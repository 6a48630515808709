package folder

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/network"
)

func TestAFileThatRootReplacesKeepsItsOwner(t *testing.T) {
	path, service := filepath.Join(t.TempDir(), CertFile), serviceUser()
	if err := errors.Join(WriteFile(path, []byte("old")), os.Chown(path, service, -1), WriteFile(path, []byte("new"))); err != nil {
		t.Fatal(err)
	}
	requireOwner(t, path, service)
}

func TestANewSettingsFileFromRootBelongsToItsFoldersOwner(t *testing.T) {
	dir, service := t.TempDir(), serviceUser()
	settings, token := filepath.Join(dir, "new.toml"), filepath.Join(dir, "shop.token")
	if err := errors.Join(os.Chown(dir, service, -1), WriteTOML(settings, struct{ N int }{1}), WriteFile(token, nil)); err != nil {
		t.Fatal(err)
	}
	requireOwner(t, settings, service)
	requireOwner(t, token, os.Geteuid())
}

func TestAFolderThatRootMakesForARenewalBelongsToTheOperator(t *testing.T) {
	a, operator, dir := create(t), serviceUser(), filepath.Join(t.TempDir(), "mars-1")
	if err := errors.Join(os.Chown(a.Dir, operator, -1), a.RenewCertificate(dir, network.Mars, 0)); err != nil {
		t.Fatal(err)
	}
	requireOwner(t, dir, operator)
	requireOwner(t, filepath.Join(dir, CertFile), operator)
}

func TestDataThatRootRestoresBelongsToItsFoldersOwner(t *testing.T) {
	data, service := t.TempDir(), serviceUser()
	if err := os.Chown(data, service, -1); err != nil {
		t.Fatal(err)
	}
	_, err := replaceData(vfs.Default, data, func(dir string) error {
		return errors.Join(os.Mkdir(filepath.Join(dir, "log"), 0o700), os.WriteFile(filepath.Join(dir, "log", "segment"), nil, 0o600))
	})
	if err != nil {
		t.Fatal(err)
	}
	requireOwner(t, filepath.Join(data, "log"), service)
	requireOwner(t, filepath.Join(data, "log", "segment"), service)
}

func TestWhatRootAddsToAReplicasFolderBelongsToItsOwner(t *testing.T) {
	r, service := create(t).load(network.Mars, 0), serviceUser()
	if err := errors.Join(os.RemoveAll(r.DataDir), os.Chown(r.Dir, service, -1)); err != nil {
		t.Fatal(err)
	}
	defer must(Lock(r.Dir))()
	if err := r.AdoptData(); err != nil {
		t.Fatal(err)
	}
	requireOwner(t, filepath.Join(r.Dir, lockFile), service)
	requireOwner(t, r.DataDir, service)
	for _, name := range ownerFiles {
		requireOwner(t, filepath.Join(r.DataDir, name), service)
	}
}

// serviceUser is another user if the test runs as root. Anyone else can only write files as themselves.
func serviceUser() int { return cmp.Or(os.Geteuid(), 65534) }

func requireOwner(t *testing.T, path string, user int) {
	t.Helper()
	if info, err := os.Stat(path); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != user {
		t.Errorf("the service's user can't read %s: %v", path, err)
	}
}
