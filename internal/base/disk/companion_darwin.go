package disk

import "errors"

// APFS promises no overwrite in place, so a Companion always has a sync of its own.
func sharesFlush(_, _ uintptr) bool { return false }

func blockOf(uintptr) uint64      { return 0 }
func startWriting(uintptr) error  { return errors.ErrUnsupported }
func finishWriting(uintptr) error { return errors.ErrUnsupported }
