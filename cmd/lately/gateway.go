package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/heaplimit"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/socket"
)

// gatewayMemoryLimit has the collector keep garbage and live memory together within the 850 MB that the manual allows.
const gatewayMemoryLimit = 700 << 20

type gatewayFlags struct {
	listen, certFile, keyFile string
	insecure                  bool
	cores                     int
	allowedHosts              []string
	decisions                 decisionFlags
}

func newGatewayCommand() *cobra.Command {
	var flags gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the HTTP interface beside a caller",
		Long: `Serves the HTTP interface alone. Run it on the caller's machine, and a check takes
one network hop, straight to the nodes that own its keys.

The gateway keeps no data and has no credentials of the cluster's: it passes on each
caller's token. It can log each named check, without ever delaying one.`,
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
	flags.decisions.add(cmd.Flags())
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("token") {
			return errors.New("--token: a gateway passes on its callers' tokens, and has none of its own")
		}
		if flags.cores < 1 {
			return errors.New("--cores must be at least 1")
		}
		if flags.cores < runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(flags.cores)
		}
		clusterTLS, err := conn.tlsConfig()
		if err != nil {
			return err
		}
		decisionsTo, err := flags.decisions.sink()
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
		heaplimit.Set(gatewayMemoryLimit)
		// A collection delays the checks of about 25 ms, which must be well under one in a hundred.
		go keepHeadroom(cmd.Context(), collectionSpacing, 768<<20, func() bool { return false })
		logger, flushLog := newJSONLogger(cmd, slog.LevelInfo)
		defer flushLog()
		slog.SetDefault(logger)
		fmt.Fprintf(cmd.OutOrStdout(), "listening on %s\n", listener.Addr())
		return httpapi.ServeGateway(cmd.Context(), listener, transport.Config{Addrs: conn.addrs(), TLS: clusterTLS}, browsers, decisionsTo)
	}
	return cmd
}

// open listens. Beyond loopback it needs TLS on both sides, since a cluster without TLS checks no tokens.
func (f gatewayFlags) open(clusterIsSecure bool) (net.Listener, error) {
	addr, err := net.ResolveTCPAddr("tcp", f.listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	secureOnBothSides := f.certFile != "" && clusterIsSecure
	if !addr.IP.IsLoopback() && !secureOnBothSides && !f.insecure {
		return nil, fmt.Errorf("--listen %s is beyond loopback, which needs --tls-cert, --tls-key and --ca, or else --insecure", f.listen)
	}
	var config *tls.Config
	if f.certFile != "" {
		config, err = security.GatewayTLS(f.certFile, f.keyFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	// Keep-alive probes would cost each new connection four system calls, and idle ones are closed anyway.
	tcp, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	listener := socket.TimedListener(tcp.(*net.TCPListener))
	if f.certFile == "" {
		return listener, nil
	}
	return tls.NewListener(listener, config), nil
}
