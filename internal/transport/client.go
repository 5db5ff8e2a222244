// Package transport runs the Go client's state machine, package client, on real connections: it has the sockets, the
// timer, the callers' contexts and the requests for the map.
//
// The module's root package is its public face. Lately's own server and tools use it directly.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/fatal"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Config says how to reach a cluster. The root package's Config explains the fields.
type Config struct {
	Addrs           []string
	Token           string
	TLS             *tls.Config
	Timeout         time.Duration
	Gather          time.Duration
	MaxPendingBytes int
	IdleTimeout     time.Duration
	DialContext     func(ctx context.Context, network, addr string) (net.Conn, error)
	Logger          *slog.Logger
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	config    Config
	oneJob    bool // see Binding
	directory *directory
	dialer    wire.Dialer
	lastJob   atomic.Pointer[importJob]
	missing   missingEvents
	givenUp   giveUpLog
	// lifetime ends when the client is closed, and with it all background work.
	lifetime context.Context
	stop     context.CancelFunc
	flushDue chan struct{}
	// These keep the *waiter of each kind of blocking call.
	recordWaiters, checkWaiters, queryWaiters sync.Pool

	intake    intake
	convoys   convoys
	datagrams datagrams

	// mu guards the state machine and the fields below it. No goroutine blocks while it holds mu.
	mu   sync.Mutex
	core *client.Client
	// timer fires at tickAt.
	timer  *time.Timer
	tickAt flow.Instant
	// unflushed are the connections that the flusher is to write to.
	unflushed []*connection
	// onConnected, if set, is called once the state machine is no longer connecting.
	onConnected func()
}

// Dial fetches the cluster's map from one of config.Addrs, trying until ctx
// ends. A refused token or certificate fails at once. Other nodes are dialed
// when a call needs them, or by Connect.
func Dial(ctx context.Context, config Config) (*Client, error) {
	return DialCluster(ctx, config, Binding{})
}

// Binding ties a client to a cluster that its owner already knows.
type Binding struct {
	// Cluster is the only one that will do. If it is zero, the first to answer is.
	Cluster [16]byte
	// Lineage goes with Cluster. Only that lineage will do, or one that descends from it.
	Lineage shardmap.Lineage
	// OneJob makes all calls fail once the client has moved on from its first lineage.
	OneJob bool
	// OnRefreshFailure, if set, is told when no node has given the client the map. It must not block.
	OnRefreshFailure func(*api.Error)
}

// DialCluster is Dial with a Binding.
func DialCluster(ctx context.Context, config Config, binding Binding) (*Client, error) {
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
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, 256<<20)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, 2*time.Minute)
	config.Logger = cmp.Or(config.Logger, slog.Default())

	c := &Client{config: config, oneJob: binding.OneJob, flushDue: make(chan struct{}, 1), tickAt: flow.Never}
	c.missing.byShard = map[markedShard]*shardMarks{}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	dir, err := openDirectory(ctx, config, binding)
	if err != nil {
		return nil, err
	}
	c.directory = dir
	c.dialer = wire.Dialer{TLS: config.TLS, Token: config.Token, Cluster: dir.view().Cluster, Lineage: dir.view().Lineage(), DialContext: config.DialContext}
	c.dialer.ClockOrigin = clockOrigin
	c.lifetime, c.stop = context.WithCancel(context.Background())
	c.core = client.New(client.Config{
		Gather: config.Gather, MaxPendingBytes: config.MaxPendingBytes, IdleTimeout: config.IdleTimeout,
		Rand: rand.New(runtimeSource{}), OnGiveUp: c.giveUp, SendDatagram: c.sendDatagram,
		Boot:       wire.OwnBoot(),
		OnConflict: c.markConflict, HasMarkedAll: c.missing.isEmpty,
	}, dir.view(), now())
	c.timer = time.AfterFunc(flow.Never, c.onTimer)
	go c.runFlusher()
	go c.runRefresher()
	go c.watchForPromotion()
	go c.watchForRecovery()
	return c, nil
}

// closeTimeout is how long Close waits for the events of checks with SaveAfter to be saved or marked, so that it loses none to a
// single failure. It then gives up the rest, and waits closeMarkTimeout for their marks.
const closeTimeout, closeMarkTimeout = 10 * time.Second, 2 * time.Second

// Close ends all unfinished calls, whose events become Unknown, and closes the
// connections. Wait for the callbacks of RecordAsync first.
//
// Before that it waits up to 10 seconds for the events of checks with SaveAfter to be
// saved or marked, and up to 2 more for the marks of the rest. It takes up to half a second to tell the nodes
// that it has finished. It returns an error if it gives any event up meanwhile, or can't deliver a mark.
func (c *Client) Close() error {
	defer fatal.OnPanic()
	c.intake.close()
	core := c.lock(now())
	c.startIntake()
	core.BeginClose()
	abandonedBefore := core.Stats().AbandonedEvents
	c.unlock(thisGoroutine)
	allSettled := func() bool { return c.core.Unsaved() == 0 && c.missing.isEmpty() || c.lifetime.Err() != nil }
	waitUntil(closeTimeout, allSettled)
	c.lock(now()).AbortCalls()
	c.unlock(thisGoroutine)
	waitUntil(closeMarkTimeout, func() bool { return allSettled() && c.givenUp.isWritten() })
	marked := c.missing.isEmpty() || c.lifetime.Err() != nil // an earlier Close has reported those
	c.lock(now()).Close()
	c.unlock(thisGoroutine)
	c.stop()
	c.timer.Stop()

	switch abandoned := c.Stats().AbandonedEvents - abandonedBefore; {
	case abandoned > 0:
		return api.Errorf(api.CodeUnavailable, "%d events of checks with SaveAfter were given up, and may be lost; the log names them", abandoned)
	case !marked:
		return api.Errorf(api.CodeUnavailable, "some shards could not be told of events that were given up, and may be lost; the log names them")
	}
	return nil
}

func waitUntil(limit time.Duration, done func() bool) {
	for deadline := now() + limit; !done() && now() < deadline; {
		time.Sleep(time.Millisecond)
	}
}

// Schema returns the newest schema that the client knows. It must not be changed.
func (c *Client) Schema() *schema.Schema { return c.directory.view().Schema }

// Codec returns the codec of the newest schema that the client knows.
func (c *Client) Codec() *codec.Codec { return c.directory.view().Codec }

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
		if !node.IsGivenUp() {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}

// Refresh fetches changes to the cluster's nodes and schema now. The client
// does so by itself whenever a reply or a question shows that it should.
func (c *Client) Refresh(ctx context.Context) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	if err := c.refresh(ctx, true); err != nil {
		return err
	}
	return nil
}

// Stats returns the client's counts since Dial, for metrics.
func (c *Client) Stats() client.Stats {
	defer fatal.OnPanic()
	defer c.unlock(flusher)
	return c.lock(now()).Stats()
}

// HotKeys returns the keys that nodes have lately called hot.
func (c *Client) HotKeys() []client.HotKey {
	defer fatal.OnPanic()
	defer c.unlock(flusher)
	return c.lock(now()).HotKeys()
}
