package daemon_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/dev"
)

// breakLog puts /dev/null under this process's descriptors of a directory's log segments. It swallows writes, and then
// fails the fsync, as a dying disk does.
func (c *cluster) breakLog(dir string) {
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	c.must(err)
	defer null.Close()
	links, err := filepath.Glob("/proc/self/fd/*")
	c.must(err)
	for _, link := range links {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, dir) && filepath.Ext(path) == ".log" {
			fd, err := strconv.Atoi(filepath.Base(link))
			c.must(err)
			c.must(unix.Dup3(int(null.Fd()), fd, unix.O_CLOEXEC))
		}
	}
}

func TestAFailedFsyncStopsTheNodeBeforeItAcknowledges(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := &cluster{t: t}
	addr, err := dev.FreeAddr()
	c.must(err)
	c.addrs = []string{addr}
	config := daemon.Config{
		Name: "n1", Dir: t.TempDir(), MarkDir: t.TempDir(), Listen: c.addrs[0], MemoryBudget: 1 << 30,
		ReplaceAfter: time.Hour, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	run := func() <-chan error {
		ended := make(chan error, 1)
		go func() { ended <- daemon.Run(t.Context(), config); close(ended) }()
		t.Cleanup(func() { t.Log("the node ended with", <-ended) })
		return ended
	}

	ended := run()
	first, err := schema.Parse(examples.Tallowmere)
	c.must(err)
	operator := admin.NewClient(c.addrs, "", nil)
	defer operator.Close()
	_, err = operator.Init(c.ctx(), admin.InitRequest{Schema: first, Shards: 1})
	c.must(err)
	client := c.dial("")
	c.save(client)

	c.breakLog(config.Dir)
	doomed, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Record(doomed, c.nextRound()...); err == nil {
		t.Error("events were acknowledged, though their fsync failed")
	}
	select {
	case err := <-ended:
		if !strings.Contains(fmt.Sprint(err), "fdatasync") {
			t.Fatalf("the node ended with %v", err)
		}
	case <-c.ctx().Done():
		t.Fatal("the node carried on")
	}

	// What was acknowledged is there after a restart, and the rest can be sent again.
	run()
	c.rounds--
	for ctx := c.ctx(); c.countsAreExact(ctx, client) != nil && ctx.Err() == nil; {
		time.Sleep(50 * time.Millisecond)
	}
	c.verify(client)
	c.save(client)
	c.verify(client)
}
