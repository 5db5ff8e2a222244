package transport_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestTLSAndTokens(t *testing.T) {
	t.Parallel()
	f := startFake(t, fakeOptions{nodes: 3, shards: 12, token: "secret", tls: true})
	client := f.dial(t, transport.Config{Token: "secret", TLS: f.trust()})
	save(t, client, attempt("e1", "c1"))

	addrs := []string{f.nodes[0].addr()}
	for want, config := range map[string]transport.Config{ // none of these waits for its context
		"the token is unknown":     {Addrs: addrs, Token: "guess", TLS: f.trust()},
		"certificate":              {Addrs: addrs, Token: "secret", TLS: &tls.Config{RootCAs: x509.NewCertPool()}},
		"request to an HTTPS serv": {Addrs: addrs, Token: "secret"},
		"is not host:port":         {Addrs: []string{"localhost"}},
		"Addrs is empty":           {},
	} {
		if _, err := transport.Dial(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}

	f.setScript(func(x *exchange) bool { return x.refuse(wire.Forbidden) })
	_, err := client.Record(t.Context(), attempt("e2", "c1"))
	wantCode(t, err, api.CodeForbidden)
	f.locked(func() { f.token = "rotated" })
	_, err = client.Check(t.Context(), attemptsOf("c1"))
	wantCode(t, err, api.CodeUnauthenticated)
}

func TestDialNeedsOnlyOneLiveAddress(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	t.Parallel()
	f := startFake(t, fakeOptions{nodes: 3, shards: 3})
	f.nodes[1].freeze()
	f.dial(t, transport.Config{Addrs: []string{f.nodes[1].addr()}})

	_, err := transport.Dial(briefly(t), transport.Config{Addrs: []string{f.nodes[1].addr()}})
	wantCode(t, err, api.CodeUnavailable)
}

func TestConnectionsAreMadeOnDemandAndClosedWhenIdle(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		if testing.Short() {
			t.Skip("slow")
		}
		f := startFake(t, fakeOptions{nodes: 1000, shards: 1000})
		client := f.dial(t, transport.Config{IdleTimeout: 200 * time.Millisecond})
		save(t, client, attempt("e1", "c1"))
		if open := client.Stats().Connections; open > 3 {
			t.Errorf("one write opened %d connections", open)
		}
		var events []api.Event
		var cards []string
		for i := range api.MaxQuestions {
			cards = append(cards, fmt.Sprint("card", i))
			events = append(events, attempt("e2", cards[i]))
		}
		for range 2 { // the second time, on new connections
			if _, err := client.Record(t.Context(), events...); err != nil {
				t.Fatal(err)
			}
			result, err := client.Check(t.Context(), attemptsOf(cards...))
			if err != nil || result.Answers[len(cards)-1].Value != 1 {
				t.Fatal(result, err)
			}
			eventually(t, "all connections are closed", func() bool {
				open := client.Stats().Connections
				f.locked(func() {
					for _, n := range f.nodes {
						open += len(n.conns)
					}
				})
				return open == 0
			})
		}
	})
}

func TestCallsEndWithTheirContextOrTheTimeout(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		untimed, timed := f.dial(t, transport.Config{}), f.dial(t, transport.Config{Timeout: time.Second})
		f.setScript(func(*exchange) bool { return true })
		_, err := timed.Check(t.Context(), attemptsOf("c1"))
		wantCode(t, err, api.CodeUnavailable)
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}

		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*time.Millisecond, cancel)
		for range 2 { // the second time, it has ended already
			results, err := untimed.Record(ctx, attempt("e1", "c1"))
			wantResults(t, results, "unknown unavailable")
			if !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		}
	})
}

func TestCloseEndsCallsAndGoroutines(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f, client := startThree(t)
		f.setScript(func(*exchange) bool { return true })
		check, event := attemptsOf("c1"), attempt("e1", "c1")
		ended := make(chan error, 2)
		client.CheckAsync(t.Context(), check, func(_ api.CheckResult, err error) { ended <- err })
		check.Event = &event
		client.CheckAsync(t.Context(), check, func(_ api.CheckResult, err error) { ended <- err })
		wait := recordLater(t, client, event)
		eventually(t, "all three calls are sent", func() bool { return client.Stats().Connections > 0 && client.Stats().Requests == 3 })

		if err := client.Close(); err != nil {
			t.Fatal(err)
		}
		wantResults(t, wait(), "unknown unavailable")
		wantCode(t, <-ended, api.CodeUnavailable)
		wantCode(t, <-ended, api.CodeUnavailable)
		wantResults(t, recordLater(t, client, event)(), "unknown unavailable")
		// The fake clock's bubble fails the test if any goroutine outlasts it.
		eventually(t, "the connections are closed", func() bool {
			return !slices.ContainsFunc(f.nodes, func(n *fakeNode) bool { return n.connections() > 0 })
		})
	})
}
