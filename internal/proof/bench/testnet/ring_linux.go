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
	ringFrames = 8192
	blockBytes = 64 * frameBytes
	// offloadBytes is the size of the virtio_net_hdr before each frame. It says that the sender has left the checksum to the hardware.
	offloadBytes = 10
)

// ring is a packet socket on all the hub's links. The kernel copies each packet for one host into the ring's
// next frame, with the time. So the router needs no system call to receive, and a packet waits out its delay where it lies.
type ring struct {
	socket int
	memory []byte
}

// ipProtocol is ETH_P_IP as a packet socket takes it, in network byte order.
var ipProtocol = binary.NativeEndian.Uint16([]byte{0x08, 0x00})

// openRing opens the ring of the next host. All rings form one fanout group, in which the last byte of a packet's destination picks one.
func openRing() (_ *ring, err error) {
	r := new(ring)
	if r.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0); err != nil {
		return nil, fmt.Errorf("opening a packet socket: %w", err)
	}
	const networkHeader = 1<<32 - 0x100000 // SKF_NET_OFF
	pick := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: networkHeader + destinationAt - ipAt},
		{Code: unix.BPF_ALU | unix.BPF_SUB | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	size := unix.TpacketReq{Block_size: blockBytes, Block_nr: ringFrames * frameBytes / blockBytes, Frame_size: frameBytes, Frame_nr: ringFrames}
	err = errors.Join(
		unix.SetsockoptInt(r.socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(r.socket, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(r.socket, unix.SOL_PACKET, unix.PACKET_RX_RING, &size),
		unix.Bind(r.socket, &unix.SockaddrLinklayer{Protocol: ipProtocol}),
		unix.SetsockoptInt(r.socket, unix.SOL_PACKET, unix.PACKET_FANOUT, unix.PACKET_FANOUT_CBPF<<16),
		unix.SetsockoptSockFprog(r.socket, unix.SOL_PACKET, unix.PACKET_FANOUT_DATA, &unix.SockFprog{Len: uint16(len(pick)), Filter: &pick[0]}))
	if err == nil {
		r.memory, err = unix.Mmap(r.socket, 0, ringFrames*frameBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, fmt.Errorf("mapping a ring of packets: %w", err)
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

// batch gathers frames for one link, for sendmmsg.
type batch struct {
	socket   int
	count    int
	messages [batchPackets]struct {
		unix.Msghdr
		_ uint32
	}
	frames [batchPackets]unix.Iovec
}

// openBatch returns a batch whose socket receives nothing.
func openBatch(host int) (*batch, error) {
	link, err := net.InterfaceByName(hubLink(host))
	if err != nil {
		return nil, err
	}
	b := new(batch)
	if b.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0); err != nil {
		return nil, fmt.Errorf("opening a packet socket: %w", err)
	}
	to := &unix.RawSockaddrLinklayer{Family: unix.AF_PACKET, Protocol: ipProtocol, Ifindex: int32(link.Index)}
	for i := range b.messages {
		b.messages[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(to)), Namelen: unix.SizeofSockaddrLinklayer, Iov: &b.frames[i], Iovlen: 1}
	}
	return b, unix.SetsockoptInt(b.socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1)
}

// add keeps frame, which must stay unchanged until send.
func (b *batch) add(frame []byte) {
	b.frames[b.count].Base = &frame[0]
	b.frames[b.count].SetLen(len(frame))
	b.count++
}

// send returns how many frames the kernel refused. It has run the receiver's network stack by then.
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
