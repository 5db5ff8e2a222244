package bucket_test

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/archive/bucket"
)

// mountCachingFolder mounts a FUSE directory of as many empty files as the counter says. The kernel caches its attributes for an hour, and
// its listing until it sees them change, as it does for NFS. The mount is read-only, or each reading would void the time of access.
func mountCachingFolder(t *testing.T, files *atomic.Uint64) string {
	const lookUp, forget, getAttributes, initialise, openDir, readDir, releaseDir, batchForget = 1, 2, 3, 26, 27, 28, 29, 42
	const hour, invalidatesByTime, keepsListing = 3600, 1 << 12, 1<<1 | 1<<3
	dir, order := t.TempDir(), binary.NativeEndian
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Skip("this test needs FUSE:", err)
	}
	if err := unix.Mount("lately-test", dir, "fuse", unix.MS_RDONLY, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device)); err != nil {
		must(t, unix.Close(device))
		t.Skip("this test needs the right to mount:", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH)) })
	encode := func(values ...any) (data []byte) {
		for _, value := range values {
			data, _ = binary.Append(data, order, value) // each has a fixed size
		}
		return data
	}
	attributes := func(node uint64, mode uint32) []byte {
		return encode([6]uint64{0: node, 4: files.Load()}, [10]uint32{3: mode | 0o700, 4: 1}) // the count is the time of the last change
	}
	go func() {
		defer func() { _ = unix.Close(device) }() // nothing is buffered
		for request := make([]byte, 1<<17); ; {
			if _, err := unix.Read(device, request); err == unix.EINTR {
				continue
			} else if err != nil {
				return
			}
			var reply []byte
			var failure int32
			switch body := request[40:]; order.Uint32(request[4:]) {
			case forget, batchForget:
				continue
			case initialise:
				reply = encode([16]uint32{7, 31, 0, invalidatesByTime, 0, 4096})
			case getAttributes:
				reply = encode([2]uint64{hour}, attributes(1, unix.S_IFDIR))
			case lookUp:
				reply = encode([5]uint64{uint64(body[0]), 0, hour, hour}, attributes(uint64(body[0]), unix.S_IFREG))
			case openDir:
				reply = encode(uint64(0), [2]uint32{keepsListing})
			case readDir:
				for i := order.Uint64(body[8:]); i < files.Load(); i++ {
					reply = encode(reply, [2]uint64{'0' + i, i + 1}, [2]uint32{1, unix.DT_REG}, [8]byte{byte('0' + i)})
				}
			case releaseDir:
			default:
				failure = -int32(unix.ENOSYS)
			}
			_, _ = unix.Write(device, encode(uint32(16+len(reply)), failure, request[8:16], reply)) // the caller may have been interrupted
		}
	}()
	return dir
}

func TestAListingIsCurrentOnAFileSystemThatCachesListings(t *testing.T) {
	var files atomic.Uint64
	b := bucket.Directory(mountCachingFolder(t, &files))
	for range 3 {
		want := int(files.Add(1))
		if objects, _, err := b.List(t.Context(), "", ""); err != nil || len(objects) != want {
			t.Errorf("the server has %d objects, and the listing is %v, %v", want, objects, err)
		}
	}
}
