package cli_test

import (
	"os"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

func TestAReplicaOutlivesTheReaderOfItsLog(t *testing.T) {
	o := newOperator(t)
	n, err := network.Parse([]byte(twoOutposts))
	o.check(err)
	n.Speed = 1
	o.check(lab.Place(n, 0))
	text, err := n.Marshal()
	o.check(err)
	o.write("network.toml", string(text))
	o.run("init --network network.toml --accounts accounts.csv --dir made", 0, "meridian node --dir")

	reader, log, err := os.Pipe()
	o.check(err)
	defer log.Close()
	o.check(reader.Close())
	node := o.command("node --dir made/mars-1")
	node.Stderr = log
	o.check(node.Start())
	ended := make(chan struct{})
	go func() { _ = node.Wait(); close(ended) }()
	t.Cleanup(func() {
		_ = node.Process.Kill()
		<-ended
		_ = folder.ForgetWitness(o.path("made/mars-1"))
	})
	// It logs that it leads before it answers, and writes its last lines out before it exits.
	labtest.Await(t, "the replica to answer", func() bool {
		select {
		case <-ended:
			t.Fatalf("the replica has ended: %v", node.ProcessState)
		default:
		}
		return o.command("balance mars:1 --timeout 1s --dir made/admin").Run() == nil
	})
	o.check(node.Process.Signal(syscall.SIGTERM))
	if <-ended; !node.ProcessState.Success() {
		t.Fatalf("the replica ended with %v", node.ProcessState)
	}
}
