//go:build !(amd64 || arm64) || purego

package warm

import "unsafe"

func prefetch(unsafe.Pointer) {}
