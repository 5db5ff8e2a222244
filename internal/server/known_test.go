package server_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestKnownStalledBodiesOfOneTokenStopNoOthersChecks(t *testing.T) {
	bug := knownbug.Racy(t, "one-caller-holds-a-nodes-connections")
	c, _, tokens := startSecure(t, "--memory", "256MiB")
	const announced = 100 << 10
	// Ever shorter bodies fill what the longer ones have left of the budget.
	for _, sent := range slices.Concat(slices.Repeat([]int{announced - 1}, 300), slices.Repeat([]int{announced / 8}, 50), slices.Repeat([]int{1}, 50)) {
		conn, err := tls.Dial("tcp", c.Addrs()[0], c.options.TLS)
		c.must(err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST /v1/check HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%*s", tokens["read"], announced, sent, "")
		c.must(err)
	}
	question := map[string]any{"entity": "card", "key": "c1", "object": "attempts", "window": "1h"}
	check := map[string]any{"questions": slices.Repeat([]any{question}, 200)}
	for range 20 {
		if err := c.Admin().At(c.Addrs()[0]).Call(c.ctx(), http.MethodPost, "/v1/check", check, nil); codeOf(err) == api.CodeOverloaded {
			bug.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
