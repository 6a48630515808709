package lab

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

// A child has copies of its parent's sockets from its fork until its exec.
func TestAPortThatWasPickedWhileChildrenStartIsFree(t *testing.T) { pickWhileChildrenStart(t, 200) }

// A process has only one first child, so each try needs a new process.
func TestAPortThatWasPickedWhileTheFirstChildStartsIsFree(t *testing.T) {
	const fresh = "MERIDIAN_TEST_FRESH_PROCESS"
	if os.Getenv(fresh) != "" {
		pickWhileChildrenStart(t, 8)
		return
	}
	for range 60 {
		try := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		try.Env = append(os.Environ(), fresh+"=1", "GORACE=atexit_sleep_ms=0")
		if out, err := try.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
}

func pickWhileChildrenStart(t *testing.T, ports int) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command(os.DevNull).Run() // only the fork matters
			}
		})
	}
	for i := range ports {
		e := network.Endpoint{Protocol: []string{"tcp", "udp"}[i%2], Address: new(string)}
		if err := pickPort(e); err != nil {
			t.Fatal(err)
		}
		if err := tryPort(e); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAHeldPortStaysTakenForAllButItsOwnListener(t *testing.T) {
	n := network.Scaled(2, 1)
	first := n.Endpoints()[0]
	*first.Address = unreservedPort(t)
	defer HoldPorts(n)()

	requireTaken(t, portOf(*first.Address))
	if err := tryPort(first); err != nil {
		t.Errorf("its replica can't listen: %v", err)
	}
}

func TestAStoppedReplicasLinkStaysGuarded(t *testing.T) {
	guard := portOf(unreservedPort(t))
	if err := (Replica{Dir: t.TempDir(), link: loopbackAt(mirror(guard))}).end(true); err != nil {
		t.Fatal(err)
	}
	requireTaken(t, max(guard, mirror(guard)))
}

// unreservedPort leaves nothing in TIME_WAIT, as when a reservation has run out.
func unreservedPort(t *testing.T) string {
	defer holdForks()()
	listener, err := net.Listen("tcp", loopback+":0")
	if err == nil {
		err = listener.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	return listener.Addr().String()
}

// requireTaken tries a plain bind, which fails on just the ports that the kernel won't hand out.
func requireTaken(t *testing.T, port int) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(socket)
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: netip.MustParseAddr(loopback).As4(), Port: port}); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a stranger that binds the port gets %v", err)
	}
}
