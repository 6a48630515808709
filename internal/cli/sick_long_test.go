//go:build long

package cli_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestAReplicaWhoseLogNobodyReadsKeepsWorkingAndIsNamed(t *testing.T) {
	o, stops := newProduction(t)
	stops["mars-1"]()
	unread, stderr, err := os.Pipe()
	o.check(err)
	defer unread.Close()
	o.check(stderr.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := stderr.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the pipe is not full: %v", err)
	}
	node := o.command("node --dir machines/mars-1")
	node.Stderr = stderr
	o.check(errors.Join(node.Start(), stderr.Close()))
	defer func() {
		o.check(node.Process.Kill())
		_ = node.Wait() // it was killed
	}()
	o.awaitVoters()

	// No majority can do without it now, and it logs each deposit as it applies it.
	stops["mars-2"]()
	c, err := o.lab().Client(mars)
	o.check(err)
	defer c.Close()
	for i := range 3 {
		_, err := c.Deposit(t.Context(), &api.CashRequest{Key: fmt.Sprint(i), Account: "mars:1", AmountMinor: 1})
		o.check(err)
	}
	o.awaitOutput("status --at mars", 0, "slow_replica: mars/1 is sick: its stderr loop has been stuck")
	labtest.Await(t, "the healthy replica to lead", func() bool {
		return slices.ContainsFunc(o.lab().ReplicasAt(mars), func(r lab.Replica) bool {
			s, _ := o.lab().Status(t.Context(), r)
			return r.Slot == 2 && s.GetReplica().GetRole() == "leader"
		})
	})
}
