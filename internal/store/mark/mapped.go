package mark

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/store/disk"
)

// A mark file has two slots, written in turn, so that a process killed in the
// middle of Set leaves the previous value whole.
//
//	| preamble 32 | SHA-256 of the boot ID 32 | slot | slot | extension | extension | trusted skew 8 | peers | tails |
//	slot:  | sequence 8 | log ID 16 | synced 8 | checksum 4 |
//	extension: | incarnation 8 | checksum 4 |
//
// An extension's checksum goes on from its slot's, so one that is left from an earlier value counts as none. A torn skew
// matches no clock.
const (
	headerBytes    = disk.PreambleBytes + sha256.Size
	slotBytes      = 36
	extensionBytes = 12
	extensionsAt   = headerBytes + 2*slotBytes
	skewAt         = extensionsAt + 2*extensionBytes
	peersAt        = skewAt + 8
	tailsAt        = peersAt + peerRecords*peerBytes
	// fileBytes leaves the tails 3 MiB of updates, which is 200 ms of a node that is saturated with checks.
	fileBytes = 8 << 20
)

const lockTimeout = 3 * time.Second

var format = disk.Format{Magic: "LATELYMK", Version: 1}

// ErrInUse means that another process on this machine is running as the same node.
var ErrInUse = errors.New("another process is running as this node")

type mapped struct {
	file     *os.File
	memory   []byte
	sequence uint64 // of the newest valid slot; 0 if there is none
}

// Path returns the file that holds a node's mark.
func Path(dir string, cluster [16]byte, node string) string {
	return filepath.Join(dir, fmt.Sprintf("lately-%x-%s.mark", cluster, url.PathEscape(node)))
}

// Open maps a node's mark in dir, creating it if need be, and locks it until
// Close. A mark from an earlier boot, or one that is damaged, counts as none.
func Open(dir string, cluster [16]byte, node string) (Mark, error) {
	boot, err := bootID()
	if err != nil {
		return nil, fmt.Errorf("reading the boot ID: %w", err)
	}
	return open(dir, cluster, node, boot)
}

func open(dir string, cluster [16]byte, node, boot string) (Mark, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// The directory may be shared with other users, so links are not followed.
	file, err := os.OpenFile(Path(dir, cluster, node), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	m := &mapped{file: file}
	if err := m.attach(cluster, boot); err != nil {
		return nil, errors.Join(fmt.Errorf("the mark %s: %w", file.Name(), err), file.Close())
	}
	return m, nil
}

func (m *mapped) attach(cluster [16]byte, boot string) error {
	fd := int(m.file.Fd())
	if err := lock(fd); err != nil {
		return err
	}
	contents, err := os.ReadFile(m.file.Name())
	if err != nil {
		return err
	}
	if err := format.CheckPreamble(contents, cluster); errors.Is(err, disk.ErrNewerFormat) {
		return err
	}
	bootHash := sha256.Sum256([]byte(boot))
	header := append(format.AppendPreamble(nil, cluster), bootHash[:]...)
	if len(contents) < extensionsAt || !bytes.HasPrefix(contents, header) {
		contents = header
	}
	if len(contents) < fileBytes {
		// A write reports a full file system, where a store to the mapping would raise SIGBUS.
		if _, err := m.file.WriteAt(append(contents, make([]byte, fileBytes-len(contents))...), 0); err != nil {
			return err
		}
	}
	m.memory, err = unix.Mmap(fd, 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	for parity := range uint64(2) {
		slot := m.slot(parity)
		sequence := binary.LittleEndian.Uint64(slot)
		if sequence%2 == parity && binary.LittleEndian.Uint32(slot[32:]) == disk.Checksum(0, slot[:32]) {
			m.sequence = max(m.sequence, sequence)
		}
	}
	return nil
}

// lock waits a little, since a killed process keeps its lock until the kernel
// has torn down its memory, which can be after its parent has seen it exit.
func lock(fd int) error {
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
	}
	return ErrInUse
}

func (m *mapped) slot(sequence uint64) []byte {
	return m.memory[headerBytes+sequence%2*slotBytes:][:slotBytes]
}

func (m *mapped) extension(sequence uint64) []byte {
	return m.memory[extensionsAt+sequence%2*extensionBytes:][:extensionBytes]
}

func (m *mapped) Get() (Value, bool) {
	if m.sequence == 0 {
		return Value{}, false
	}
	slot, extension := m.slot(m.sequence), m.extension(m.sequence)
	v := Value{Log: [16]byte(slot[8:]), Synced: binary.LittleEndian.Uint64(slot[24:])}
	if binary.LittleEndian.Uint32(extension[8:]) == disk.Checksum(binary.LittleEndian.Uint32(slot[32:]), extension[:8]) {
		v.Incarnation = binary.LittleEndian.Uint64(extension)
	}
	v.TrustedSkew = int64(binary.LittleEndian.Uint64(m.memory[skewAt:]))
	return v, true
}

func (m *mapped) Set(v Value) {
	binary.LittleEndian.PutUint64(m.memory[skewAt:], uint64(v.TrustedSkew))
	m.sequence++
	slot, extension := m.slot(m.sequence), m.extension(m.sequence)
	binary.LittleEndian.PutUint64(slot, m.sequence)
	copy(slot[8:], v.Log[:])
	binary.LittleEndian.PutUint64(slot[24:], v.Synced)
	checksum := disk.Checksum(0, slot[:32])
	binary.LittleEndian.PutUint64(extension, v.Incarnation)
	binary.LittleEndian.PutUint32(extension[8:], disk.Checksum(checksum, extension[:8]))
	binary.LittleEndian.PutUint32(slot[32:], checksum) // last, as it makes the value count
}

func (m *mapped) Tails() []byte { return m.memory[tailsAt:] }

func (m *mapped) Close() error { return errors.Join(unix.Munmap(m.memory), m.file.Close()) }
