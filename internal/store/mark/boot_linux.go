package mark

import "os"

// DefaultDir is memory that outlives a process and ends with the boot.
const DefaultDir = "/dev/shm"

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
