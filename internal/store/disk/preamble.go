package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Reasons for which a file's contents are not accepted. Peers can repair
// damage. The other two need an operator, and the file must be left alone.
var (
	ErrDamaged      = errors.New("damaged")
	ErrOtherCluster = errors.New("belongs to another cluster")
	ErrNewerFormat  = errors.New("was written by a newer version of Lately")
)

// PreambleBytes is the length of the start that every file shares. It is the
// same in all versions, so any version can say why it refuses a file:
//
//	| magic 8 | version 4 | cluster ID 16 | checksum 4 |
const PreambleBytes = 32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum extends the CRC-32C seed over data.
func Checksum(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }

// Format names a kind of file and the newest version of it that this program knows.
type Format struct {
	Magic   string // 8 bytes
	Version uint32
}

// AppendPreamble appends the start of a file of this format.
func (f Format) AppendPreamble(dst []byte, cluster [16]byte) []byte {
	start := len(dst)
	dst = append(dst, f.Magic...)
	dst = binary.LittleEndian.AppendUint32(dst, f.Version)
	dst = append(dst, cluster[:]...)
	return binary.LittleEndian.AppendUint32(dst, Checksum(0, dst[start:]))
}

// CheckPreamble checks that data starts a file of this format and cluster.
func (f Format) CheckPreamble(data []byte, cluster [16]byte) error {
	if len(data) < PreambleBytes || string(data[:8]) != f.Magic ||
		binary.LittleEndian.Uint32(data[28:]) != Checksum(0, data[:28]) {
		return fmt.Errorf("%w: no valid %s header", ErrDamaged, f.Magic)
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version > f.Version {
		return fmt.Errorf("%w: it has format %d, and this version reads up to %d", ErrNewerFormat, version, f.Version)
	}
	if found := [16]byte(data[12:28]); found != cluster {
		return fmt.Errorf("%w: %x, not %x", ErrOtherCluster, found, cluster)
	}
	return nil
}
