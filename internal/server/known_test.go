package server_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestKnownARepairIsTakenAfterManyImports(t *testing.T) {
	bug := knownbug.Open(t, "a-full-catalog-refuses-repairs")
	c := start(t, dev.Options{Nodes: 1})
	at := time.Now().Add(-3 * time.Hour).Truncate(time.Hour)
	export := filepath.Join(t.TempDir(), "export.jsonl")
	c.must(os.WriteFile(export, fmt.Appendf(nil, `{"id": "e1", "time": %d, "type": "payment", "card_id": "c1"}`, at.UnixMilli()), 0o600))
	// Long notes fill the catalog with a thousand jobs.
	for n, operator := 0, c.Admin(); n < 2000; n++ {
		err := operator.Call(c.ctx(), http.MethodPost, "/v1/jobs", admin.Job{Name: fmt.Sprint(n), Note: make([]byte, catalog.MaxNoteBytes)}, nil)
		if codeOf(err) == api.CodeTooLarge {
			break
		}
		c.must(err)
	}
	if out, err := c.run("repair", "--from", at.Format(time.RFC3339), "--to", at.Add(time.Hour).Format(time.RFC3339), export); strings.Contains(out, "catalog is full") {
		bug.Error(out)
	} else if err != nil {
		t.Fatal(out)
	}
}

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
