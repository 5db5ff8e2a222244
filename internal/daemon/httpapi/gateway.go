package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/home"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// maxIdleClients bounds what a gateway keeps for tokens that are not in use: connections and a shard map each.
	maxIdleClients = 64
	// maxDials bounds the work that callers with unknown tokens can cause at once.
	maxDials = 32
	// connectTimeout is short, since a token's first calls wait meanwhile, and one node may be unreachable.
	connectTimeout = 100 * time.Millisecond
)

// Gateway is a Handler outside any node. It has no credentials of its own: it keeps a client for each token that
// callers present, so the nodes judge every call by its caller's rights, and a revoked token stops working here too.
type Gateway struct {
	*Handler
	config      transport.Config
	nodes       *admin.Client
	connections *Connections
	log         *slog.Logger
	queue       socketQueue
	// clientMemory keeps the clients of all tokens within the memory of one.
	clientMemory transport.SharedMemory
	// unjudged is the budget for the bodies of calls whose token is being dialled.
	unjudged budget

	mu            sync.Mutex
	home          home.Home
	byToken       map[string]*tokenClient
	retired       map[*tokenClient]bool // those that their last user will close
	dials         int
	lastMap       *shardmap.Map // of the last client to be retired
	retiredCounts clientCounts
	closed        bool
	dialling      sync.WaitGroup // of dials
	closing       sync.WaitGroup // of retired clients

	probing  sync.Mutex
	probedAt time.Time
	probeErr error
}

type tokenClient struct {
	token   string
	dialled chan struct{} // closed once client or err is set
	client  *transport.Client
	rights  wire.Rights // a token's never change, and the nodes still judge each call, in case it is revoked
	err     *api.Error

	giveBack func()
	hot      hotChecks
	refused  refusals

	seeking sync.Mutex // held while the gateway looks for a restored cluster with this token

	users    int
	lastUsed time.Time
}

// NewGateway returns a gateway that connects when it gets its first request, with config and the caller's token. It
// tells connections which requests had a valid one.
func NewGateway(config transport.Config, options Options, connections *Connections, log *slog.Logger) *Gateway {
	g := &Gateway{
		config: config, nodes: admin.NewClient(config.Addrs, "", config.TLS), connections: connections, log: log,
		byToken: map[string]*tokenClient{}, retired: map[*tokenClient]bool{}, unjudged: budget{limit: unjudgedBytes},
	}
	options.Log = log
	g.Handler = newHandler(g, options)
	return g
}

// Close closes the clients, even those that a request still uses, so that each saves or gives up its pending events. Call it
// once the HTTP server has stopped.
func (g *Gateway) Close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.dialling.Wait()
	g.retireIf(func(*tokenClient) bool { return true })
	g.mu.Lock()
	for c := range g.retired {
		g.closeRetired(c)
	}
	g.mu.Unlock()
	g.closing.Wait()
	g.nodes.Close()
}

// ForReaders serves only callers whose read right a node confirms. An earlier verdict can't stand in for a late one,
// since a node is slowest to judge a token that has been revoked.
func (g *Gateway) ForReaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := g.options.Browsers.Check(r); err != nil {
			g.Refuse(w, r, err)
			return
		}
		if err := g.confirmRights(r, wire.RightRead); err != nil {
			g.Refuse(w, r, err)
			return
		}
		g.connections.Authenticated(r)
		next.ServeHTTP(w, r)
	})
}

// confirmRights asks a node about a token, for a call that the gateway answers by itself.
func (g *Gateway) confirmRights(r *http.Request, need wire.Rights) *api.Error {
	rights, err := g.askRights(g.currentHome().Cluster(), security.BearerToken(r))
	if err != nil {
		return err
	}
	return security.Require(rights, need)
}

func (g *Gateway) askRights(cluster [16]byte, token string) (wire.Rights, *api.Error) {
	if g.config.TLS == nil {
		return wire.AllRights, nil // such a cluster has no tokens
	}
	record, err := askNodes[shardmap.Token](g, g.nodes.Of(cluster).As(token), "/v1/token")
	return security.RightsOf(record), asError(err)
}

// connectedClient returns nil unless the nodes have accepted the token.
func (g *Gateway) connectedClient(token string) *tokenClient {
	g.mu.Lock()
	c := g.byToken[token]
	g.mu.Unlock()
	if c == nil {
		return nil
	}
	select {
	case <-c.dialled:
		if c.client != nil {
			return c
		}
	default:
	}
	return nil
}

func (g *Gateway) borrow(x *exchange) (*transport.Client, wire.Rights, func(), *api.Error) {
	c, err := g.useClient(security.BearerToken(x.r))
	if err != nil {
		return nil, 0, nil, err
	}
	if err := g.awaitDial(c, x); err != nil {
		c.giveBack()
		return nil, 0, nil, err
	}
	g.connections.Authenticated(x.r)
	return c.client, c.rights, c.giveBack, nil
}

var (
	errGatewayStopping = api.Errorf(api.CodeUnavailable, "this gateway is stopping")
	errTooManyDials    = api.Errorf(api.CodeOverloaded, "this gateway is trying %d other tokens"+nothingWasDone, maxDials)
)

