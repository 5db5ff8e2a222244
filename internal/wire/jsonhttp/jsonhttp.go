// Package jsonhttp makes one JSON call to one node. Which node to ask, and whether to ask again, is up to its callers.
package jsonhttp

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	dialTimeout      = 3 * time.Second
	handshakeTimeout = 10 * time.Second
	// idleTimeout is short, so that a caller's connections don't grow with the fleet.
	idleTimeout   = 3 * time.Second
	maxReplyBytes = 256 << 20
)

// Client is safe for concurrent use. A copy shares its connections, and may be given other fields.
type Client struct {
	Token string
	// Cluster, unless it is zero, is the only cluster whose nodes are to serve the requests. Addresses get reused.
	Cluster [16]byte
	// Lineage, if set, gives the only lineage whose nodes are to serve a request.
	Lineage func() shardmap.Lineage
	// Header holds more headers for every request.
	Header http.Header

	scheme    string
	transport *http.Transport
	endDials  context.CancelFunc
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// New returns a client. The TLS configuration is nil for plain HTTP, and dial is nil for socket.Dial.
func New(token string, tlsConfig *tls.Config, dial dialFunc) Client {
	open, endDials := context.WithCancel(context.Background())
	if dial == nil {
		dial = dialWithTimeout
	} else {
		dial = dialWhile(open, dial)
	}
	c := Client{Token: token, scheme: "http", endDials: endDials, transport: &http.Transport{
		DialContext: dial, TLSClientConfig: tlsConfig.Clone(), TLSHandshakeTimeout: handshakeTimeout, IdleConnTimeout: idleTimeout,
	}}
	if tlsConfig != nil {
		c.scheme = "https"
	}
	return c
}

func dialWithTimeout(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return socket.Dial(ctx, network, addr)
}

// dialWhile ends the dials of a caller's own function, which may have no timeout, when open ends. net/http lets a dial outlive
// its request, and CloseIdleConnections misses one whose request is still being cancelled.
func dialWhile(open context.Context, dial dialFunc) dialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(open, cancel)()
		return dial(ctx, network, addr)
	}
}

// WithIdleTimeout returns a client with connections of its own, which stay open for this long when idle.
func (c Client) WithIdleTimeout(idle time.Duration) Client {
	c.transport = c.transport.Clone()
	c.transport.IdleConnTimeout = idle
	return c
}

// WithIdleConnections returns a client with connections of its own, which keeps up to this many to each node.
func (c Client) WithIdleConnections(perNode int) Client {
	c.transport = c.transport.Clone()
	c.transport.MaxIdleConnsPerHost = perNode
	return c
}

// WithOneConnection returns a client with connections of its own, which has at most one to each node. A dial outlives its request,
// so a frozen node would otherwise wake to a handshake for each request that was given up.
func (c Client) WithOneConnection() Client {
	c.transport = c.transport.Clone()
	c.transport.MaxConnsPerHost = 1
	return c
}

// Close closes the idle connections. If New was given a dial function, it also ends that function's dials, now and for good.
func (c Client) Close() {
	c.endDials()
	c.transport.CloseIdleConnections()
}

// Open sends a body, and returns that of a successful reply. Any other reply is a *wire.RefusedError, a redirect too.
func (c Client) Open(ctx context.Context, addr, method, path string, body []byte) (io.ReadCloser, error) {
	response, err := c.Do(ctx, addr, method, path, body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, wire.Refusal(response)
	}
	return response.Body, nil
}

// Do sends a body, and returns the reply whatever its status. The caller closes the reply's body.
func (c Client) Do(ctx context.Context, addr, method, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+addr+path, bytes.NewReader(body))
	if malformed, ok := errors.AsType[*url.Error](err); ok {
		return nil, api.Errorf(api.CodeInvalid, "address %s: %v", api.Quote(addr), malformed.Err)
	} else if err != nil {
		return nil, err
	}
	request.Header.Set(wire.HeaderNewestRules, strconv.Itoa(int(codec.NewestRules)))
	maps.Copy(request.Header, c.Header)
	request.Header.Set("Content-Type", "application/json")
	if c.Cluster != [16]byte{} {
		request.Header.Set(wire.HeaderCluster, hex.EncodeToString(c.Cluster[:]))
	}
	if c.Lineage != nil {
		request.Header.Set(wire.HeaderLineage, c.Lineage().String())
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	client := http.Client{Transport: c.transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // it is a *url.Error, and the URL says nothing new
	}
	return response, nil
}

// Encode gives the body for a request, which may be nil.
func Encode(request any) ([]byte, error) {
	if request == nil {
		return nil, nil
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalid, "encode the request: %v", err)
	}
	return body, nil
}

// Decode reads and closes what Open returned, and gives its size. The reply may be nil.
func Decode(body io.ReadCloser, reply any) (int, error) {
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, maxReplyBytes))
	if err == nil && reply != nil {
		err = json.Unmarshal(data, reply)
	}
	if err != nil {
		return len(data), fmt.Errorf("read the reply: %w", err)
	}
	return len(data), nil
}
