package emulator

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/net/ipv4"
)

// maxSegments keeps a run of full datagrams under the 64 kB of one UDP write.
const maxSegments = 44

// sender writes datagrams with as few trips through the kernel's network stack as it can.
type sender struct {
	socket *ipv4.PacketConn
	// segments says that the kernel takes a run of datagrams of one size as
	// one write, and cuts it up again itself.
	segments bool
	batch    []ipv4.Message
}

// send gives every target its copies. A nil target is one whose address is not known.
func (s *sender) send(datagrams [][]byte, targets []*net.UDPAddr) {
	s.pack(datagrams)
	for i, target := range targets {
		if target == nil {
			continue
		}
		// Any other failure is of one replica's address, and must not cost the others their copies.
		if err := s.write(target); s.segments && cannotSegment(err) {
			s.segments = false
			s.send(datagrams, targets[i:])
			return
		}
	}
}

// cannotSegment recognizes a small MTU and a device without checksum offload.
func cannotSegment(err error) bool {
	return errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EMSGSIZE) || errors.Is(err, syscall.EIO)
}

func (s *sender) pack(datagrams [][]byte) {
	s.batch = s.batch[:0]
	for len(datagrams) > 0 {
		size, run := len(datagrams[0]), 1
		for s.segments && size > 0 && run < min(len(datagrams), maxSegments) && len(datagrams[run]) == size {
			run++
		}
		m := ipv4.Message{Buffers: datagrams[:run]}
		if run > 1 {
			m.OOB = segmentControl(size)
		}
		s.batch, datagrams = append(s.batch, m), datagrams[run:]
	}
}

func (s *sender) write(target *net.UDPAddr) error {
	for i := range s.batch {
		s.batch[i].Addr = target
	}
	for rest := s.batch; len(rest) > 0; {
		sent, err := s.socket.WriteBatch(rest, 0)
		if err != nil {
			return err
		}
		rest = rest[sent:]
	}
	return nil
}
