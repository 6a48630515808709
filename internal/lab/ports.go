package lab

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"meridian.example/meridian/internal/base/network"
)

const (
	loopback = "127.0.0.1"
	// SecureLoopback is an API address that Place adds a port to. It resolves to loopback, but is not known as that without resolving it, and so gets TLS.
	SecureLoopback = "LOCALHOST"
	// From firstEphemeralPort on, the kernel may hand a port to another process at any moment, so it is asked for one.
	firstEphemeralPort = 32768
	// portWait allows for a socket that we have closed, but that a child still holds between its fork and its exec.
	portWait = 500 * time.Millisecond
)

// Place gives every process of n loopback addresses: consecutive ports from
// base, the APIs first, or ports that the kernel picks if base is 0.
func Place(n *network.Network, base int) (err error) {
	endpoints := n.Endpoints()
	if last := base + len(endpoints) - 1; base < 0 || last > 65535 {
		return fmt.Errorf("the base port is %d, and this network needs %d ports between 1 and 65535", base, len(endpoints))
	}
	for i, e := range endpoints {
		secure := *e.Address == SecureLoopback
		if base != 0 {
			*e.Address = loopbackAt(base + i)
		} else if err := pickPort(e); err != nil {
			return fmt.Errorf("find a free port: %w", err)
		}
		if secure {
			*e.Address = strings.Replace(*e.Address, loopback, SecureLoopback, 1)
		}
	}
	return nil
}

// KeepPorts gives n the addresses that they had in was. One that is new, as for a new link, gets the first free port above those.
func KeepPorts(n, was *network.Network) error {
	had, highest := map[string]string{}, 0
	for _, e := range was.Endpoints() {
		had[e.What], highest = *e.Address, max(highest, portOf(*e.Address))
	}
	for _, e := range n.Endpoints() {
		for *e.Address = had[e.What]; *e.Address == ""; {
			if highest++; highest >= firstEphemeralPort {
				if err := pickPort(e); err != nil {
					return fmt.Errorf("find a free port: %w", err)
				}
			} else if *e.Address = loopbackAt(highest); tryPort(e) != nil {
				*e.Address = ""
			}
		}
	}
	return nil
}

// pickPort asks the kernel for a TCP port. Nothing can reserve a UDP port, so that one lies below those that the kernel hands out.
// It mirrors a reserved TCP port, which keeps other labs off it.
func pickPort(e network.Endpoint) (err error) {
	for range 10 {
		if *e.Address, err = reservePort(loopback + ":0"); err != nil || e.Protocol == "tcp" {
			return err
		}
		reserved := portOf(*e.Address)
		*e.Address = loopbackAt(min(reserved, mirror(reserved)))
		if err = tryPort(e); err == nil {
			break
		}
	}
	return err
}

// mirror pairs each port that the kernel hands out with one that it doesn't.
func mirror(port int) int { return 2*firstEphemeralPort - 1 - port }

// guardOf is the TCP port whose reservation keeps other labs off an address that pickPort gave.
func guardOf(address string) int { return max(portOf(address), mirror(portOf(address))) }

func loopbackAt(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }

// portOf is 0 for an address that has none.
func portOf(address string) int {
	_, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return number
}

// HoldPorts keeps the kernel from handing out again the ports that it picked for n, however long their processes are down.
// Only Linux lets a listener share a port with the socket that holds it. Elsewhere a reservation lasts reservePort's minute.
func HoldPorts(n *network.Network) (release func()) {
	var sockets []int
	if endpoints := n.Endpoints(); runtime.GOOS == "linux" && portOf(*endpoints[0].Address) >= firstEphemeralPort {
		defer holdForks()()
		for _, e := range endpoints {
			socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
			if err != nil {
				break
			}
			sockets = append(sockets, socket)
			syscall.CloseOnExec(socket)
			if syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil {
				_ = syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: guardOf(*e.Address)}) // it fails if the listener came first
			}
		}
	}
	return func() {
		for _, socket := range sockets {
			syscall.Close(socket)
		}
	}
}

// holdForks keeps this process from starting a child, which would keep a socket open after we have closed it, until its exec.
// On other systems than Linux, package net takes the same lock, so holding it could deadlock.
func holdForks() (release func()) {
	if runtime.GOOS != "linux" {
		return func() {}
	}
	probeForks()
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}

// probeForks gets the one fork that ForkLock doesn't stop out of the way.
// Package os makes it to see whether the kernel has pidfds, when it first starts or finds a process.
var probeForks = sync.OnceFunc(func() {
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Release() // it can't fail on Linux
	}
})

// reservePort takes a TCP port and leaves it in TIME_WAIT. For about a minute
// the kernel then gives it to nobody else, while a listener can still ask for it.
func reservePort(wanted string) (string, error) {
	defer holdForks()()
	listener, err := net.Listen("tcp", wanted)
	if err != nil {
		return "", err
	}
	defer listener.Close()
	address := listener.Addr().String()
	dialled, err := net.Dial("tcp", address)
	if err != nil {
		return "", err
	}
	accepted, err := listener.Accept()
	if err == nil {
		err = accepted.Close() // the side that closes first is the one that waits
	}
	return address, errors.Join(err, dialled.Close())
}

func tryPort(e network.Endpoint) (err error) {
	defer holdForks()()
	var socket io.Closer
	if e.Protocol == "udp" {
		socket, err = net.ListenPacket(e.Protocol, *e.Address)
	} else {
		socket, err = net.Listen(e.Protocol, *e.Address)
	}
	if err != nil {
		return err
	}
	return socket.Close()
}

func checkPorts(n *network.Network) (err error) {
	for _, e := range n.Endpoints() {
		within(portWait, func() bool { err = tryPort(e); return !errors.Is(err, syscall.EADDRINUSE) })
		if err != nil {
			return fmt.Errorf("can't use the port for %s: %w; free it, or choose another --base-port", e.What, err)
		}
	}
	return nil
}
