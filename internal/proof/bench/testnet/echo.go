package testnet

import (
	"context"
	"net"
)

// Echo sends each datagram that reaches this host's LosslessPort back to its sender, until ctx ends. It calls listening first.
func Echo(ctx context.Context, listening func()) error {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: LosslessPort})
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })() // which ends the read below
	listening()
	for packet := make([]byte, 1500); ; {
		size, from, err := socket.ReadFromUDPAddrPort(packet)
		if err == nil {
			_, err = socket.WriteToUDPAddrPort(packet[:size], from)
		}
		if err != nil {
			return err
		}
	}
}
