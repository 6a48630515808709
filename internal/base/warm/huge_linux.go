package warm

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// InHugePages asks the kernel to keep some values in huge pages. Over a gigabyte, most of the cost
// of a random access is otherwise in translating its address (journal/accounts.md).
func InHugePages[T any](values []T) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), len(values)*int(unsafe.Sizeof(values[0])))
	_ = unix.Madvise(bytes, unix.MADV_HUGEPAGE) // it is only a hint
}
