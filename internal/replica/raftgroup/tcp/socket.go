package tcp

import (
	"net"
	"sync"
	"syscall"
)

// socket is a connection whose writes never wait. It keeps what the kernel has no room for,
// below TLS, which can't resume a write.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn // nil until writes are to stop waiting
	// mu is there for the alerts that TLS writes as it reads. Other writes never overlap a drain.
	mu sync.Mutex
	// unsent is bounded by the caller, who drains it before writing more.
	unsent []byte
}

// stopWaiting ends the ordinary writes that a handshake needs.
func (s *socket) stopWaiting() (err error) {
	s.raw, err = s.SyscallConn()
	return err
}

// Write leaves errors for drain to meet again.
func (s *socket) Write(p []byte) (int, error) {
	if s.raw == nil {
		return s.TCPConn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	sent := 0
	if len(s.unsent) == 0 {
		_ = s.raw.Write(func(fd uintptr) bool {
			sent, _ = syscall.Write(int(fd), p)
			return true
		})
	}
	s.unsent = append(s.unsent, p[max(sent, 0):]...)
	return len(p), nil
}

// drain waits until the kernel has taken everything.
func (s *socket) drain() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > 0 {
		_, err = s.TCPConn.Write(s.unsent)
		s.unsent = s.unsent[:0]
	}
	return err
}
