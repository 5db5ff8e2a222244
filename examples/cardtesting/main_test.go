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

const want = `card-1 on bot at charity: allow
card-2 on bot at charity: allow
card-3 on bot at charity: allow
card-4 on bot at charity: block: 4 cards with small payments on this device
card-5 on phone at charity: allow
card-1 on other-bot at charity: allow
card-1 on third-bot at charity: block: attempt 3 of this card at this merchant
card-1 on laptop at grocer: allow
`

func TestRun(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Schema: schema, Shards: 8})
	var out strings.Builder
	if err := run(t.Context(), cluster.Addrs()[0], &out); err != nil || out.String() != want {
		t.Errorf("error %v, output:\n%s", err, &out)
	}
}
