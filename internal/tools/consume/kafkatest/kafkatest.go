// Package kafkatest gives a test brokers that speak Kafka's protocol on loopback sockets, and consumer processes.
package kafkatest

import (
	"bytes"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

// Brokers are a test's handle on a Kafka cluster.
type Brokers struct {
	*kfake.Cluster // nil for brokers that At has named
	addrs          []string
	t              testing.TB
}

// At returns a handle on brokers that are running already.
func At(t testing.TB, addrs ...string) *Brokers { return &Brokers{addrs: addrs, t: t} }

// Start starts three imitated brokers that have the topics, and stop when the test ends.
func Start(t testing.TB, partitions int32, topics []string, options ...kfake.Opt) *Brokers {
	t.Helper()
	cluster, err := kfake.NewCluster(append(options, kfake.NumBrokers(3), kfake.SeedTopics(partitions, topics...))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return &Brokers{cluster, cluster.ListenAddrs(), t}
}

// Addrs is what --brokers takes.
func (b *Brokers) Addrs() string { return strings.Join(b.addrs, ",") }

// Client returns a client, which is closed when the test ends.
func (b *Brokers) Client(options ...kgo.Opt) *kgo.Client {
	b.t.Helper()
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(b.addrs...))...)
	if err != nil {
		b.t.Fatal(err)
	}
	b.t.Cleanup(client.Close)
	return client
}

// Admin returns a client for topics and offsets.
func (b *Brokers) Admin() *kadm.Client { return kadm.NewClient(b.Client()) }

// Kcat produces each line with kcat, which shares no code with the consumer or the brokers.
func (b *Brokers) Kcat(topic, lines string, args ...string) {
	b.t.Helper()
	if _, err := exec.LookPath("kcat"); err != nil {
		b.t.Skip("this test needs kcat on the PATH")
	}
	cmd := exec.CommandContext(b.t.Context(), "kcat", append([]string{"-P", "-b", b.Addrs(), "-t", topic}, args...)...)
	cmd.Stdin = strings.NewReader(lines)
	if out, err := cmd.CombinedOutput(); err != nil {
		b.t.Fatalf("kcat: %v\n%s", err, out)
	}
}

// Process is a command that runs until it is stopped, or the test ends.
type Process struct {
	*exec.Cmd
	Exited chan struct{}

	mu     sync.Mutex
	output bytes.Buffer
}

// Spawn starts a command. If the test fails, it shows the output.
func Spawn(t testing.TB, cmd *exec.Cmd) *Process {
	t.Helper()
	p := &Process{Cmd: cmd, Exited: make(chan struct{})}
	cmd.Stdout, cmd.Stderr = p, p
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = cmd.Wait() // ProcessState has the result
		close(p.Exited)
	}()
	t.Cleanup(func() {
		p.Kill()
		if t.Failed() {
			t.Logf("%s wrote:\n%s", strings.Join(cmd.Args[1:], " "), p.Log())
		}
	})
	return p
}

func (p *Process) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.Write(text)
}

// Log returns the output so far.
func (p *Process) Log() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.String()
}

// Kill ends the process without warning, and waits for it.
func (p *Process) Kill() {
	_ = p.Process.Kill() // it may have ended already
	<-p.Exited
}
