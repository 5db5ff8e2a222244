package httpapi

import (
	"bytes"
	"context"
	"fmt"
	stdlog "log"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/latelydb/lately/internal/buildinfo"
	"github.com/latelydb/lately/internal/daemon/front"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/decisions"
	"github.com/latelydb/lately/internal/transport"
)

// NewServer returns the HTTP server of a node or a gateway, with limits on what a slow or idle caller can hold.
func NewServer(handler http.Handler, connections *Connections, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           echoRequestID(handler),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ConnState:         connections.Track,
		ErrorLog:          stdlog.New(serverLog{log}, "", 0),
	}
}

// serverLog takes an HTTP server's complaints. Any caller can cause most of them, as by a failed handshake, but a panic is a bug.
type serverLog struct{ *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	level := slog.LevelDebug
	if bytes.HasPrefix(bytes.TrimPrefix(line, []byte("http: ")), []byte("panic serving")) {
		level = slog.LevelError
	}
	l.Log(context.Background(), level, string(bytes.TrimSpace(line)))
	return len(line), nil
}

// ServeGateway runs a gateway until ctx ends, and then finishes the requests in progress. If decisionsTo is not nil, it logs each named check there.
func ServeGateway(ctx context.Context, listener net.Listener, cluster transport.Config, browsers *security.BrowserGuard, decisionsTo decisions.Sink) error {
	limit, err := MaxConnections()
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildinfo.Collector("gateway"), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	connections := NewConnections(limit, slog.Default(), registry)
	options := Options{Browsers: browsers, Metrics: registry}
	if decisionsTo != nil {
		options.Decisions = decisions.NewLog(decisionsTo, slog.Default())
		options.Decisions.Register(registry)
		defer options.Decisions.Close(5 * time.Second)
	}
	gateway := NewGateway(cluster, options, connections, slog.Default())
	defer gateway.Close()

	mux := http.NewServeMux()
	mux.Handle("/", gateway)
	mux.Handle("GET /metrics", gateway.ForReaders(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := gateway.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	server := &front.Server{
		HTTP: NewServer(mux, connections, slog.Default()), WriteTimeout: transferTimeout, Handle: gateway.serveCall,
		Swamped: gateway.queue.isSwamped,
		Takes: func(path string) bool {
			endpoint, _ := endpointOf(path)
			return endpoint == checkPath || endpoint == namedCheckPath
		},
	}
	server.HTTP.ReadTimeout = transferTimeout
	return server.Serve(ctx, listener, 10*time.Second)
}
