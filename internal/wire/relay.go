package wire

import (
	"context"
	"net"
	"strconv"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Through returns a dialer for node to, whose bytes the node relay at relayAddr passes on. TLS and the handshake run from end
// to end inside that tunnel, so the relay lends the caller no right.
func (d *Dialer) Through(relayAddr string, relay, to shardmap.NodeID) *Dialer {
	tunneled := *d
	tunneled.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		request, err := d.request(ctx, relayAddr, relay, Relay, codec.RulesV1)
		if err != nil {
			return nil, err
		}
		request.Header.Set(headerRelayTo, strconv.FormatUint(uint64(to), 10))
		conn, _, err := d.open(ctx, relayAddr, request)
		if err != nil {
			return nil, err
		}
		return tunnel{conn}, nil
	}
	return &tunneled
}

// tunnel hides its socket, so that nothing reads or writes that past the relay's TLS.
type tunnel struct{ net.Conn }
