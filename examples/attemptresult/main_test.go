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

const want = `pay-1/attempt saved: attempts 1, declines 0, spent today 0, largest none
pay-2/attempt saved: attempts 2, declines 0, spent today 1299, largest 1299
pay-2/attempt duplicate: attempts 2, declines 1, spent today 1299, largest 1299
pay-3/attempt saved: attempts 3, declines 1, spent today 1299, largest 1299
pay-4/attempt saved: attempts 4, declines 1, spent today 5799, largest 4500
`

func TestRun(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Schema: schema, Shards: 8})
	var out strings.Builder
	if err := run(t.Context(), cluster.Addrs()[0], &out); err != nil || out.String() != want {
		t.Errorf("error %v, output:\n%s", err, &out)
	}
}
