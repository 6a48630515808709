package carried

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// As when another user has moved it there.
func TestACopyThatMayNotBeReadIsTrouble(t *testing.T) {
	sim := loop.NewSim(1)
	f := Feeder{Config: Config{
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return fs.ErrPermission })), Dir: Folder,
		NewLoop: func() loop.Loop { return sim.NewProcess().NewLoop("carried") }, Summary: func() *ledger.Summary { return nil },
	}}
	f.Look()
	sim.Run(time.Second)
	if err := f.Trouble(); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("the trouble is %v", err)
	}
}
