package httpapi

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// maxIdleClients bounds what a gateway keeps for tokens that are not in use: connections and a shard map each.
	maxIdleClients = 64
	// maxDials bounds the work that callers with unknown tokens can cause at once.
	maxDials = 32
)

// Gateway is a Handler outside any node. It has no credentials of its own: it keeps a client for each token that
// callers present, so the nodes judge every call by its caller's rights, and a revoked token stops working here too.
type Gateway struct {
	*Handler
	config transport.Config

	mu                sync.Mutex
	byToken           map[string]*tokenClient
	dials             int
	retiredUndeclared uint64
}

type tokenClient struct {
	dialled chan struct{} // closed once client or err is set
	client  *transport.Client
	err     *api.Error

	users    int
	lastUsed time.Time
}

// NewGateway returns a gateway that connects when it gets its first request, with config and the caller's token.
// metrics may be nil.
func NewGateway(config transport.Config, metrics prometheus.Registerer) *Gateway {
	g := &Gateway{config: config, byToken: map[string]*tokenClient{}}
	g.Handler = newHandler(g, Options{Metrics: metrics})
	return g
}

// Close closes the clients. Call it once the HTTP server has stopped.
func (g *Gateway) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for token := range g.byToken {
		g.retire(token)
	}
}

func (g *Gateway) borrow(r *http.Request) (*transport.Client, func(), *api.Error) {
	token := ""
	if scheme, credentials, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		token = strings.TrimSpace(credentials)
	}

	g.mu.Lock()
	c, known := g.byToken[token]
	if !known {
		if g.dials == maxDials {
			g.mu.Unlock()
			return nil, nil, api.Errorf(api.CodeOverloaded, "this gateway is trying %d other tokens", maxDials)
		}
		g.dials++
		c = &tokenClient{dialled: make(chan struct{})}
		g.byToken[token] = c
	}
	c.users++
	g.mu.Unlock()

	if !known {
		g.connect(token, c)
	}
	if <-c.dialled; c.err != nil {
		return nil, nil, c.err
	}
	return c.client, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		c.users--
		c.lastUsed = time.Now()
	}, nil
}

func (g *Gateway) connect(token string, c *tokenClient) {
	// Others may be waiting for this dial, so it doesn't end with the request that began it.
	ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
	defer cancel()
	config := g.config
	config.Token, config.Addrs = token, g.knownAddrs()
	client, err := transport.Dial(ctx, config)

	g.mu.Lock()
	defer g.mu.Unlock()
	if c.client, c.err = client, asError(err); err != nil {
		delete(g.byToken, token)
	} else if len(g.byToken) > maxIdleClients {
		g.retireIdlest()
	}
	g.dials--
	close(c.dialled)
}

// knownAddrs adds the cluster's present nodes to the configured ones, which may be long gone.
func (g *Gateway) knownAddrs() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.byToken {
		if c.client != nil {
			return append(c.client.Addrs(), g.config.Addrs...)
		}
	}
	return g.config.Addrs
}

func (g *Gateway) retireIdlest() {
	var oldest *tokenClient
	var oldestToken string
	for token, c := range g.byToken {
		if c.users == 0 && (oldest == nil || c.lastUsed.Before(oldest.lastUsed)) {
			oldest, oldestToken = c, token
		}
	}
	if oldest != nil {
		g.retire(oldestToken)
	}
}

func (g *Gateway) retire(token string) {
	if client := g.byToken[token].client; client != nil {
		g.retiredUndeclared += client.Stats().UndeclaredFields
		_ = client.Close() // nothing is in flight
	}
	delete(g.byToken, token)
}

func (g *Gateway) undeclaredFields() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	total := g.retiredUndeclared
	for _, c := range g.byToken {
		if c.client != nil {
			total += c.client.Stats().UndeclaredFields
		}
	}
	return total
}
