// Package testnet makes one Linux machine look like hosts in several zones. Each host is a network namespace. A router process
// carries every packet between them, delays those that cross zones, and drops some. SlowDisk lengthens a program's fsyncs.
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
	"time"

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
	// Threads is how many the router forwards with.
	Threads int
}

// Loss is the share of packets that the router drops on their way to a host, and on their way from it.
type Loss struct{ Received, Sent float64 }

// Counts say what the router has done in some stretch of time.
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

// request is one line of JSON to the router, which answers each with Counts.
type request struct {
	Host int
	Loss *Loss // if nil, the router answers with its counts and starts them anew
}

// Network is a set of hosts and their router. Only Enter and IP are safe for concurrent use.
type Network struct {
	hosts []*os.File // namespaces
	hub   *os.File   // the router's namespace, which has the other end of each host's link

	router   *os.Process
	log      strings.Builder
	ended    <-chan error
	requests io.WriteCloser
	replies  *json.Decoder
}

// IP returns a host's address.
func IP(host int) string { return fmt.Sprint("10.77.0.", host+1) }

func hubLink(host int) string { return fmt.Sprint("host", host) }

// Start builds the network. It runs router, which must call Route, on the given CPUs at a real-time priority. No packet is dropped yet.
func Start(ctx context.Context, layout Layout, router *exec.Cmd, cpus []int) (_ *Network, err error) {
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
	return n, n.startRouter(layout, router, cpus)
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

func (n *Network) startRouter(layout Layout, router *exec.Cmd, cpus []int) (err error) {
	router.Stderr = &n.log
	if n.requests, err = router.StdinPipe(); err != nil {
		return err
	}
	replies, err := router.StdoutPipe()
	if err != nil {
		return err
	}
	ended, err := subprocess.StartWith(router, cpus, func() error { return errors.Join(enter(n.hub), RealTime()) })
	if err != nil {
		return err
	}
	n.router, n.ended, n.replies = router.Process, ended, json.NewDecoder(replies)
	_, err = n.ask(layout)
	return err
}

func (n *Network) ask(request any) (*Counts, error) {
	counts := new(Counts)
	if err := errors.Join(json.NewEncoder(n.requests).Encode(request), n.replies.Decode(counts)); err != nil {
		n.stopRouter()
		return nil, fmt.Errorf("the test network's router: %w\n%s", err, n.log.String())
	}
	return counts, nil
}

// Enter moves the calling thread to a host. The programs that it starts then run there.
func (n *Network) Enter(host int) error { return enter(n.hosts[host]) }

// SetLoss replaces a host's loss.
func (n *Network) SetLoss(host int, loss Loss) error {
	_, err := n.ask(request{Host: host, Loss: &loss})
	return err
}

// TakeCounts returns the router's counts since the last call.
func (n *Network) TakeCounts() (*Counts, error) { return n.ask(request{}) }

// RouterPID returns the ID of the router's process.
func (n *Network) RouterPID() int { return n.router.Pid }

func (n *Network) stopRouter() {
	if n.ended != nil {
		_, _ = n.router.Kill(), <-n.ended // it may be gone already
		n.ended = nil
	}
}

// Close ends the router. The kernel deletes each host when its last program has ended.
func (n *Network) Close() (err error) {
	if n.hub == nil {
		return nil
	}
	if len(n.hosts) > 0 { // host 0 stays, and may get another network at once
		err = configure(context.Background(), n.hub, "link delete "+hubLink(0))
	}
	n.stopRouter()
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
