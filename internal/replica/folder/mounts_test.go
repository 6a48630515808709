package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAReplicaDoesNotStartOnADiskThatIsNotMounted(t *testing.T) {
	r, mount := create(t).load(0, 0), filepath.Join(t.TempDir(), "disk")
	start := func(when, refusal string, changes ...error) {
		t.Helper()
		if err := errors.Join(changes...); err != nil {
			t.Fatal(err)
		}
		if err := r.ClaimData(); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Fatalf("%s, the start gives %v", when, err)
		}
	}
	start("on its disk", "", os.Rename(r.DataDir, mount), os.Symlink(mount, r.DataDir))
	start("with no mount point", "which is not there", os.Rename(mount, mount+".unmounted"))
	start("with an empty mount point", "is not mounted", os.Mkdir(mount, 0o700))
	if names, _ := os.ReadDir(mount); len(names) > 0 {
		t.Fatalf("it wrote %v to the disk beneath", names)
	}
	start("with the disk back", "", os.Remove(mount), os.Rename(mount+".unmounted", mount))
	start("with that disk emptied", "", errorOf(SetDataAside(r.Dir)))
	start("on the operator's word", "", os.Rename(mount, mount+".unmounted"), os.Mkdir(mount, 0o700), os.Remove(filepath.Join(r.Dir, dataPlaceFile)))

	// The data folder can also be a mount point itself.
	here := must(placeOf(r.Dir))
	own := filepath.Join(here.Path, DataFolder)
	start("as an empty mount point", "is not mounted", os.Remove(r.DataDir), os.Mkdir(r.DataDir, 0o700),
		WriteTOML(filepath.Join(r.Dir, dataPlaceFile), place{Path: own, Mount: own}))
}

func errorOf[T any](_ T, err error) error { return err }

func TestAShareThatShouldHoldAFolderIsMissed(t *testing.T) {
	const table = `# <file system> <mount point> <type> <options>
/dev/sda1 / ext4 defaults 0 1
/swapfile none swap sw 0 0
nas:/ledger /mnt/nas/ nfs defaults 0 0
//nas/old /mnt/old\040share cifs noauto 0 0
#nas:/gone /mnt/gone nfs defaults 0 0
/srv/a /mnt/bound none rw,bind 0 0
`
	for folder, want := range map[place]string{
		{Path: "/mnt/nas", Mount: "/"}:               "/mnt/nas",
		{Path: "/mnt/nas/mars", Mount: "/"}:          "/mnt/nas",
		{Path: "/mnt/nas/mars", Mount: "/mnt/nas"}:   "",
		{Path: "/mnt/nasty", Mount: "/"}:             "",
		{Path: "/mnt/old share/mars", Mount: "/mnt"}: "/mnt/old share",
		{Path: "/mnt/gone", Mount: "/"}:              "",
		{Path: "/mnt/bound", Mount: "/"}:             "",
	} {
		if got := folder.missingMount(table); got != want {
			t.Errorf("%+v lacks %q, want %q", folder, got, want)
		}
	}
}

func TestAShareThatTookABackupIsMissed(t *testing.T) {
	r, mount := create(t).load(0, 0), must(placeOf(t.TempDir())).Path
	if err := r.checkShare(place{Path: mount, Mount: mount}); err != nil {
		t.Fatal(err)
	}
	if _, err := r.checkDestination(filepath.Join(mount, "mars")); err == nil || !strings.Contains(err.Error(), mount+" is not mounted") {
		t.Errorf("a backup beneath the share gives %v", err)
	}
	if _, err := r.checkDestination(mount + "-beside"); err != nil {
		t.Errorf("a backup elsewhere gives %v", err)
	}
}

// A mount point with nothing mounted on it is an empty folder like any other.
func TestAFirstBackupInAFolderMustNameItsFileSystem(t *testing.T) {
	r, mount := create(t).load(0, 0), t.TempDir()
	to, beneath := filepath.Join(mount, "mars"), must(placeOf(mount)).Mount
	for on, want := range map[string]string{"": "add --on " + beneath, mount: "mount the share"} {
		if err := r.CheckIntended(to, on); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with --on %q, a backup beneath the share gives %v", on, err)
		}
	}
	if err := r.CheckIntended(to, beneath); err != nil {
		t.Errorf("a backup that is meant for this disk gives %v", err)
	}
	if err := errors.Join(os.Mkdir(to, 0o700), os.WriteFile(filepath.Join(to, backupFile), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, later := range []string{to, to + "-tuesday", filepath.Join(beneath, "mars"), filepath.Join(r.Dir, "backup")} {
		if err := r.CheckIntended(later, ""); err != nil {
			t.Errorf("a backup in %s gives %v", later, err)
		}
	}
}
