package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readDirectly also turns off updates of the access time, which could make a read wait for the file system's journal.
// A file system may refuse either flag, and that costs only speed.
func readDirectly(fd uintptr) {
	_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
}

// kernelDepth is how many reads the kernel may have at once. It counts against the machine's fs.aio-max-nr.
const kernelDepth = 256

// kernelQueue is a context of Linux AIO. The first read makes it, so a node that keeps nothing on disk has none.
type kernelQueue struct {
	eventFD int
	context uintptr
	// reads keeps the buffers alive that the kernel writes to, and free lists its empty slots.
	reads [kernelDepth]*Read
	free  []uint64

	// The arguments of the system calls.
	requests [kernelDepth]iocb
	pointers [kernelDepth]*iocb
	events   [kernelDepth]ioEvent
	noWait   unix.Timespec
}

// iocb and ioEvent are from linux/aio_abi.h, for little-endian machines. The zero opcode is a read.
type iocb struct {
	data           uint64
	_, rwFlags     uint32
	_, _           uint16
	fd             uint32
	buffer, bytes  uint64
	offset, _      int64
	flags, eventFD uint32
}

type ioEvent struct {
	data, _   uint64
	result, _ int64
}

const iocbFlagResFD = 1

// submit returns how many of the first reads the kernel took.
func (k *kernelQueue) submit(reads []*Read) int {
	if k.free == nil {
		k.open()
	}
	reads = reads[:min(len(reads), len(k.free))]
	for i, r := range reads {
		k.requests[i] = iocb{
			data: k.free[len(k.free)-1-i], rwFlags: unix.RWF_NOWAIT, fd: r.file.(*directFile).fd,
			buffer: uint64(uintptr(unsafe.Pointer(&r.blocks[0]))), bytes: uint64(len(r.blocks)), offset: r.offset,
			flags: iocbFlagResFD, eventFD: uint32(k.eventFD),
		}
	}
	taken, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, k.context, uintptr(len(reads)), uintptr(unsafe.Pointer(&k.pointers)))
	if errno != 0 {
		return 0
	}
	for i, r := range reads[:taken] {
		k.reads[k.requests[i].data] = r
	}
	k.free = k.free[:len(k.free)-int(taken)]
	return int(taken)
}

// open leaves the context zero if it fails, and io_submit then refuses every read.
func (k *kernelQueue) open() {
	_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, kernelDepth, uintptr(unsafe.Pointer(&k.context)), 0)
	for i := range k.requests {
		k.pointers[i], k.free = &k.requests[i], append(k.free, uint64(i))
	}
}

// collect reports each finished read, with its length or a negative error number.
func (k *kernelQueue) collect(finished func(r *Read, bytes int)) {
	if len(k.free) == kernelDepth {
		return
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, k.context, 0, kernelDepth,
		uintptr(unsafe.Pointer(&k.events)), uintptr(unsafe.Pointer(&k.noWait)), 0)
	if errno != 0 {
		return
	}
	for _, e := range k.events[:count] {
		finished(k.reads[e.data], int(e.result))
		k.reads[e.data], k.free = nil, append(k.free, e.data)
	}
}

func (k *kernelQueue) close() {
	if k.context != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, k.context, 0, 0) // it fails only for an unknown context
	}
}
