package httpapi_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// silentUntil returns an address whose connections get no reply until open is called, and are then passed to a node.
func silentUntil(t *testing.T, node string) (addr string, open func()) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	return listener.Addr().String(), func() {
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				if far, err := new(net.Dialer).DialContext(context.Background(), "tcp", node); err == nil {
					go pass(near, far)
					go pass(far, near)
				}
			}
		}()
	}
}

func TestAGatewayThatHasYetToConnectKeepsTimeouts(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Nodes: 1, Shards: 1})
	const timedOut = "within the call's timeout" // a call that waits for the dial gets that dial's error

	silent, _ := silentUntil(t, "")
	c := startGateway(t, "--addr", silent)
	for path, body := range map[string]object{
		"/v1/check":  {"questions": []object{attempts(fresh())}},
		"/v1/events": {"events": []object{payment(fresh(), "note", strings.Repeat("x", 1<<20))}},
	} {
		c.post(path, set(body, "timeout_ms", 8)).is(503).says("error.message", timedOut)
	}

	late, open := silentUntil(t, cluster.Addrs()[0])
	c, card := startGateway(t, "--addr", late), fresh()
	c.post("/v1/check", object{"event": payment(card), "save": "after", "questions": []object{attempts(card)}, "timeout_ms": 8}).is(503).says("error.message", timedOut+"; "+nothingWasDone)
	open()
	c.eventually(func() reply { return c.ask(attempts(card)) }, "answers.0.value", "0")
}
