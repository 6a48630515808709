package witness

import "syscall"

// BootID names this boot of the machine.
func BootID() (string, error) { return syscall.Sysctl("kern.bootsessionuuid") }
