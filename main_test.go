package lately_test

import (
	"context"
	"log"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// addr is a node of the cluster that the examples and tests share. It has the schema in examples/tallowmere.yaml.
var addr string

func TestMain(m *testing.M) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute) // the program may have to be built
	cluster, err := devtest.Launch(ctx, dev.Options{Shards: 6})
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	addr = cluster.Addrs()[0]
	m.Run()
	if err := cluster.Destroy(); err != nil {
		log.Fatal(err)
	}
}

func dial() *lately.Client {
	client, err := lately.Dial(context.Background(), lately.Config{Addrs: []string{addr}, Timeout: 10 * time.Second})
	if err != nil {
		log.Panic(err)
	}
	return client
}
