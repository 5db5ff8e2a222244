// Package dev runs a whole cluster on one machine, each node in a process of its own. "lately dev", the demo, the
// benchmarks and the fault tests all start their clusters here.
package dev

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
)

const (
	defaultNodes = 3
	// stopGrace is how long a node may take to stop by itself before it is killed.
	stopGrace = 5 * time.Second
	// joinAddrs is how many other nodes each one is told of.
	joinAddrs = 8
)

// Options describe a cluster. The zero value is a throw-away cluster of three nodes with the example schema.
type Options struct {
	Binary string // the lately program; by default the one that is running
	Nodes  int    // by default as many as Dir holds, else 3
	Dir    string // if it holds a cluster, that resumes; if empty, a temporary directory that Stop deletes
	Schema []byte // YAML, for a new cluster
	Shards int    // of a new cluster; 0 is the default of "lately init"
	Port   int    // of the first node; by default the one that Dir was last run on, else free ports

	CPUs      func(node int) []int       // confines each node; nodes count from 0
	NodeArgs  func(node int) []string    // more flags for "lately node"
	Advertise func(listen string) string // the address of a proxy in front of a node; called once for each
	Env       []string                   // added to each node's environment
	OnExit    func(p Process, err error) // a node has exited, other than through Kill, Stop or Destroy

	// Host, if set, gives a node's IP address in place of 127.0.0.1, and how to prepare the thread that starts it; see subprocess.StartWith.
	Host func(node int) (ip string, prepare func() error)

	Token string      // an admin token and
	TLS   *tls.Config // a client's TLS settings, if NodeArgs gives the nodes certificates

	// NoInit leaves the nodes waiting for "lately init" or "lately restore".
	NoInit bool
}

// Cluster is a set of running nodes. Its methods are safe for concurrent use.
type Cluster struct {
	options Options
	dir     *directory
	admin   *admin.Client
	resumed bool

	mu      sync.Mutex
	nodes   []*member
	stopped bool
}

type member struct {
	Process
	binary     string
	port       int
	advertised string
	prepare    func() error
	child      *child
}

// ParseSchema reads the schema file that is given for the cluster in dir. A cluster that exists keeps its own schema, so
// its file need not meet the rules for a new one.
func ParseSchema(dir string, file []byte) (*schema.Schema, error) {
	if dir != "" && Exists(dir) {
		return schema.ParseStored(file)
	}
	return schema.Parse(file)
}

// Start starts or resumes a cluster, and returns once every shard takes writes. The context bounds only that.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Schema == nil {
		options.Schema = examples.Tallowmere
	}
	first, err := ParseSchema(options.Dir, options.Schema)
	if err != nil {
		return nil, err
	}
	options.Binary, err = absoluteBinary(options.Binary)
	if err != nil {
		return nil, err
	}
	dir, err := openDirectory(options.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, dir: dir, admin: admin.NewClient(nil, options.Token, options.TLS)}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Stop())
		}
	}()
	if err := c.startNodes(); err != nil {
		return nil, err
	}
	if err := whileRunning(ctx, c.members(), func(ctx context.Context) error { return c.initialize(ctx, first) }); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.publish(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startNodes() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	ports, err := c.dir.savedPorts()
	switch {
	case err != nil:
		return err
	case c.options.Nodes < 0:
		return fmt.Errorf("a cluster can't have %d nodes", c.options.Nodes)
	case c.options.Nodes != 0 && c.options.Nodes < len(ports):
		return fmt.Errorf("%s holds a cluster of %d nodes, so it can't resume with %d", c.dir.path, len(ports), c.options.Nodes)
	}
	for i := range cmp.Or(c.options.Nodes, len(ports), defaultNodes) {
		port := 0
		if i < len(ports) && (c.options.Port == 0 || c.options.Port == ports[0]) {
			port = ports[i]
		}
		if err := c.addMember(port); err != nil {
			return err
		}
	}
	if err := c.savePorts(); err != nil {
		return err
	}
	for i := range c.nodes {
		if err := c.launch(i); err != nil {
			return err
		}
	}
	return nil
}

