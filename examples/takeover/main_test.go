package main

import (
	_ "embed"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

//go:embed schema.yaml
var schema []byte

const want = `payout from phone: 0 warnings
payout from stranger: 3 warnings
- a new device on an account of 200 days
- 3 failed logins in an hour
- email_changed from that device
`

func TestRun(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Schema: schema, Shards: 8})
	var out strings.Builder
	if err := run(t.Context(), cluster.Addrs()[0], &out); err != nil || out.String() != want {
		t.Errorf("error %v, output:\n%s", err, &out)
	}
}
