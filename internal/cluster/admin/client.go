// Package admin holds the types of the HTTP interface that operators and nodes
// use to manage a cluster, and a client for it. Any node takes any call, and
// passes changes on to the catalog's primary.
package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	dialTimeout = 3 * time.Second
	// idleTimeout is short, so that a node's connections don't grow with the fleet.
	idleTimeout = 3 * time.Second
)

// Client calls a cluster's admin interface. It is safe for concurrent use.
// A refusal is an *api.Error; any other error means that no node answered.
type Client struct {
	addrs  []string
	token  string
	from   string
	scheme string
	http   *http.Client
	count  func(path string, bytes int)
}

// NewClient gives a client that tries the addresses in turn. The token and the
// TLS configuration are empty for an insecure cluster.
func NewClient(addrs []string, token string, tlsConfig *tls.Config) *Client {
	c := &Client{addrs: addrs, token: token, scheme: "http", http: &http.Client{
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSClientConfig:     tlsConfig,
			TLSHandshakeTimeout: 2 * dialTimeout,
			IdleConnTimeout:     idleTimeout,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	if tlsConfig != nil {
		c.scheme = "https"
	}
	return c
}

// At gives a client for other addresses, with the same credentials and connections.
func (c *Client) At(addrs ...string) *Client {
	other := *c
	other.addrs = addrs
	return &other
}

// As gives a client with another token, and the same addresses and connections.
func (c *Client) As(token string) *Client {
	other := *c
	other.token = token
	return &other
}

// Then gives a client that also tries these addresses, after its own.
func (c *Client) Then(addrs ...string) *Client { return c.At(slices.Concat(c.addrs, addrs)...) }

// Lingering gives a client with connections of its own, which stay open for this long when idle.
func (c *Client) Lingering(idle time.Duration) *Client {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.IdleConnTimeout = idle
	other := *c
	other.http = &http.Client{Transport: transport, CheckRedirect: c.http.CheckRedirect}
	return &other
}

// From gives a client whose calls say which node makes them, as a node's streams do.
func (c *Client) From(addr string) *Client {
	other := *c
	other.from = addr
	return &other
}

// Counting gives a client that reports each answered Call, with the bytes of both its bodies.
func (c *Client) Counting(count func(path string, bytes int)) *Client {
	other := *c
	other.count = count
	return &other
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Call sends a request as JSON and decodes the reply; either may be nil.
func (c *Client) Call(ctx context.Context, method, path string, request, reply any) error {
	var body []byte
	if request != nil {
		var err error
		if body, err = json.Marshal(request); err != nil {
			return fmt.Errorf("encode the request: %w", err)
		}
	}
	stream, err := c.open(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer stream.Close()
	data, err := io.ReadAll(stream)
	if c.count != nil {
		c.count(path, len(body)+len(data))
	}
	if err == nil && reply != nil {
		err = json.Unmarshal(data, reply)
	}
	if err != nil {
		return fmt.Errorf("read the reply to %s: %w", path, err)
	}
	return nil
}

// open gives the body of the first successful reply. It goes on to the next
// address unless a node refuses for good.
func (c *Client) open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	var refusal *api.Error
	unreached := errors.New("no node's address is known")
	for _, addr := range c.addrs {
		stream, err := c.openAt(ctx, addr, method, path, body)
		if err == nil {
			return stream, nil
		}
		if !errors.As(err, &refusal) {
			unreached = err
		} else if !refusal.Retryable {
			break
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	return nil, unreached
}

func (c *Client) openAt(ctx context.Context, addr, method, path string, body []byte) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("address %q: %w", addr, err)
	}
	req.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	if c.from != "" {
		req.Header.Set("Lately-From-Addr", c.from)
		req.Header.Set(wire.HeaderNewestRules, strconv.Itoa(int(codec.NewestRules)))
	}
	resp, err := c.http.Do(req)
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		return nil, fmt.Errorf("can't reach a node at %s: %w", addr, urlErr.Err)
	} else if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 64<<10))
	var failure struct{ Error *api.Error }
	if json.Unmarshal(text, &failure) == nil && failure.Error != nil {
		return nil, failure.Error
	}
	if c.scheme == "http" && bytes.Contains(text, []byte("HTTPS server")) {
		return nil, api.Errorf(api.CodeUnauthenticated, "%s uses TLS: a command needs --ca, and a node --certs", addr)
	}
	return nil, fmt.Errorf("%s answered %s: %.200q", addr, resp.Status, bytes.TrimSpace(text))
}

// call is Call for a typed reply.
func call[Reply any](ctx context.Context, c *Client, method, path string, request any) (Reply, error) {
	var reply Reply
	err := c.Call(ctx, method, path, request, &reply)
	return reply, err
}
