package udp

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// bothLoopbacks is a name server that gives every name the addresses 127.0.0.1 and ::1.
func bothLoopbacks(t *testing.T) *net.Resolver {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	records := map[dnsmessage.Type]dnsmessage.ResourceBody{
		dnsmessage.TypeA:    &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
		dnsmessage.TypeAAAA: &dnsmessage.AAAAResource{AAAA: netip.IPv6Loopback().As16()},
	}
	go func() {
		for buffer := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, from, err := server.ReadFrom(buffer)
			if err != nil || m.Unpack(buffer[:n]) != nil {
				return
			}
			q := m.Questions[0]
			m.Response, m.Answers = true, []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: records[q.Type]}}
			answer, _ := m.Pack()
			_, _ = server.WriteTo(answer, from)
		}
	}()
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}
}

func TestANameWithBothKindsOfAddressGivesOneThatHasARoute(t *testing.T) {
	for unroutable, want := range map[string]string{"": "127.0.0.1:7402", "udp6": "127.0.0.1:7402", "udp4": "[::1]:7402"} {
		r := Resolver{dialer: net.Dialer{Resolver: bothLoopbacks(t), Control: func(protocol, _ string, _ syscall.RawConn) error {
			if protocol == unroutable {
				return syscall.ENETUNREACH
			}
			return nil
		}}}
		await(t, want, func() bool {
			address, err := r.Lookup("mars.test:7402")
			return err == nil && address.String() == want
		})
	}
}
