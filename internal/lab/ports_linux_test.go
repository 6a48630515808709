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
func TestAPortThatWasPickedWhileChildrenStartIsFree(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command(os.DevNull).Run() // only the fork matters
			}
		})
	}
	for i := range 200 {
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
	release := holdForks()
	listener, err := net.Listen("tcp", loopback+":0")
	if err == nil {
		err = listener.Close() // it leaves nothing in TIME_WAIT, as when a reservation has run out
	}
	if release(); err != nil {
		t.Fatal(err)
	}
	n := network.Scaled(2, 1)
	first := n.Endpoints()[0]
	*first.Address = listener.Addr().String()
	defer HoldPorts(n)()

	// A plain bind fails on just the ports that the kernel won't hand out.
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(socket)
	at := netip.MustParseAddrPort(*first.Address)
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a stranger that binds the port gets %v", err)
	}
	if err := tryPort(first); err != nil {
		t.Errorf("its replica can't listen: %v", err)
	}
}
