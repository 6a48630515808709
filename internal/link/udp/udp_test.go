package udp

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// listen opens a replica's socket on a free port, which it writes into n.
func listen(t *testing.T, n *network.Network, home entry.Outpost, slot int) (*Socket, <-chan string) {
	t.Helper()
	n.Outposts[home].Replicas[slot].Link = "127.0.0.1:0"
	s, err := Listen(n, home, slot, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	n.Outposts[home].Replicas[slot].Link = s.conn.LocalAddr().String()
	heard := make(chan string, 1000)
	go s.Serve(func(d []byte) { heard <- string(d) })
	return s, heard
}

func TestDatagramsGoToEveryReplicaOrToTheEmulator(t *testing.T) {
	n := network.Scaled(3, 2)
	for i := range n.Links {
		n.Links[i].Via = "127.0.0.1:0" // nowhere, until the sockets have ports
	}
	_, first := listen(t, n, 1, 0)
	_, second := listen(t, n, 1, 1)
	_, emulator := listen(t, n, 2, 0)
	n.Links = []network.Link{{From: 0, To: 1}, {From: 0, To: 2, Via: n.Outposts[2].Replicas[0].Link}}
	s, _ := listen(t, n, 0, 0)
	for len(*s.targets.Load()) == 0 {
		time.Sleep(time.Millisecond)
	}
	s.Send(n.Links[0].ID(), []byte("direct"))
	s.Send(n.Links[1].ID(), []byte("emulated"))
	s.Flush()
	if got := <-first + " " + <-second + " " + <-emulator; got != "direct direct emulated" {
		t.Fatalf("heard %q", got)
	}
	if _, err := Listen(n, 0, 0, s.log); err == nil || !strings.Contains(err.Error(), n.Outposts[0].Replicas[0].Link) {
		t.Fatalf("a busy port gave %v", err)
	}
}
