package socket

import (
	"errors"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// ListenDatagramsOfKind is ListenDatagrams for an address that has so many other sockets. It gets the datagrams that
// begin with one byte, and the others share the rest by their third byte. Sockets that are opened later get none.
// It needs a PacketBuffer that no other socket uses.
func ListenDatagramsOfKind(addr netip.AddrPort, kind byte, others int) (Datagrams, *Stream, error) {
	s, err := listenUDP(addr)
	if err != nil {
		return nil, nil, err
	}
	const loadByte, returnConstant = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_RET | unix.BPF_K
	program := []unix.SockFilter{
		{Code: loadByte, K: 0},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(kind), Jf: 1},
		{Code: returnConstant, K: uint32(others)},
		{Code: loadByte, K: 2},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(others)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	err = unix.SetsockoptSockFprog(s.stream.raw.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	if err != nil {
		return nil, nil, errors.Join(os.NewSyscallError("setsockopt", err), s.stream.Close())
	}
	return coalescing(s), &s.stream, nil
}
