package transport_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// fakeCluster is a set of scriptable nodes that speak the real protocol. They
// share one real engine for each shard, as if replication were perfect.
type fakeCluster struct {
	nodes []*fakeNode // node n has ID n+1
	token string      // required, if set

	mu       sync.Mutex
	shardMap *shardmap.Map
	shards   []*fakeShard
	applier  engine.Applier
	skew     time.Duration // of the cluster's clock
	jobs     map[string]catalog.Job
	// mapRequests counts the requests for the map, and mapFetches those of them that came by HTTP.
	mapRequests, mapFetches int
	// pongsLackChanges makes the nodes reply to pings as the last release does.
	pongsLackChanges bool
	// laggingMap, if set, answers the next request for the map, as a node that is behind would.
	laggingMap *shardmap.Map
	// script sees each read and write first, under mu. It returns true if it has dealt with it.
	script func(*exchange) bool
}

type fakeShard struct {
	engine       *engine.Shard
	recent       store.RecentBatches
	primary      shardmap.NodeID
	epoch, index uint64
}

type fakeNode struct {
	id      shardmap.NodeID
	cluster *fakeCluster
	server  *httptest.Server
	thaw    chan struct{} // non-nil while frozen
	dead    bool
	pings   int
	conns   map[net.Conn]bool
	// cutOffAt, if set, is the last map that the node has heard of.
	cutOffAt *shardmap.Map
}

type exchangeKind int

const (
	kindPing exchangeKind = iota
	kindRead
	kindWrite
)

// exchange is one read or write at one node. An operation that saves the event of its query is a write, and then a read.
type exchange struct {
	// beforeEvent, of a check, is what a query that excludes the event got before its write was applied.
	beforeEvent *[]byte
	wire.Op
	Kind exchangeKind
	Tag  uint64
	// Body is the query of a read, or the command of a write.
	Body []byte
	// withReads says that its connection has carried reads.
	withReads bool
	node      *fakeNode
	reply     *wire.Reply // nil for none
	hangUp    bool
	// heldFor delays the reply, while the node goes on with later operations.
	heldFor time.Duration
}

type fakeOptions struct {
	nodes, shards int
	token         string
	tls           bool
	rules         codec.Rules
	schema        string
}

func newFakeCluster(o fakeOptions) *fakeCluster {
	s, err := schema.Parse([]byte(cmp.Or(o.schema, string(examples.Tallowmere))))
	if err != nil {
		panic(err)
	}
	m := &shardmap.Map{Secret: [16]byte{2}, Version: 1, Schema: s, SchemaChanged: 1, Rules: cmp.Or(o.rules, codec.NewestRules)}
	_, _ = rand.Read(m.Cluster[:]) // another test's node may take a dead node's port, and must not answer for it
	f := &fakeCluster{token: o.token, shardMap: m, jobs: map[string]catalog.Job{}}
	for i := range o.nodes {
		n := &fakeNode{id: shardmap.NodeID(i + 1), cluster: f, conns: map[net.Conn]bool{}}
		if timeIsFake() {
			n.server = &httptest.Server{Listener: newMemListener(int(n.id)), Config: &http.Server{Handler: n}}
		} else {
			n.server = httptest.NewUnstartedServer(n)
		}
		n.server.Config.ErrorLog = log.New(io.Discard, "", 0)
		f.nodes = append(f.nodes, n)
		m.Nodes = append(m.Nodes, shardmap.Node{ID: n.id, Name: fmt.Sprint("n", n.id), Addr: n.addr(), State: shardmap.Active})
	}
	pool := engine.NewPool()
	for i := range o.shards {
		var copies []shardmap.NodeID
		for j := range min(3, o.nodes) {
			copies = append(copies, shardmap.NodeID((i+j)%o.nodes+1))
		}
		m.Shards = append(m.Shards, shardmap.Shard{Want: copies, Have: copies})
		f.shards = append(f.shards, &fakeShard{engine: engine.NewShard(pool, m.Secret, i, o.shards), recent: store.NewRecentBatches(pool), primary: copies[0], epoch: 1})
		f.apply(f.shards[i], codec.SetRules(m.Rules))
		f.apply(f.shards[i], codec.SetSchema(s))
	}
	m.Catalog = m.Shards[0]
	for _, n := range f.nodes {
		if o.tls {
			n.server.StartTLS()
		} else {
			n.server.Start()
		}
	}
	return f
}

func startFake(t testing.TB, o fakeOptions) *fakeCluster {
	f := newFakeCluster(o)
	t.Cleanup(f.stop)
	return f
}

