// Package lately is the Go client of Lately, a store for windowed questions
// about one entity: what has this card done lately?
//
// An event, such as a payment, updates entities, such as its card and its device.
// The cluster's schema says which objects each entity keeps: counters, distinct
// sets and sequences. A check asks questions about them, each over a window of time.
//
// Entities are spread over shards. A shard has three copies on different nodes:
// a primary, which accepts its writes, and two secondaries.
//
// A [Client] learns where each shard lives and talks straight to its primary.
// It batches by itself, keeps answering checks while a primary is down, and
// retries an event with the same ID until the call's context ends. Make one for
// the process and share it.
//
// [Client.Record] saves events and [Client.Check] asks questions. Their Async
// forms take a callback, and need no goroutine or timer for each call.
package lately

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/transport"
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
	// cost for each call. By default only the context ends a call. A check tells
	// its nodes the earlier of the two, and one that can't answer in time refuses.
	Timeout time.Duration
	// Gather is the longest that a busy client holds an event back to fill a
	// batch. The default is 10 ms, or 40 ms in a cluster of more than 12 nodes, and
	// a negative value turns gathering off. An idle client sends at once, as does
	// one whose callers all wait for their events. If Gather is set, a node may hold
	// a small batch's acknowledgement until four times as long after the call, so a
	// higher value saves packets in both directions. A check never waits for a batch.
	Gather time.Duration
	// MaxPendingBytes bounds the memory of unfinished writes, and separately of
	// unfinished checks. Past it, calls fail as overloaded. The default is 256 MiB.
	// Events of checks that the cluster has refused may take half of it, and
	// those of one shard a quarter.
	MaxPendingBytes int
	// IdleTimeout closes a connection that has been unused for this long, unless a node is lost. The
	// default is 2 minutes.
	IdleTimeout time.Duration
	// DialContext, if set, opens the connections. As with net.Dialer, it must give up when ctx ends, and a
	// connection that it has returned must outlive ctx. The client then sends no datagrams.
	DialContext func(ctx context.Context, network, addr string) (net.Conn, error)
	// Logger gets the ID of each event of a check with SaveAfter that the client gives up. The default is slog.Default.
	Logger *slog.Logger
	// OnDecision, if set, gets each named check that has ended, just before its caller does. It is for a log of decisions.
	// It must not block, and must be safe for concurrent use.
	OnDecision func(*Decision)
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	transport  *transport.Client
	onDecision func(*Decision)
	schema     atomic.Pointer[describedSchema] // the last that Schema returned
}

// Dial fetches the cluster's map from one of config.Addrs, trying until ctx
// ends. A refused token or certificate fails at once. It then connects to
// every node, so that no check waits for a handshake. It waits up to a second for that,
// and a node that can't be reached is no error.
//
// A client on Linux sends checks as sealed UDP datagrams, to the nodes' usual port.
// It uses TCP wherever those don't get through.
func Dial(ctx context.Context, config Config) (*Client, error) {
	// So a thousand clients which start together don't all ask one node, and none asks all of a frozen zone in a row.
	addrs := slices.Clone(config.Addrs)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	connected, err := transport.Dial(ctx, transport.Config{
		Addrs: addrs, Token: config.Token, TLS: config.TLS, Timeout: config.Timeout, Gather: config.Gather, MaxPendingBytes: config.MaxPendingBytes,
		IdleTimeout: config.IdleTimeout, DialContext: config.DialContext, Logger: config.Logger,
	})
	if err != nil {
		return nil, publicError(err)
	}
	connected.Connect(ctx)
	return &Client{transport: connected, onDecision: config.OnDecision}, nil
}

// Close ends all unfinished calls, whose events become Unknown, and closes the
// connections. Wait for the callbacks of RecordAsync first.
//
// Before that it waits up to 10 seconds for the events of checks with SaveAfter to be
// saved or marked, and up to 2 more for the marks of the rest. It returns an error
// if it gives any event up meanwhile, or can't deliver a mark.
func (c *Client) Close() error { return publicError(c.transport.Close()) }

// Refresh fetches changes to the cluster's nodes and schema now. The client
// does so by itself whenever a reply or a question shows that it should.
func (c *Client) Refresh(ctx context.Context) error { return publicError(c.transport.Refresh(ctx)) }

// Shards returns the number of shards.
func (c *Client) Shards() int { return c.transport.Shards() }

// Addrs returns the address of each node that the client knows of.
func (c *Client) Addrs() []string { return c.transport.Addrs() }

// Location says which nodes hold an entity.
type Location struct {
	Shard       int      `json:"shard"`
	Epoch       uint64   `json:"epoch"`
	Primary     string   `json:"primary"`
	Secondaries []string `json:"secondaries"`
}

// Locate asks an entity's shard who its primary is now, waiting for one if need be.
func (c *Client) Locate(ctx context.Context, entity string, key ...string) (Location, error) {
	location, err := c.transport.Locate(ctx, entity, key...)
	return Location(location), publicError(err)
}

// WithOnlyNode makes calls with the returned context use only the named node's
// copies, and fail as not_primary or too_stale where those can't serve them.
func WithOnlyNode(ctx context.Context, name string) context.Context {
	return transport.WithOnlyNode(ctx, name)
}

// Stats holds counts since Dial.
type Stats struct {
	UndeclaredFields uint64 // fields of events that the schema doesn't declare, and that were ignored
	Retries          uint64 // reads and batches of writes sent again, to the same node or another
	QuorumReads      uint64 // entities answered by a majority of copies in place of their primary
	Silences         uint64 // times that the client began to avoid a node which had stopped replying
	PushedBack       uint64 // reads and updates that a node refused as overloaded
	HeldBackChecks   uint64 // checks, and reads of partial ones, that the client refused to spare an overloaded node
	AbandonedEvents  uint64 // events of checks with SaveAfter that were still Unknown after their last retry
	Requests         uint64 // reads and batches of writes sent, with retries
	Flushes          uint64 // socket writes that carried them, or pings
	Datagrams        uint64 // datagrams sent
	Repairs          uint64 // those of them that were sent because a reply was overdue
	Connections      int    // open now
	Channels         int    // those of them that use datagrams
}

// Stats returns the client's counts, for metrics.
func (c *Client) Stats() Stats { return Stats(c.transport.Stats()) }
