package tcp

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASlowNetworkShowsAsABacklog(t *testing.T) {
	for rate, want := range map[uint64]time.Duration{1 << 20: 3 * time.Second, 1 << 30: 3 * time.Second / 1024, 0: 0} {
		if got := backlogOf(&unix.TCPInfo{Notsent_bytes: 3 << 20, Delivery_rate: rate}).Wait; got != want {
			t.Errorf("at %d bytes a second, 3 MiB wait for %v, want %v", rate, got, want)
		}
	}
}

// Pacing holds bytes back as a slow card does. But it leaves none in flight, so the kernel measures loopback's own rate.
func TestTheKernelTellsOfBytesThatWait(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if far, err := listener.Accept(); err == nil {
			defer far.Close()
			_, _ = io.Copy(io.Discard, far)
		}
	}()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, idle := askKernel(conn); idle.Wait != 0 {
		t.Fatalf("an idle connection has %+v", idle)
	}
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 1<<20) })
	if err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = conn.Write(make([]byte, 64<<20)) }()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if _, b := askKernel(conn); b.Wait > 0 {
			return
		}
	}
	t.Error("it never showed")
}
