// Package transport is the working part of the Go client: its connections, routing, batching and failover.
//
// A [Client] learns where each shard lives and talks straight to its primary. It batches by itself, keeps answering
// checks while a primary is down, and retries an event with the same ID until the call's context ends. The module's
// root package is its public face. Lately's own server and tools use it directly.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Config says how to reach a cluster. Only Addrs is required.
type Config struct {
	// Addrs holds the host:port of any nodes. One that answers is enough.
	Addrs []string
	// Token is the client's credential, if the cluster asks for one.
	Token string
	// TLS turns TLS on. Its RootCAs should hold the cluster's authority.
	TLS *tls.Config

	// Timeout ends each call, and Dial, as a context's deadline would, but at no
	// cost for each call. By default only the context ends a call.
	Timeout time.Duration
	// Gather is the longest that a busy client holds an event back to fill a
	// batch. The default is 10 ms, and a negative value turns gathering off. An
	// idle client sends at once, as does one whose callers all wait for their
	// events. A small batch is acknowledged within four times as long, so a higher
	// value saves packets in both directions. Checks are never held back.
	Gather time.Duration
	// MaxPendingBytes bounds the memory of unfinished writes, and separately of
	// unfinished checks. Past it, calls fail as overloaded. The default is 256 MiB.
	MaxPendingBytes int
	// IdleTimeout closes a connection that has been unused for this long. The
	// default is 2 minutes.
	IdleTimeout time.Duration
	// DialContext replaces net.Dialer's, if set.
	DialContext func(ctx context.Context, network, addr string) (net.Conn, error)
	// DisableHedging stops the client from also sending a slow read to the shard's
	// other two copies. They still answer for a primary that is down or silent.
	DisableHedging bool
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	config    Config
	directory *directory
	dialer    wire.Dialer
	reads     *dispatcher
	// primaryReads has the checks that wait for a primary, where those of reads would ask other copies.
	primaryReads *dispatcher
	writes       *writer
	unsaved      atomic.Int64 // events of checks with SaveAfter that have no result yet
	closing      atomic.Bool  // Close has been called, and may be waiting for those
	shedSaves    shedSaves
	// readPipes holds the *pipe of each node that the reads are connected to.
	readPipes sync.Map
	counters  counters
	lastJob   atomic.Pointer[importJob]
	// lifetime ends when the client is closed, and with it all background work.
	lifetime context.Context
	stop     context.CancelFunc
}

// Dial fetches the cluster's map from one of config.Addrs, trying until ctx
// ends. A refused token or certificate fails at once. Other nodes are dialed
// when a call needs them.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if len(config.Addrs) == 0 {
		return nil, api.Errorf(api.CodeInvalid, "Config.Addrs is empty: give the host:port of any node")
	}
	for _, addr := range config.Addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, api.Errorf(api.CodeInvalid, "Config.Addrs: %s is not host:port", api.Quote(addr))
		}
	}
	if config.Timeout < 0 || config.MaxPendingBytes < 0 || config.IdleTimeout < 0 {
		return nil, api.Errorf(api.CodeInvalid, "Config.Timeout, MaxPendingBytes and IdleTimeout can't be negative")
	}
	config.Gather = cmp.Or(config.Gather, flow.Gather)
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, 256<<20)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, 2*time.Minute)

	c := &Client{config: config}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	dir, err := openDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	c.directory = dir
	c.dialer = wire.Dialer{TLS: config.TLS, Token: config.Token, Cluster: dir.view().Cluster, DialContext: config.DialContext}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	c.reads = newDispatcher(c, readTimeouts)
	c.primaryReads = newDispatcher(c, primaryReadTimeouts)
	c.writes = newWriter(newDispatcher(c, writeTimeouts))
	go dir.run(c.lifetime)
	return c, nil
}

var errClosed = &api.Error{Code: api.CodeUnavailable, Message: "the client is closed"}

// Close ends all unfinished calls, whose events become Unknown, and closes the
// connections. Wait for the callbacks of RecordAsync first.
//
// Before that it waits up to 10 seconds for the events of checks with SaveAfter,
// and returns an error if it has to give any of them up.
func (c *Client) Close() error {
	err := c.awaitAsyncSaves()
	c.stop()
	c.writes.close()
	c.reads.close()
	c.primaryReads.close()
	return err
}

// Schema returns the newest schema that the client knows. It must not be changed.
func (c *Client) Schema() *schema.Schema { return c.directory.view().Schema }

// Codec returns the codec of the newest schema that the client knows.
func (c *Client) Codec() *codec.Codec { return c.directory.view().codec }

// Map returns the newest map that the client knows. It must not be changed.
func (c *Client) Map() *shardmap.Map { return c.directory.view().Map }

// Cluster returns the ID of the cluster that the client belongs to.
func (c *Client) Cluster() [16]byte { return c.dialer.Cluster }

// Shards returns the number of shards.
func (c *Client) Shards() int { return len(c.directory.view().Shards) }

// Addrs returns the address of each node that the client knows of.
func (c *Client) Addrs() []string {
	var addrs []string
	for _, node := range c.directory.view().Nodes {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

// Refresh fetches changes to the cluster's nodes and schema now. The client
// does so by itself whenever a reply or a question shows that it should.
func (c *Client) Refresh(ctx context.Context) error {
	if err := c.directory.refresh(ctx, true); err != nil {
		return err
	}
	return nil
}

// Stats holds counts since Dial.
type Stats struct {
	UndeclaredFields uint64 // fields of events that the schema doesn't declare, and that were ignored
	Retries          uint64 // requests sent again, to the same node or another
	QuorumReads      uint64 // entities answered by a majority of copies in place of their primary
	Hedges           uint64 // reads that were also sent to the other copies, since their primary was slow
	HedgesWon        uint64 // those of them that the other copies answered first
	Silences         uint64 // times that a node went quiet and its requests were sent elsewhere
	PushedBack       uint64 // requests and updates that a node refused as overloaded
	AbandonedEvents  uint64 // events of checks with SaveAfter that were still Unknown after their last retry
	Requests         uint64 // reads and batches of writes sent
	Flushes          uint64 // socket writes that carried them
	Connections      int    // open now
}

type counters struct {
	undeclaredFields, retries, quorumReads, silences, pushedBack, abandonedEvents, requests, flushes atomic.Uint64
	hedges, hedgesWon                                                                                atomic.Uint64
	connections                                                                                      atomic.Int64
}

// Stats returns the client's counts, for metrics.
func (c *Client) Stats() Stats {
	n := &c.counters
	return Stats{
		UndeclaredFields: n.undeclaredFields.Load(),
		Retries:          n.retries.Load(),
		QuorumReads:      n.quorumReads.Load(),
		Hedges:           n.hedges.Load(),
		HedgesWon:        n.hedgesWon.Load(),
		Silences:         n.silences.Load(),
		PushedBack:       n.pushedBack.Load(),
		AbandonedEvents:  n.abandonedEvents.Load(),
		Requests:         n.requests.Load(),
		Flushes:          n.flushes.Load(),
		Connections:      int(n.connections.Load()),
	}
}

type onlyNodeKey struct{}

// WithOnlyNode makes calls with the returned context use only the named node's
// copies, and fail as not_primary or too_stale where those can't serve them.
func WithOnlyNode(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, onlyNodeKey{}, name)
}

// instant is a reading of the monotonic clock, cheaper than a time.Time.
type instant = time.Duration

var clockOrigin = time.Now()

func now() instant { return time.Since(clockOrigin) }

// signal wakes the goroutine that receives from a channel of capacity 1.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
