package httpapi

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func TestOnlyHandshakesThatBeganAndFailedAreCounted(t *testing.T) {
	connections := NewConnections(16, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	closed := make(chan struct{})
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		connections.Track(conn, state)
		if state == http.StateClosed {
			closed <- struct{}{}
		}
	}
	server.StartTLS()
	defer server.Close()
	authority := x509.NewCertPool()
	authority.AddCert(server.Certificate())
	for _, c := range []struct {
		caller string
		trusts *x509.CertPool
		total  float64
	}{{"a probe", nil, 0}, {"a good caller", authority, 0}, {"a caller with another authority", x509.NewCertPool(), 1}} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if c.trusts != nil {
			_ = tls.Client(conn, &tls.Config{RootCAs: c.trusts, ServerName: "127.0.0.1"}).Handshake() // the count shows its outcome
		}
		_ = conn.Close()
		<-closed
		var count dto.Metric
		if err := connections.failedHandshakes.Write(&count); err != nil || count.GetCounter().GetValue() != c.total {
			t.Errorf("after %s the count is %v (%v), want %v", c.caller, count.GetCounter().GetValue(), err, c.total)
		}
	}
}

func TestIdleConnectionsLockNobodyOut(t *testing.T) {
	const limit = 16
	for name, pathOfIdlers := range map[string]string{"silent": "", "without a token": "/open", "with a token": "/guarded"} {
		t.Run(name, func(t *testing.T) {
			connections := NewConnections(limit, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/guarded" {
					connections.Authenticated(r)
				}
			}))
			server.Config.ConnState = connections.Track
			server.Start()
			defer server.Close()
			dial := func() net.Conn {
				conn, err := net.Dial("tcp", server.Listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = conn.Close() })
				_ = conn.SetDeadline(time.Now().Add(time.Minute))
				return conn
			}
			call := func(who string, conn net.Conn, path string) {
				fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
				response, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err != nil {
					t.Fatalf("%s: %v", who, err)
				}
				_ = response.Body.Close()
			}

			regular := dial()
			call("a regular caller", regular, "/guarded")
			var idlers []net.Conn
			for range 10 * limit {
				idlers = append(idlers, dial())
				if pathOfIdlers != "" {
					call("an idler", idlers[len(idlers)-1], pathOfIdlers)
				}
				if pathOfIdlers == "/guarded" { // among callers with tokens, only use keeps a place
					call("the regular caller", regular, "/guarded")
				}
			}
			call("a newcomer", dial(), "/guarded")
			call("the regular caller", regular, "/guarded")
			for i, idler := range idlers[:len(idlers)-limit] {
				if _, err := idler.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
					t.Fatalf("idler %d is past the limit, and reads %v", i, err)
				}
			}
		})
	}
}