// addMember describes one more node, on the given port or else the next one.
func (c *Cluster) addMember(port int) (err error) {
	switch {
	case port != 0:
	case c.options.Port != 0:
		port = c.options.Port + portStep*len(c.nodes)
	default:
		port, err = FreePort()
		if err != nil {
			return err
		}
	}
	if err := checkFree(port); err != nil {
		return err
	}
	name := fmt.Sprint("n", len(c.nodes)+1)
	m := &member{binary: c.options.Binary, port: port, Process: Process{
		Name: name, Role: "node", HTTP: loopback(port), Data: c.dir.file(name), Log: c.dir.file(name + ".log"),
	}}
	if c.options.Host != nil {
		ip, prepare := c.options.Host(len(c.nodes))
		m.HTTP, m.prepare = fmt.Sprint(ip, ":", port), prepare
	}
	m.advertised = m.HTTP
	if c.options.Advertise != nil {
		m.advertised = c.options.Advertise(m.HTTP)
	}
	c.nodes = append(c.nodes, m)
	return nil
}

// argv starts node i whatever its directory holds: an empty one finds the cluster through --join.
func (c *Cluster) argv(i int) []string {
	m := c.nodes[i]
	argv := []string{m.binary, "node", "--name", m.Name, "--data", m.Data, "--listen", m.HTTP, "--mark-dir", c.dir.marks}
	if m.advertised != m.HTTP {
		argv = append(argv, "--advertise", m.advertised)
	}
	var others []string
	for j, other := range c.nodes {
		if j != i && len(others) < joinAddrs {
			others = append(others, other.advertised)
		}
	}
	if len(others) > 0 {
		argv = append(argv, "--join", strings.Join(others, ","))
	}
	if c.options.NodeArgs != nil {
		argv = append(argv, c.options.NodeArgs(i)...)
	}
	return argv
}

// launch starts node i, which isn't running.
func (c *Cluster) launch(i int) error {
	if c.stopped {
		return errors.New("the cluster has been stopped")
	}
	m := c.nodes[i]
	m.Argv = c.argv(i)
	var cpus []int
	if c.options.CPUs != nil {
		cpus = c.options.CPUs(i)
	}
	started, err := spawn(m.Process, c.options.Env, cpus, m.prepare)
	if err != nil {
		return err
	}
	m.child, m.PID = started, started.process.Pid
	if c.options.OnExit != nil {
		go func(p Process) {
			<-started.exited
			if !started.expected.Load() {
				c.options.OnExit(p, started.err)
			}
		}(m.Process)
	}
	return nil
}

func (c *Cluster) ports() []int {
	ports := make([]int, len(c.nodes))
	for i, m := range c.nodes {
		ports[i] = m.port
	}
	return ports
}

func (c *Cluster) savePorts() error { return c.dir.savePorts(c.ports()) }

func (c *Cluster) processes() []Process {
	processes := make([]Process, len(c.nodes))
	for i, m := range c.nodes {
		processes[i] = m.Process
	}
	return processes
}

func (c *Cluster) publish() error { return c.dir.publish(c.processes()) }

// Dir returns the absolute path of the cluster's directory.
func (c *Cluster) Dir() string { return c.dir.path }

// MarkDir returns the directory of the nodes' disk marks. Deleting a stopped node's mark is like rebooting it.
func (c *Cluster) MarkDir() string { return c.dir.marks }

// Resumed reports whether Start found a cluster in the directory.
func (c *Cluster) Resumed() bool { return c.resumed }

// Admin returns a client for the admin interface of all the nodes.
func (c *Cluster) Admin() *admin.Client { return c.admin.At(c.Addrs()...) }

// Processes describes the nodes, running or not. Node i is named n(i+1).
func (c *Cluster) Processes() []Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes()
}

// Index returns the number of the node with this name, or -1.
func (c *Cluster) Index(name string) int {
	return slices.IndexFunc(c.Processes(), func(p Process) bool { return p.Name == name })
}

// Addrs returns the addresses on which the nodes listen.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, p := range c.Processes() {
		addrs = append(addrs, p.HTTP)
	}
	return addrs
}
