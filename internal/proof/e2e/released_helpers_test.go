package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// released returns a release's program, for a parallel test.
func released(t *testing.T, release devtest.Release) string {
	t.Helper()
	t.Parallel()
	return release.Binary(t)
}

// using returns the same cluster, with another program for its commands.
func (c *cluster) using(program string) *cluster {
	other := *c
	other.program = program
	return &other
}

func (c *cluster) awaitReady() {
	c.t.Helper()
	c.restart()
}

func (c *cluster) status() *admin.Status {
	c.t.Helper()
	status, err := c.Admin().FreshStatus(c.t.Context())
	must(c.t, err)
	return status
}

// stopGracefully stops a node as the manual's rolling upgrade does.
func (c *cluster) stopGracefully(i int) {
	c.t.Helper()
	eventually(c.t, "a node to be safe to stop", waitTimeout, func() bool {
		return c.command("status", "--safe-to-stop", c.Processes()[i].Name).Run() == nil
	})
	must(c.t, c.Signal(i, syscall.SIGTERM))
	must(c.t, c.awaitExit(i))
}

func (c *cluster) awaitExit(i int) error {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	err := c.Wait(ctx, i)
	must(c.t, ctx.Err())
	return err
}

// run starts a node afresh with a program, and doesn't wait for it.
func (c *cluster) run(i int, program string) {
	c.t.Helper()
	c.SetBinary(i, program)
	must(c.t, c.Restart(i))
}

// awaitNewestRules returns once the upgrade has ended, and every shard has had time to log that.
func (c *cluster) awaitNewestRules() {
	c.t.Helper()
	c.awaitRules(codec.NewestRules, c.Addrs()...)
	time.Sleep(500 * time.Millisecond)
	c.awaitReady()
}

func (c *cluster) awaitRules(rules codec.Rules, addrs ...string) {
	c.t.Helper()
	for _, addr := range addrs {
		eventually(c.t, fmt.Sprint("rules ", rules), waitTimeout, func() bool {
			m, err := c.Admin().At(addr).Map(c.t.Context())
			return err == nil && m.Rules == rules
		})
	}
}

// checkpointer has a cluster's nodes write checkpoints. They must have been started with its args.
type checkpointer struct{ hurry atomic.Bool }

func (k *checkpointer) args(int) []string {
	if k.hurry.Load() {
		return []string{"--erase-within", "1s"}
	}
	return nil
}

func (k *checkpointer) force(c *cluster) {
	c.t.Helper()
	nodes := []int{0, 1, 2}[:len(c.Addrs())]
	k.hurry.Store(true)
	c.restart(nodes...)
	time.Sleep(2 * time.Second)
	k.hurry.Store(false)
	c.restart(nodes...)
	if !c.holds("LATELYCP") {
		c.t.Fatal("no checkpoint was written")
	}
}

// wantEqualCopies compares what the nodes have made of the same entries. Each must hold every shard.
func (c *cluster) wantEqualCopies() {
	c.t.Helper()
	for shard := range shardmap.ShardID(len(c.status().Shards)) {
		var digests []admin.Digest
		eventually(c.t, "the copies to reach one position", waitTimeout, func() bool {
			digests = nil
			for _, addr := range c.Addrs() {
				d, err := c.Admin().At(addr).Digest(c.t.Context(), shard)
				digests = append(digests, d)
				if err != nil || d.Index != digests[0].Index {
					return false
				}
			}
			return true
		})
		for _, d := range digests {
			if d != digests[0] {
				c.t.Fatalf("the copies of %v differ: %+v", shard, digests)
			}
		}
	}
}

// object is JSON as either release speaks it.
type object = map[string]any

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: loadCards}}

// post calls the JSON interface, and repeats the call while that may help.
func post(ctx context.Context, addr, path string, request object, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	for giveUp := time.Now().Add(waitTimeout); ; time.Sleep(20 * time.Millisecond) {
		status, text, err := postOnce(ctx, "http://"+addr+path, body)
		retryable := err != nil || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
		switch {
		case err == nil && status == http.StatusOK:
			decoder := json.NewDecoder(bytes.NewReader(text))
			decoder.UseNumber()
			return decoder.Decode(reply)
		case !retryable || time.Now().After(giveUp) || ctx.Err() != nil:
			return fmt.Errorf("%s: status %d, %.500s (%w)", path, status, text, err)
		}
	}
}

func postOnce(ctx context.Context, url string, body []byte) (status int, text []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	return response.StatusCode, text, err
}

// startEmpty starts nodes of a program that wait for a cluster, and runs the commands with that program too.
func startEmpty(t *testing.T, program string, options dev.Options) *cluster {
	t.Helper()
	options.Binary, options.NoInit = program, true
	return start(t, options).using(program)
}
