//go:build long

package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/replica/folder"
)

// With one replica down, the other two have their data replaced by a copy as they run, as when a volume is moved.
func TestProductionDataReplacedUnderRunningReplicas(t *testing.T) {
	o, stops := newProduction(t)
	dataOf := func(name string) string { return filepath.Join(o.dir, "machines", name, folder.DataFolder) }
	stops["mars-3"]()
	for _, name := range []string{"mars-1", "mars-2"} {
		text, err := os.ReadFile(filepath.Join(o.dir, name+".pid"))
		o.check(err)
		pid, err := strconv.Atoi(string(text))
		o.check(err)
		// It is paused for the copy, which must be current if the replica is to carry on from it.
		o.check(syscall.Kill(pid, syscall.SIGSTOP))
		var status syscall.WaitStatus
		_, err = syscall.Wait4(pid, &status, syscall.WUNTRACED, nil)
		data := dataOf(name)
		o.check(errors.Join(err, os.Rename(data, data+".old"), os.CopyFS(data, os.DirFS(data+".old")), syscall.Kill(pid, syscall.SIGCONT)))
	}
	var requests []*api.Payment
	for i := range 20 {
		requests = append(requests, &api.Payment{Key: fmt.Sprint("moved-", i), From: "mars:1", To: "earth:1", AmountMinor: 1})
	}
	ids := o.pay(requests)

	names := []string{"mars-1", "mars-2", "mars-3"}
	for _, name := range names {
		stops[name]()
		o.check(folder.ForgetWitness(filepath.Dir(dataOf(name))))
	}
	for _, name := range names {
		o.serve(name)
	}
	o.awaitVoters()
	o.mustReplay(requests, ids)
}
