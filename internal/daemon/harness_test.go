package daemon_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// testTimeout is for a busy test machine; nothing here measures speed.
	testTimeout = time.Minute
	shards      = 12
	// cards is enough for every shard to hold several.
	cards = 100
)

// The tests mostly wait for timers, so more of them than there are cores can run at once.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	m.Run()
}

// cluster drives real processes as an operator would, and keeps count of what was saved.
type cluster struct {
	*dev.Cluster
	t       *testing.T
	options dev.Options
	env     []string // for commands
	addrs   []string // if the nodes have moved
	rounds  int64    // how many events each card has
}

func start(t *testing.T, options dev.Options) *cluster {
	t.Parallel()
	options.Shards = shards
	return &cluster{Cluster: devtest.Start(t, options), t: t, options: options}
}

// inZones puts node i in zone i%3, and passes on other flags.
func inZones(flags ...string) func(int) []string {
	return func(i int) []string { return append([]string{"--zone", fmt.Sprint("z", i%3)}, flags...) }
}

func (c *cluster) Addrs() []string {
	if c.addrs != nil {
		return c.addrs
	}
	return c.Cluster.Addrs()
}

func (c *cluster) Admin() *admin.Client { return c.Cluster.Admin().At(c.Addrs()...) }

// runNode runs a node until the test ends, and gives its address.
func (c *cluster) runNode(flags ...string) string {
	cmd := exec.CommandContext(c.t.Context(), devtest.Binary(c.t), append([]string{"node"}, flags...)...)
	log, err := cmd.StderrPipe()
	c.must(err)
	c.must(cmd.Start())
	var listening struct{ Addr string }
	c.must(json.NewDecoder(log).Decode(&listening))
	var reader sync.WaitGroup
	reader.Go(func() {
		_, _ = io.Copy(c.t.Output(), log)
		_ = cmd.Wait() // it is killed
	})
	c.t.Cleanup(reader.Wait)
	return listening.Addr
}

func (c *cluster) ctx() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// run runs a command against the cluster, and gives all that it printed.
func (c *cluster) run(args ...string) (string, error) {
	out, err := c.command(args...).CombinedOutput()
	return string(out), err
}

func (c *cluster) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.ctx(), devtest.Binary(c.t), args...)
	cmd.Env = slices.Concat(os.Environ(), []string{"LATELY_ADDR=" + strings.Join(c.Addrs(), ",")}, c.env)
	return cmd
}

func (c *cluster) succeeds(args ...string) string {
	c.t.Helper()
	out, err := c.run(args...)
	if err != nil {
		c.t.Fatalf("lately %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return out
}

func (c *cluster) fails(saying string, args ...string) {
	c.t.Helper()
	if out, err := c.run(args...); err == nil || !strings.Contains(out, saying) {
		c.t.Fatalf("lately %s should fail with %q, and gave %v:\n%s", strings.Join(args, " "), saying, err, out)
	}
}

// await polls the status until it satisfies the test.
func (c *cluster) await(what string, satisfied func(*admin.Status) bool) *admin.Status {
	c.t.Helper()
	for ctx := c.ctx(); ; time.Sleep(100 * time.Millisecond) {
		if status, err := c.Admin().FreshStatus(ctx); err == nil && satisfied(status) {
			return status
		}
		if ctx.Err() != nil {
			out, _ := c.run("status", "--shards")
			c.t.Fatalf("waited in vain for %s:\n%s", what, out)
		}
	}
}

func (c *cluster) awaitSettled(members int) *admin.Status {
	c.t.Helper()
	return c.await(fmt.Sprint(members, " balanced nodes"), func(s *admin.Status) bool {
		return len(s.Nodes) == members && s.Balanced && s.Condition == admin.Healthy
	})
}

func (c *cluster) awaitNote(words string) {
	c.t.Helper()
	c.await(fmt.Sprintf("a note with %q", words), func(s *admin.Status) bool { return strings.Contains(strings.Join(s.Notes, "\n"), words) })
}

func (c *cluster) currentMap() *shardmap.Map {
	m, err := c.Admin().Map(c.ctx())
	c.must(err)
	return m
}

func (c *cluster) add(n int) {
	for range n {
		_, err := c.Add()
		c.must(err)
	}
}

func (c *cluster) kill(names ...string) {
	for _, name := range names {
		c.must(c.Kill(c.Index(name)))
	}
}

func (c *cluster) restart(names ...string) {
	for _, name := range names {
		c.must(c.Restart(c.Index(name)))
	}
}

func (c *cluster) wipe(name string) {
	c.kill(name)
	c.must(os.RemoveAll(c.Processes()[c.Index(name)].Data))
}

func (c *cluster) dial(token string) *transport.Client {
	c.t.Helper()
	client, err := transport.Dial(c.ctx(), transport.Config{Addrs: c.Addrs(), Token: token, TLS: c.options.TLS})
	c.must(err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (c *cluster) nextRound() []api.Event {
	c.rounds++
	events := make([]api.Event, cards)
	for i := range events {
		events[i] = api.Event{ID: fmt.Sprint(c.rounds, "-", i), Time: time.Now(), Fields: []api.Field{
			api.String("type", "payment"), api.String("card_id", fmt.Sprint("c", i)),
		}}
	}
	return events
}

// save gives every card one more event.
func (c *cluster) save(client *transport.Client) {
	c.t.Helper()
	_, err := client.Record(c.ctx(), c.nextRound()...)
	c.must(err)
}

func askAll(ctx context.Context, client *transport.Client) ([]api.Answer, error) {
	questions := make([]api.Question, cards)
	for i := range questions {
		questions[i] = api.Question{Entity: "card", Key: fmt.Sprint("c", i), Object: "attempts", Window: time.Hour}
	}
	result, err := client.Check(ctx, api.Check{Questions: questions})
	return result.Answers, err
}

func (c *cluster) countsAreExact(ctx context.Context, client *transport.Client) error {
	answers, err := askAll(ctx, client)
	for i, a := range answers {
		if err == nil && (a.Value != c.rounds || !a.Complete) {
			return fmt.Errorf("card %d has %d of %d events (complete: %v), from %+v", i, a.Value, c.rounds, a.Complete, a.Served)
		}
	}
	return err
}

func (c *cluster) verify(client *transport.Client) {
	c.t.Helper()
	c.must(c.countsAreExact(c.ctx(), client))
}

// underLoad saves and checks all through a change, on one client.
func (c *cluster) underLoad(change func()) {
	c.t.Helper()
	client := c.dial(c.options.Token)
	done := make(chan struct{})
	var load sync.WaitGroup
	defer load.Wait()
	defer close(done)
	load.Go(func() {
		for last := false; !last; {
			select {
			case <-done:
				last = true
			case <-time.After(20 * time.Millisecond):
			}
			ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
			_, err := client.Record(ctx, c.nextRound()...)
			if err == nil {
				err = c.countsAreExact(ctx, client)
			}
			cancel()
			if err != nil {
				c.t.Errorf("under load: %v", err)
				return
			}
		}
	})
	change()
}
