//go:build !amd64 || purego

package erasure

func (factor) mixQuickly(mixing, []byte, []byte, int) bool { return false }
