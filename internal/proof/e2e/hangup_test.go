package e2e

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	judged "github.com/latelydb/lately/internal/proof/verify/load"
)

// hangUp sends a request, or a part of one, and resets the connection at a random point. It reports whether it read a success first.
func hangUp(ctx context.Context, random *rand.Rand, addr string) (succeeded bool, err error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	id := random.Uint64()
	event := fmt.Sprintf(`{"id": "%d", "time": %d, "type": "payment", "card_id": "rude%[1]d", "device_id": "rude%[1]d"}`, id, time.Now().UnixMilli())
	path, body := "/v1/checks/rude", `{"save": "after", "event": `+event+"}"
	if random.IntN(3) == 0 {
		path, body = "/v1/events", `{"events": [`+strings.Repeat(event+",", 99)+event+"]}"
	}
	request := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", path, addr, len(body), body)
	manner, status := random.IntN(3), make([]byte, len("HTTP/1.1 200"))
	if manner == 0 {
		request = request[:random.IntN(len(request))]
	}
	if _, err = io.WriteString(conn, request); err == nil && manner == 1 {
		_, err = io.ReadFull(conn, status)
	}
	if err != nil {
		return false, err
	}
	return string(status) == "HTTP/1.1 200", conn.(*net.TCPConn).SetLinger(0)
}

func TestAJudgedLoadWhileChecksComeAndGoAndCallersHangUp(t *testing.T) {
	t.Parallel()
	r := startJudgedRun(t)
	servers := append(r.Addrs(), r.gatewayAddr)
	var (
		callers   sync.WaitGroup
		stopped   atomic.Bool
		successes atomic.Int64
	)
	stop := func() { stopped.Store(true); callers.Wait() }
	defer stop()
	for seed := range uint64(8) {
		callers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 1)); !stopped.Load(); time.Sleep(10 * time.Millisecond) {
				succeeded, err := hangUp(t.Context(), random, servers[random.IntN(len(servers))])
				if err != nil {
					t.Errorf("a server dropped a caller: %v", err)
					return
				}
				if succeeded {
					successes.Add(1)
				}
			}
		})
	}

	const values = "{card: {ask: card.attempts, window: 1h}, device: {ask: device.failed_logins, window: 30m}}"
	for range 3 {
		for _, check := range []string{"rude: " + values, "renamed: " + values, "rude: {card: {ask: card.spend, window: 1h}}", ""} {
			text := strings.Replace(string(judged.Schema), "\nchecks:\n", "\nchecks:\n  "+check+"\n", 1)
			r.changes = append(r.changes, r.timed("schema", "apply", "--allow-drop", "--yes", writeFile(t, "schema.yaml", text)))
			before := successes.Load()
			eventually(t, "the rude callers to be served", stepTimeout, func() bool { return successes.Load() > before+10 || t.Failed() })
		}
	}
	stop()

	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	wantPromisesKept(t, "first", r.finish(ctx))
	for node := range r.Processes() {
		if !r.Running(node) {
			t.Errorf("node %d has ended", node)
		}
	}
}
