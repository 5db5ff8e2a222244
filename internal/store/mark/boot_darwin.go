package mark

import "golang.org/x/sys/unix"

// DefaultDir outlives a process. The boot ID in the file voids it after a reboot.
const DefaultDir = "/tmp"

func bootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
