package loop

import "golang.org/x/sys/unix"

const canRenice = true

// renice lowers the priority of the calling thread alone, and gives its id.
func renice(by int) (thread int) {
	thread = unix.Gettid()
	// The kernel gives 20 less the niceness. A thread that is refused works as well as before.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, 20-priority+by)
	}
	return thread
}