// useClient counts one more user of a token's client. If there is no such client, it begins to dial one.
func (g *Gateway) useClient(token string) (*tokenClient, *api.Error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c, known := g.byToken[token]
	if known && c.client != nil && !g.home.Adopt(c.client.Map()) {
		g.retire(c) // another token's client has followed a recovery, and this one may be using nodes that were given up
		known = false
	}
	if !known {
		if g.closed {
			return nil, errGatewayStopping
		}
		if g.dials == maxDials {
			return nil, errTooManyDials
		}
		g.dials++
		c = &tokenClient{token: token, dialled: make(chan struct{})}
		made := c
		c.giveBack = func() { g.giveBack(made) }
		g.byToken[token] = c
		g.dialling.Go(func() { g.connect(made) })
	}
	c.users++
	c.lastUsed = time.Now()
	return c, nil
}

func (g *Gateway) forget(refused *transport.Client) {
	g.retireIf(func(c *tokenClient) bool { return c.client == refused })
}

// latestClient borrows the client that was used last, if there is one.
func (g *Gateway) latestClient() *tokenClient {
	g.mu.Lock()
	defer g.mu.Unlock()
	var latest *tokenClient
	for _, c := range g.byToken {
		if c.client != nil && (latest == nil || c.lastUsed.After(latest.lastUsed)) {
			latest = c
		}
	}
	if latest != nil {
		latest.users++
	}
	return latest
}

// latestMap gives the map of the client that was used last, or nil if there has been none.
func (g *Gateway) latestMap() *shardmap.Map {
	if c := g.latestClient(); c != nil {
		defer g.giveBack(c)
		return c.client.Map()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lastMap
}

func (g *Gateway) giveBack(c *tokenClient) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c.users--
	g.closeIfDone(c)
}

func (g *Gateway) closeIfDone(c *tokenClient) {
	if c.users == 0 && g.retired[c] {
		g.closeRetired(c)
	}
}

// closeRetired doesn't wait, since the client may still be saving the events of checks that it has answered.
func (g *Gateway) closeRetired(c *tokenClient) {
	delete(g.retired, c)
	g.closing.Go(func() {
		if err := c.client.Close(); err != nil {
			g.log.Warn("closing a client", "error", err)
		}
		c.client.ShareMemory(nil)
	})
}

// dial connects to the gateway's cluster, or to any if it has none yet.
func (g *Gateway) dial(c *tokenClient) (*transport.Client, error) {
	// Others may be waiting for this dial, so it doesn't end with the request that began it.
	ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
	defer cancel()
	config := g.config
	config.Token, config.Addrs = c.token, g.someAddrs()
	bound := g.currentHome()
	client, err := transport.DialCluster(ctx, config, transport.Binding{
		Cluster: bound.Cluster(), Lineage: bound.Lineage(), OnRefreshFailure: func(err *api.Error) { g.noteFailure(c, err) },
	})
	if err != nil {
		return nil, err
	}
	var refusal *api.Error
	if c.rights, refusal = g.askRights(client.Cluster(), c.token); refusal != nil {
		_ = client.Close() // it has made no call
		return nil, refusal
	}
	client.ShareMemory(&g.clientMemory)
	connecting, stop := context.WithTimeout(ctx, connectTimeout)
	defer stop()
	client.Connect(connecting)
	return client, nil
}

func (g *Gateway) connect(c *tokenClient) {
	client, err := g.dial(c)
	if err != nil && !asError(err).DeniesToken() {
		if moved, refusal := g.seekRestore(c.token); moved {
			client, err = g.dial(c)
		} else if refusal != nil {
			err = refusal
		}
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil && !g.home.Adopt(client.Map()) {
		stranger := client
		g.closing.Go(func() { _ = stranger.Close() }) // it has made no call
		client, err = nil, api.Errorf(api.CodeUnavailable, "the gateway has settled on another cluster, or a later recovery, meanwhile")
	}
	c.client, c.err = client, asError(err)
	if err != nil {
		delete(g.byToken, c.token)
	} else if len(g.byToken) > maxIdleClients {
		g.retireLeastRecent()
	}
	g.dials--
	close(c.dialled)
}

func (g *Gateway) retireLeastRecent() {
	var oldest *tokenClient
	for _, c := range g.byToken {
		if c.users == 0 && (oldest == nil || c.lastUsed.Before(oldest.lastUsed)) {
			oldest = c
		}
	}
	if oldest != nil {
		g.retire(oldest)
	}
}

func (g *Gateway) retireIf(chosen func(*tokenClient) bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.byToken {
		if c.client != nil && chosen(c) {
			g.retire(c)
		}
	}
}

func (g *Gateway) retire(c *tokenClient) {
	delete(g.byToken, c.token)
	g.retiredCounts = g.retiredCounts.plus(c.client)
	g.lastMap = c.client.Map()
	g.retired[c] = true
	g.closeIfDone(c)
}

func (g *Gateway) counts() clientCounts {
	g.mu.Lock()
	defer g.mu.Unlock()
	total := g.retiredCounts
	for _, c := range g.byToken {
		if c.client != nil {
			total = total.plus(c.client)
		}
	}
	return total
}
