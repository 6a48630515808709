//go:build !linux

package udp

import "golang.org/x/sys/unix"

var bufferOptions = []int{unix.SO_RCVBUF, unix.SO_SNDBUF}

func canSegment(int) bool { return false }

func segmentControl(int) []byte { return nil }
