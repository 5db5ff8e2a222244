package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/node/headroom"
	"github.com/latelydb/lately/internal/server/httpapi"
	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/socket"
)

type gatewayFlags struct {
	listen, certFile, keyFile string
	insecure                  bool
	cores                     int
	allowedHosts              []string
}

func newGatewayCommand() *cobra.Command {
	var flags gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the HTTP interface beside a caller",
		Long: `Serve the HTTP interface alone. Run it on the caller's machine, and a check takes
one network hop, straight to the nodes that own its keys.

The gateway keeps no data and has no credentials: it passes on each caller's token.`,
		Example: "  lately gateway --addr 10.0.0.1:7400,10.0.0.2:7400 --ca ca.crt",
		Args:    cobra.NoArgs,
	}
	conn := addConnectionFlags(cmd)
	_ = cmd.PersistentFlags().MarkHidden("token") // the flag exists
	cmd.Flags().StringVar(&flags.listen, "listen", "127.0.0.1:7399", "`HOST:PORT` to serve on")
	cmd.Flags().StringVar(&flags.certFile, "tls-cert", "", "serve HTTPS with this certificate `FILE`")
	cmd.Flags().StringVar(&flags.keyFile, "tls-key", "", "the certificate's key `FILE`")
	cmd.Flags().BoolVar(&flags.insecure, "insecure", false, "listen beyond loopback without TLS or tokens")
	addAllowHostFlag(cmd, &flags.allowedHosts)
	// With more, each request would find an idle thread to wake, which costs more than its work.
	cmd.Flags().IntVar(&flags.cores, "cores", 4, "use at most `N` cores; each serves about 5,000 checks a second with their events")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("token") {
			return errors.New("--token: a gateway passes on its callers' tokens, and has none of its own")
		}
		if flags.cores < 1 {
			return errors.New("--cores must be at least 1")
		} else if flags.cores < runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(flags.cores)
		}
		clusterTLS, err := conn.tlsConfig()
		if err != nil {
			return err
		}
		listener, err := flags.open(clusterTLS != nil)
		if err != nil {
			return err
		}
		browsers := new(security.BrowserGuard)
		if clusterTLS == nil && flags.certFile == "" {
			browsers, err = security.NewBrowserGuard(listener.Addr(), append(flags.allowedHosts, flags.listen)...)
			if err != nil {
				return err
			}
		}
		// A collection delays the checks of about 25 ms, which must be well under one in a hundred.
		go headroom.Keep(cmd.Context(), 8*time.Second, 768<<20)
		fmt.Fprintf(cmd.OutOrStdout(), "listening on %s\n", listener.Addr())
		return serveGateway(cmd.Context(), listener, transport.Config{Addrs: conn.addrs(), TLS: clusterTLS}, browsers)
	}
	return cmd
}

// open listens. Beyond loopback it needs TLS on both sides, since a cluster without TLS checks no tokens.
func (f gatewayFlags) open(clusterIsSecure bool) (net.Listener, error) {
	addr, err := net.ResolveTCPAddr("tcp", f.listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if !addr.IP.IsLoopback() && !f.insecure && (f.certFile == "" || !clusterIsSecure) {
		return nil, fmt.Errorf("--listen %s is beyond loopback, which needs --tls-cert, --tls-key and --ca, or else --insecure", f.listen)
	}
	var config *tls.Config
	if f.certFile != "" {
		config, err = security.GatewayTLS(f.certFile, f.keyFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	tcp, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return nil, err
	}
	listener := socket.Listener{Listener: tcp}
	if f.certFile == "" {
		return listener, nil
	}
	return tls.NewListener(listener, config), nil
}

// serveGateway serves until ctx ends, and then finishes the requests in progress.
func serveGateway(ctx context.Context, listener net.Listener, cluster transport.Config, browsers *security.BrowserGuard) error {
	limit, err := httpapi.MaxConnections()
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	connections := httpapi.NewConnections(limit, slog.Default(), registry)
	gateway := httpapi.NewGateway(cluster, httpapi.Options{Browsers: browsers, Metrics: registry}, connections, slog.Default())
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
	server := &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ConnState:         connections.Track,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}

	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
		defer cancel()
		return server.Shutdown(grace)
	}
}
