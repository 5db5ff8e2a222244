package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// root is the top of the repository.
const root = "../../.."

// waitTimeout bounds a wait for something that should take a second or two.
const waitTimeout = 30 * time.Second

// cluster is a running cluster and a client of it.
type cluster struct {
	*dev.Cluster
	t      *testing.T
	client *lately.Client
	// program, if set, runs the commands in place of the present one.
	program string
}

func start(t *testing.T, options dev.Options) *cluster {
	t.Helper()
	if options.Shards == 0 {
		options.Shards = 12
	}
	c := &cluster{Cluster: devtest.Start(t, options), t: t}
	if !options.NoInit {
		c.client = dial(t, c.Addrs())
	}
	return c
}

func dial(t *testing.T, addrs []string) *lately.Client {
	t.Helper()
	client, err := lately.Dial(t.Context(), lately.Config{Addrs: addrs, Timeout: waitTimeout})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// command prepares a run of the program against the nodes at addrs.
func command(t *testing.T, addrs []string, args ...string) *exec.Cmd {
	return commandOf(t, devtest.Binary(t), addrs, args...)
}

func commandOf(t *testing.T, program string, addrs []string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), "LATELY_ADDR="+strings.Join(addrs, ","), "LATELY_TOKEN=", "LATELY_CA=")
	return cmd
}

func (c *cluster) command(args ...string) *exec.Cmd {
	return commandOf(c.t, cmp.Or(c.program, devtest.Binary(c.t)), c.Addrs(), args...)
}

// lately runs a command that must succeed, and returns its standard output.
func (c *cluster) lately(args ...string) string {
	c.t.Helper()
	var stderr bytes.Buffer
	cmd := c.command(args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		c.t.Fatalf("lately %s: %v\n%s%s", strings.Join(args, " "), err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

// restore loads a backup, and confirms that no erasure is left to repeat. It returns what the first run has printed.
func (c *cluster) restore(backup string, flags ...string) string {
	c.t.Helper()
	args := append([]string{"restore", backup}, flags...)
	steps := c.lately(args...)
	c.lately(append(args, "--erasures-repeated")...)
	return steps
}

// refused runs a command that must fail and say why, and returns all its output.
func (c *cluster) refused(why string, args ...string) string {
	c.t.Helper()
	out, err := c.command(args...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), why) {
		c.t.Fatalf("lately %s: got error %v, want a failure that says %q; output:\n%s", strings.Join(args, " "), err, why, out)
	}
	return string(out)
}

func (c *cluster) record(events ...lately.Event) {
	c.t.Helper()
	_, err := c.client.Record(c.t.Context(), events...)
	must(c.t, err)
}

func ask(t *testing.T, client *lately.Client, q lately.Question) lately.Answer {
	t.Helper()
	result, err := client.Check(t.Context(), lately.Check{Questions: []lately.Question{q}})
	must(t, err)
	return result.Answers[0]
}

// want checks a card's object over the last hour.
func (c *cluster) want(card, object string, value int64, complete bool) {
	c.t.Helper()
	got := ask(c.t, c.client, lately.Question{Entity: "card", Key: card, Object: object, Window: time.Hour})
	if got.Value != value || got.Complete != complete {
		c.t.Fatalf("%s of %s is %d (complete: %v %s), want %d (complete: %v)", object, card, got.Value, got.Complete, got.Reason, value, complete)
	}
}

// primaryOf returns the number of the node that leads a card's shard.
func (c *cluster) primaryOf(card string) int {
	c.t.Helper()
	at, err := c.client.Locate(c.t.Context(), "card", card)
	must(c.t, err)
	return c.Index(at.Primary)
}

func (c *cluster) restart(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		must(c.t, c.Kill(i))
	}
	for _, i := range nodes {
		must(c.t, c.Restart(i))
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	must(c.t, c.WaitReady(ctx))
}

func payment(id, card string, amount int64, at time.Time) lately.Event {
	return lately.Event{ID: id, Time: at, Fields: []lately.Field{
		lately.String("type", "payment"), lately.String("outcome", "ok"), lately.Int("amount", amount), lately.String("card_id", card),
	}}
}

// historyOf gives the CSV of n payments of 1, made half an hour ago with the cards c0, c1 and so on in turn.
func historyOf(n, cards int) string {
	var text strings.Builder
	text.WriteString("id,time,device_id,account_id,merchant_id,type,outcome,amount,card_id\n")
	at := time.Now().Add(-30 * time.Minute).UnixMilli()
	for i := range n {
		fmt.Fprintf(&text, "h%d,%d,,,,payment,ok,1,c%d\n", i, at+int64(i%60_000), i%cards)
	}
	return text.String()
}

func writeFile(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func eventually(t *testing.T, what string, limit time.Duration, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %s for %s", limit, what)
		}
	}
}
