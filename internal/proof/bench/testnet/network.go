// Package testnet makes one Linux machine look like hosts in several zones. Each host is a network namespace. Each has a router
// process, which brings it its packets, delays those from other zones, and drops some. SlowDisk lengthens a program's fsyncs.
// All of it needs root and iproute2, and none of it needs a change to the programs that it runs.
package testnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/tools/subprocess"
)

const (
	// MaxHosts is how many hosts fit in the network's /24.
	MaxHosts = 250
	// LosslessPort is the UDP port whose packets the router delays like any others, and never drops.
	LosslessPort = 7100
	// All hosts share hostMAC and use no ARP, so each sends its frames to that address, and the router needn't rewrite them.
	hostMAC = "02:00:00:00:00:01"
)

// Layout describes a network.
type Layout struct {
	// Zones has each host's zone. Host 0 is the namespace of the calling process, which must have called Isolate.
	Zones []int
	// RoundTrip is added between zones, half in each direction.
	RoundTrip time.Duration
}

// Loss is the share of packets that routers drop on their way to a host, and on their way from it.
type Loss struct{ Received, Sent float64 }

// Counts say what routers have done in some stretch of time.
type Counts struct {
	Dropped    uint64 // on purpose
	Overflowed uint64 // dropped because the router was too slow
	// Late has, for each packet that was delivered, how long after its due time that was.
	Late report.Histogram
}

// Add adds other to c.
func (c *Counts) Add(other *Counts) {
	c.Dropped += other.Dropped
	c.Overflowed += other.Overflowed
	c.Late.Add(&other.Late)
}

// assignment is the first line of JSON to a router.
type assignment struct {
	Layout
	Host int
}

// request is any later line. A router answers each line with Counts.
type request struct {
	Host int
	Loss *Loss // if nil, the router answers with its counts and starts them anew
}

// Network is a set of hosts and their routers. Only Enter is safe for concurrent use.
type Network struct {
	hosts   []*os.File // namespaces
	hub     *os.File   // the routers' namespace, which has the other end of each host's link
	routers []*router
}

// router is the process that delivers one host's packets.
type router struct {
	process  *os.Process
	log      strings.Builder
	ended    <-chan error
	requests io.Writer
	replies  *json.Decoder
}

// IP returns a host's address.
func IP(host int) string { return fmt.Sprint("10.200.0.", host+1) }

func hubLink(host int) string { return fmt.Sprint("host", host) }

// Routers says how to run each host's router. The kernel receives the host's packets on its CPUs, as it would in a network card's interrupts.
type Routers struct {
	Argv       []string // of a command that calls Route
	CPUs       func(host int) []int
	Prioritize func() error // such as RealTime
}

// Start builds the network. No packet is dropped yet.
func Start(ctx context.Context, layout Layout, routers Routers) (_ *Network, err error) {
	if len(layout.Zones) > MaxHosts {
		return nil, fmt.Errorf("a test network has at most %d hosts", MaxHosts)
	}
	n := &Network{}
	defer func() {
		if err != nil {
			err = errors.Join(err, n.Close())
		}
	}()
	if n.hub, err = openNamespace(true); err != nil {
		return nil, err
	}
	for host := range layout.Zones {
		namespace, err := openNamespace(host > 0)
		if err != nil {
			return nil, err
		}
		n.hosts = append(n.hosts, namespace)
		if err := n.connect(ctx, host); err != nil {
			return nil, err
		}
	}
	for host := range layout.Zones { // in turn, since the kernel numbers their rings in the order of their opening
		if err := n.startRouter(assignment{layout, host}, routers); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// connect links a host to the hub. The host sends no segment over the MTU, so that the router drops single packets, as a network does.
func (n *Network) connect(ctx context.Context, host int) error {
	err := configure(ctx, n.hub, fmt.Sprintf("link add %s up type veth peer name eth0 address %s netns /proc/%d/fd/%d",
		hubLink(host), hostMAC, os.Getpid(), n.hosts[host].Fd()))
	if err != nil {
		return err
	}
	return configure(ctx, n.hosts[host], "link set lo up", "link set eth0 arp off gso_max_segs 1 up", "address add "+IP(host)+"/24 dev eth0")
}

// configure runs commands of "ip" in a namespace.
func configure(ctx context.Context, namespace *os.File, commands ...string) error {
	return OnOwnThread(func() error {
		if err := enter(namespace); err != nil {
			return err
		}
		ip := exec.CommandContext(ctx, "ip", "-batch", "-")
		ip.Stdin = strings.NewReader(strings.Join(commands, "\n"))
		if out, err := ip.CombinedOutput(); err != nil {
			return fmt.Errorf("iproute2's ip, for %q: %w\n%s", commands, err, out)
		}
		return nil
	})
}

func (n *Network) startRouter(a assignment, how Routers) (err error) {
	r, cmd := new(router), exec.Command(how.Argv[0], how.Argv[1:]...)
	cmd.Stderr, cmd.Env = &r.log, append(os.Environ(), "GOMAXPROCS=1")
	if r.requests, err = cmd.StdinPipe(); err != nil {
		return err
	}
	replies, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if r.ended, err = subprocess.StartWith(cmd, how.CPUs(a.Host), func() error { return errors.Join(enter(n.hub), how.Prioritize()) }); err != nil {
		return err
	}
	r.process, r.replies, n.routers = cmd.Process, json.NewDecoder(replies), append(n.routers, r)
	_, err = ask(a, r)
	return err
}

// ask gives routers one request at once, and adds up their answers.
func ask(request any, routers ...*router) (*Counts, error) {
	for _, r := range routers {
		_ = json.NewEncoder(r.requests).Encode(request) // a router that has ended gives no answer either
	}
	total := new(Counts)
	for _, r := range routers {
		var counts Counts
		if err := r.replies.Decode(&counts); err != nil {
			r.stop()
			return nil, fmt.Errorf("a router of the test network: %w\n%s", err, r.log.String())
		}
		total.Add(&counts)
	}
	return total, nil
}

func (r *router) stop() {
	if r.ended != nil {
		_, _ = r.process.Kill(), <-r.ended // it may be gone already
		r.ended = nil
	}
}

// Enter moves the calling thread to a host. The programs that it starts then run there.
func (n *Network) Enter(host int) error { return enter(n.hosts[host]) }

// SetLoss replaces a host's loss.
func (n *Network) SetLoss(host int, loss Loss) error {
	_, err := ask(request{Host: host, Loss: &loss}, n.routers...)
	return err
}

// TakeCounts returns the routers' counts since the last call.
func (n *Network) TakeCounts() (*Counts, error) { return ask(request{}, n.routers...) }

// RouterCPU returns the CPU time that all routers have used.
func (n *Network) RouterCPU() (total time.Duration) {
	for _, r := range n.routers {
		total += probe.ProcessCPU(r.process.Pid)
	}
	return total
}

// Close ends the routers. The kernel deletes each host when its last program has ended.
func (n *Network) Close() (err error) {
	if n.hub == nil {
		return nil
	}
	var stops sync.WaitGroup // the kernel takes a while to close a ring
	for _, r := range n.routers {
		stops.Go(r.stop)
	}
	stops.Wait()
	if len(n.hosts) > 0 { // host 0 stays, and may get another network at once
		err = configure(context.Background(), n.hub, "link delete "+hubLink(0))
	}
	for _, namespace := range append(n.hosts, n.hub) {
		err = errors.Join(err, namespace.Close())
	}
	return err
}

// OnOwnThread runs do on a thread that ends with it, so that no other goroutine meets what it changed there.
func OnOwnThread(do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- do()
	}()
	return <-done
}
