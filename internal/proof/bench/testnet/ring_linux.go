package testnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	frameBytes = 2048
	ringFrames = 4096
	blockBytes = 64 * frameBytes
	// offloadBytes is the size of the virtio_net_hdr before each frame. It says that the sender has left the checksum to the hardware.
	offloadBytes = 10
)

// ring is a packet socket on the hub's end of one host's link. The kernel copies each packet that the host sends into the ring's
// next frame, with the time. So the router needs no system call to receive, and a packet waits out its delay where it lies.
type ring struct {
	socket int
	link   int32 // the interface's index
	memory []byte
}

// ipProtocol is ETH_P_IP as a packet socket takes it, in network byte order.
var ipProtocol = binary.NativeEndian.Uint16([]byte{0x08, 0x00})

// openSocket returns a packet socket that receives nothing until it is bound.
func openSocket() (int, error) {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0)
	if err != nil {
		return 0, fmt.Errorf("opening a packet socket: %w", err)
	}
	return socket, unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1)
}

func openRing(host int) (*ring, error) {
	link, err := net.InterfaceByName(hubLink(host))
	if err != nil {
		return nil, err
	}
	r := &ring{link: int32(link.Index)}
	if r.socket, err = openSocket(); err != nil {
		return nil, err
	}
	size := unix.TpacketReq{Block_size: blockBytes, Block_nr: ringFrames * frameBytes / blockBytes, Frame_size: frameBytes, Frame_nr: ringFrames}
	err = errors.Join(
		unix.SetsockoptInt(r.socket, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(r.socket, unix.SOL_PACKET, unix.PACKET_RX_RING, &size),
		unix.Bind(r.socket, &unix.SockaddrLinklayer{Protocol: ipProtocol, Ifindex: link.Index}))
	if err == nil {
		r.memory, err = unix.Mmap(r.socket, 0, ringFrames*frameBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, fmt.Errorf("mapping the packets of %s: %w", link.Name, err)
	}
	return r, nil
}

// header takes the number of a packet, which counts from 0 and doesn't wrap.
func (r *ring) header(packet uint64) *unix.Tpacket2Hdr {
	return (*unix.Tpacket2Hdr)(unsafe.Pointer(&r.memory[packet%ringFrames*frameBytes]))
}

func (r *ring) hasArrived(packet uint64) bool {
	return atomic.LoadUint32(&r.header(packet).Status)&unix.TP_STATUS_USER != 0
}

// sentAt returns Unix nanoseconds.
func (r *ring) sentAt(packet uint64) int64 {
	h := r.header(packet)
	return int64(h.Sec)*1e9 + int64(h.Nsec)
}

// frame returns the packet with its offload and Ethernet headers.
func (r *ring) frame(packet uint64) []byte {
	h := r.header(packet)
	return r.memory[packet%ringFrames*frameBytes:][h.Mac-offloadBytes : uint32(h.Mac)+h.Snaplen]
}

func (r *ring) release(packet uint64) {
	atomic.StoreUint32(&r.header(packet).Status, unix.TP_STATUS_KERNEL)
}

// takeOverflows returns how many packets have found the ring full since the last call.
func (r *ring) takeOverflows() (uint64, error) {
	stats, err := unix.GetsockoptTpacketStats(r.socket, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0, err
	}
	return uint64(stats.Drops), nil
}

// batchPackets is the most that one system call sends.
const batchPackets = 32

// batch gathers frames for sendmmsg.
type batch struct {
	socket   int
	count    int
	messages [batchPackets]struct {
		unix.Msghdr
		_ uint32
	}
	frames [batchPackets]unix.Iovec
	links  [batchPackets]unix.RawSockaddrLinklayer
}

// add keeps frame, which must stay unchanged until send.
func (b *batch) add(frame []byte, link int32) {
	m, i := &b.messages[b.count], b.count
	b.frames[i].Base = &frame[0]
	b.frames[i].SetLen(len(frame))
	b.links[i] = unix.RawSockaddrLinklayer{Family: unix.AF_PACKET, Protocol: ipProtocol, Ifindex: link}
	m.Name, m.Namelen, m.Iov, m.Iovlen = (*byte)(unsafe.Pointer(&b.links[i])), unix.SizeofSockaddrLinklayer, &b.frames[i], 1
	b.count++
}

// send returns how many frames the kernel refused. It has run the receivers' network stacks by then.
func (b *batch) send() (refused uint64) {
	for next := 0; next < b.count; {
		sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(b.socket), uintptr(unsafe.Pointer(&b.messages[next])), uintptr(b.count-next), unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			sent = 1
			refused++
		}
		next += int(sent)
	}
	b.count = 0
	return refused
}