// startThree starts three nodes and a client.
func startThree(t testing.TB) (*fakeCluster, *transport.Client) {
	f := startFake(t, fakeOptions{nodes: 3, shards: 12})
	return f, f.dial(t, transport.Config{})
}

func (f *fakeCluster) stop() {
	for _, n := range f.nodes {
		n.kill()
	}
	f.locked(func() {
		for _, s := range f.shards {
			s.engine.Close()
		}
	})
}

func (f *fakeCluster) dial(t testing.TB, config transport.Config) *transport.Client {
	t.Helper()
	config.Addrs = append(config.Addrs, f.nodes[0].addr())
	if config.DialContext == nil {
		config.DialContext = f.connect
	}
	if config.Timeout == 0 {
		config.Timeout = 20 * time.Second // a hung test says where
	}
	client, err := transport.Dial(context.Background(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *fakeCluster) trust() *tls.Config {
	return f.nodes[0].server.Client().Transport.(*http.Transport).TLSClientConfig
}

func (f *fakeCluster) locked(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakeCluster) setScript(script func(*exchange) bool) { f.locked(func() { f.script = script }) }

// cardShard returns a card's shard and that shard's primary.
func (f *fakeCluster) cardShard(card string) (shardmap.ShardID, *fakeNode) {
	f.mu.Lock()
	defer f.mu.Unlock()
	shard, _ := codec.New(f.shardMap.Schema, f.shardMap.Secret, len(f.shards)).ShardOf("card", card)
	return shardmap.ShardID(shard), f.nodes[f.shards[shard].primary-1]
}

// depose gives each shard that a node leads to its next copy.
func (f *fakeCluster) depose(n *fakeNode) {
	f.locked(func() {
		for i, s := range f.shards {
			if copies := f.shardMap.Shards[i].Have; s.primary == n.id {
				s.primary = copies[(slices.Index(copies, n.id)+1)%len(copies)]
				s.epoch++
			}
		}
	})
}

// evolve publishes a schema in the map, and returns the step that gives it to the shards.
func (f *fakeCluster) evolve(t *testing.T, yaml string) (logIt func()) {
	t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	next, err := schema.Parse([]byte(yaml))
	if err == nil {
		next, _, err = schema.Evolve(f.shardMap.Schema, next, true)
	}
	if err != nil {
		t.Fatal(err)
	}
	m := f.shardMap.Clone()
	m.Version++
	m.Schema, m.SchemaChanged = next, m.Version
	f.shardMap = m
	return func() {
		f.locked(func() {
			for _, s := range f.shards {
				f.apply(s, codec.SetSchema(next))
				f.apply(s, codec.SchemaInForce(next.Version))
			}
		})
	}
}

func (f *fakeCluster) now() int64 { return time.Now().Add(f.skew).UnixMilli() }

func (f *fakeCluster) apply(s *fakeShard, command []byte) (outcomes []byte) {
	s.index++
	jobs := []engine.Job{{Shard: s.engine, Index: s.index, Stamp: f.now(), Data: codec.AppendCommand(nil, command)}}
	f.applier.Apply(jobs)
	s.recent.Review(&jobs[0], true)
	for _, outcome := range jobs[0].Outcomes {
		outcomes = append(outcomes, byte(outcome))
	}
	return outcomes
}

func (n *fakeNode) addr() string { return n.server.Listener.Addr().String() }
func (n *fakeNode) name() string { return fmt.Sprint("n", n.id) }

func (n *fakeNode) kill() {
	n.cluster.locked(func() {
		n.dead = true
		for conn := range n.conns {
			_ = conn.Close()
		}
	})
	n.resume()
	n.server.Close()
}

func (n *fakeNode) freeze() { n.cluster.locked(func() { n.thaw = make(chan struct{}) }) }

func (n *fakeNode) resume() {
	n.cluster.locked(func() {
		if n.thaw != nil {
			close(n.thaw)
			n.thaw = nil
		}
	})
}

// lockAwake takes the cluster's lock once the node isn't frozen.
func (n *fakeNode) lockAwake() {
	for n.cluster.mu.Lock(); n.thaw != nil; n.cluster.mu.Lock() {
		thaw := n.thaw
		n.cluster.mu.Unlock()
		<-thaw
	}
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f := n.cluster
	n.lockAwake()
	defer f.mu.Unlock()
	switch {
	case n.dead:
		panic(http.ErrAbortHandler)
	case f.token != "" && r.Header.Get("Authorization") != "Bearer "+f.token:
		http.Error(w, `{"error": {"message": "the token is unknown"}}`, http.StatusUnauthorized)
	case r.URL.Path == "/v1/map":
		f.mapRequests++
		f.mapFetches++
		since, _ := strconv.ParseUint(r.URL.Query().Get("since"), 10, 64)
		_ = json.NewEncoder(w).Encode(n.changesSince(since))
	case r.URL.Path == "/v1/jobs":
		var job catalog.Job
		_ = json.NewDecoder(r.Body).Decode(&job)
		if job.Before.IsZero() {
			job.Before = time.Now()
		}
		if _, known := f.jobs[job.Name]; !known {
			f.jobs[job.Name] = job
		}
		_ = json.NewEncoder(w).Encode(f.jobs[job.Name])
	default:
		if hello, err := wire.ParseHello(r); err != nil || hello.To != n.id || hello.Cluster != f.shardMap.Cluster {
			http.Error(w, "a bad hello", http.StatusBadRequest)
		} else if conn, err := wire.Accept(w); err == nil {
			n.conns[conn] = true
			go n.serve(conn)
		}
	}
}

func (n *fakeNode) changesSince(version uint64) *shardmap.Delta {
	f := n.cluster
	served := cmp.Or(n.cutOffAt, f.shardMap)
	if f.laggingMap != nil {
		served, f.laggingMap = f.laggingMap, nil
	}
	return served.Since(version).ForClient(false, served == f.shardMap) // a node that is cut off holds no lease
}

func (n *fakeNode) serve(conn net.Conn) {
	f := n.cluster
	defer f.locked(func() { delete(n.conns, conn) })
	defer conn.Close()
	var out []byte
	withReads := false
	told := toldNews{epochs: map[shardmap.ShardID]uint64{}}
	for reader := wire.NewReader(conn, wire.MaxMessageBytes); ; {
		message, err := reader.Next()
		if err != nil {
			return
		}
		for _, x := range n.exchangesOf(message) {
			withReads = withReads || x.Kind == kindRead
			x.withReads = withReads
			n.lockAwake()
			switch {
			case n.dead:
				x.hangUp = true
			case x.Kind == kindPing:
				if x.reply = new(wire.Pong(x.Tag, cmp.Or(n.cutOffAt, f.shardMap).Version, false)); x.MapSince != 0 && !f.pongsLackChanges {
					f.mapRequests++
					x.reply.Body, _ = json.Marshal(n.changesSince(uint64(x.MapSince)))
				}
				n.pings++
			case f.script == nil || !f.script(&x):
				x.serve()
			}
			out = n.appendNews(out, &told)
			f.mu.Unlock()
			if x.hangUp {
				return
			}
			if x.heldFor > 0 {
				time.AfterFunc(x.heldFor, func() { _, _ = conn.Write(wire.AppendReply(nil, *x.reply)) })
			} else if x.reply != nil {
				out = wire.AppendReply(out, *x.reply)
			}
		}
		if !reader.Buffered() && len(out) > 0 {
			if _, err := conn.Write(out); err != nil {
				return
			}
			out = out[:0]
		}
	}
}

func (n *fakeNode) exchangesOf(message []byte) (exchanges []exchange) {
	if wire.IsHeldKeys(message) {
		return nil
	}
	var request wire.Request
	if err := request.Open(message); err != nil {
		panic(err)
	}
	for request.More() {
		var op wire.Op
		if err := request.Next(&op); err != nil {
			panic(err)
		}
		write := exchange{Op: op, node: n, Kind: kindWrite, Tag: op.AckTag, Body: op.Command}
		read := exchange{Op: op, node: n, Kind: kindRead, Tag: op.AnswerTag, Body: op.Query}
		switch {
		case op.SavesEvent:
			write.Asks, write.Body = false, codec.ParseQuery(op.Query).AppendCommand(nil, op.Salt)
			write.beforeEvent = new([]byte)
			read.beforeEvent = write.beforeEvent
			exchanges = append(exchanges, write, read)
		case op.Writes():
			write.beforeEvent = new([]byte)
			exchanges = append(exchanges, write)
		case op.Asks:
			exchanges = append(exchanges, read)
		default:
			exchanges = append(exchanges, exchange{Op: op, node: n, Tag: op.AnswerTag})
		}
	}
	return exchanges
}

// toldNews is what a connection has been told of: the last change to the nodes, and each shard's epoch.
type toldNews struct {
	nodes  uint64
	epochs map[shardmap.ShardID]uint64
}

func (n *fakeNode) appendNews(out []byte, told *toldNews) []byte {
	f := n.cluster
	if changed := f.shardMap.NodesChanged(); changed > told.nodes {
		told.nodes = changed
		out = wire.AppendReply(out, wire.Reply{Tag: wire.TagNodesChanged, Position: changed})
	}
	var body []byte
	for i, s := range f.shards {
		if shard := shardmap.ShardID(i); s.epoch > max(told.epochs[shard], 1) && f.shardMap.Shards[i].Holds(n.id) {
			told.epochs[shard] = s.epoch
			body = wire.Leadership{Shard: shard, Primary: s.primary, Epoch: s.epoch}.Append(body)
		}
	}
	if body != nil {
		out = wire.AppendReply(out, wire.Reply{Tag: wire.TagPrimaries, Body: body})
	}
	return out
}

func (x *exchange) refuse(status wire.Status) bool {
	s := x.node.cluster.shards[x.Shard]
	x.reply = &wire.Reply{Tag: x.Tag, Status: status, Primary: s.primary, Epoch: s.epoch, Position: s.index}
	return true
}

// serve does what a healthy node would.
func (x *exchange) serve() {
	f := x.node.cluster
	s := f.shards[x.Shard]
	leads, holds := s.primary == x.node.id, f.shardMap.Shards[x.Shard].Holds(x.node.id)
	x.refuse(wire.OK)
	switch {
	case x.Kind == kindWrite && leads:
		x.answerBeforeEvent()
		x.reply.Body = f.apply(s, x.Body)
		if known := s.recent.Known(); slices.Contains(x.reply.Body, byte(codec.Unattributed)) {
			x.reply.ForgottenUpTo, x.reply.StalenessMs = known.After, known.ForMs
			return
		}
		x.answerAlong()
		return
	case x.Kind == kindWrite || !holds || leads == (x.Mode == wire.Secondary) && x.Mode != wire.Quorum:
		x.reply.Status = wire.NotPrimary
		return
	case len(x.Body) == 0:
		return
	case x.Mode == wire.Secondary:
		x.reply.Role, x.reply.StalenessMs = wire.RoleSecondary, 7
	case !leads:
		x.reply.Role, x.reply.MayMissConcurrent = wire.RoleQuorum, codec.ParseQuery(x.Body).Event.Use.CountsPending()
	case x.beforeEvent != nil && *x.beforeEvent != nil:
		x.reply.Body = *x.beforeEvent
		return
	}
	var err error
	x.reply.Body, _, err = s.engine.ReadOver(nil, codec.ParseQuery(x.Body), new(engine.Overlay), f.now())
	if err != nil {
		x.reply.Status = wire.WrongSchema
	}
}

// answerBeforeEvent answers a query that excludes its event, as a node does before it admits that event.
func (x *exchange) answerBeforeEvent() {
	f, query := x.node.cluster, codec.ParseQuery(x.Query)
	if use := query.Event.Use; use == codec.LeaveOutEvent || use == codec.UnsentEvent {
		query.Event.Use = codec.LeaveOutEvent
		if answer, _, err := f.shards[x.Shard].engine.ReadOver(nil, query, new(engine.Overlay), f.now()); err == nil {
			answer[0] |= byte(codec.VerdictTaken)
			*x.beforeEvent = answer
		}
	}
}

// answerAlong adds the answer to a write's query, if it has one.
func (x *exchange) answerAlong() {
	if x.Asks && *x.beforeEvent != nil {
		x.reply.Body = append(x.reply.Body, *x.beforeEvent...)
	} else if f := x.node.cluster; x.Asks {
		x.reply.Body, _, _ = f.shards[x.Shard].engine.Read(x.reply.Body, x.Query, f.now())
	}
}

// pushBack serves a write, but for the updates of one key.
func (x *exchange) pushBack(key string) bool {
	var hot []bool
	for encoded := range codec.Keys(x.Body) {
		hot = append(hot, bytes.HasSuffix(encoded, []byte(key)))
	}
	if x.Kind != kindWrite || !slices.Contains(hot, true) {
		return false
	}
	var served []byte
	if rest := codec.Filter(nil, x.Body, func(i int) bool { return !hot[i] }); len(rest) > 0 {
		served = x.node.cluster.apply(x.node.cluster.shards[x.Shard], rest)
	}
	x.refuse(wire.OK)
	for _, isHot := range hot {
		if isHot {
			x.reply.Body = append(x.reply.Body, byte(codec.Overloaded))
		} else {
			x.reply.Body, served = append(x.reply.Body, served[0]), served[1:]
		}
	}
	x.answerAlong()
	return true
}
