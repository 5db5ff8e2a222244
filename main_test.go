package lately_test

import (
	"context"
	"flag"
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
	flag.Parse()
	if testing.Short() {
		// An example can't skip itself, and a test does so in dialOrSkip.
		if err := flag.Set("test.skip", "^Example"); err != nil {
			log.Fatal(err)
		}
		m.Run()
		return
	}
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

func dialOrSkip(t *testing.T) *lately.Client {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	return dial()
}

func dial() *lately.Client {
	client, err := lately.Dial(context.Background(), lately.Config{Addrs: []string{addr}, Timeout: 10 * time.Second})
	if err != nil {
		log.Panic(err)
	}
	return client
}
