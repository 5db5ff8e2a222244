package transport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/jsonhttp"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// The least time between refreshes that calls wait for, and between those
	// that a failed request merely suggests.
	awaitedRefreshGap   = 25 * time.Millisecond
	suggestedRefreshGap = 500 * time.Millisecond
	// Shards take a new schema within milliseconds of each other, so the gap between awaited refreshes doubles from firstAwaitedGap.
	firstAwaitedGap = 2 * time.Millisecond
	// A slow refresh opens connections to several nodes, which may all be short of CPU. The next suggested one therefore
	// waits slowRefreshFactor times as long as it took.
	slowRefreshFactor = 3
	// RoutineRefreshGap is the longest that a client goes without comparing its map with a node's.
	RoutineRefreshGap = 30 * time.Second
	refreshTimeout    = 2 * time.Second
	// confirmationWait is how long a refresh that has an answer waits for silent nodes. Other calls may need the next refresh.
	confirmationWait = 500 * time.Millisecond
)

// directory keeps the cluster's map, which it fetches from any node.
type directory struct {
	seeds      []string
	httpClient jsonhttp.Client
	current    atomic.Pointer[client.View]
	wake       chan struct{}
	// archived is signalled once a node has said that the cluster has an archive.
	archived chan struct{}
	// aliases has the seeds that have answered as nodes of the cluster, and until when that is believed.
	aliases sync.Map
	// askFirst is the address of the last node that refused a connection or had a newer map, until a refresh has asked it.
	askFirst atomic.Pointer[string]
	// firstSource is the address that brought the first map.
	firstSource atomic.Pointer[string]
	// changes has a node's reply to the refresher's question on an open connection.
	changes chan *client.MapChanges
	// onRefreshFailure may be nil.
	onRefreshFailure func(*api.Error)

	mu     sync.Mutex
	wanted client.Refresh
}

func openDirectory(ctx context.Context, config Config, binding Binding) (*directory, *api.Error) {
	d := &directory{
		seeds: socket.WithSecondTry(slices.Clone(config.Addrs)), wake: make(chan struct{}, 1), archived: make(chan struct{}, 1),
		changes: make(chan *client.MapChanges, 1), httpClient: jsonhttp.New(config.Token, config.TLS, config.DialContext),
	}
	d.httpClient.Cluster, d.onRefreshFailure = binding.Cluster, binding.OnRefreshFailure
	d.httpClient.Lineage = func() shardmap.Lineage { return binding.Lineage }
	if err := retry.Until(ctx, func(ctx context.Context) error { return d.fetch(ctx, false, nil) }); err != nil {
		d.httpClient.Close()
		return nil, typedError(err)
	}
	d.checkForPromotion(ctx)
	return d, nil
}

func (d *directory) view() *client.View { return d.current.Load() }

// boundClient names the cluster and the lineage in its requests, once those are known.
func (d *directory) boundClient() jsonhttp.Client { return d.bind(d.httpClient) }

func (d *directory) bind(bound jsonhttp.Client) jsonhttp.Client {
	if v := d.view(); v != nil {
		bound.Cluster, bound.Lineage = v.Cluster, v.Lineage
	}
	return bound
}

// request notes a reason to refresh the map. It doesn't block.
func (d *directory) request(why client.Refresh) {
	if source, ok := d.view().Node(why.Source); ok {
		d.askFirst.Store(&source.Addr)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	was := d.wanted
	d.wanted = client.Refresh{Awaited: was.Awaited || why.Awaited, Suggested: was.Suggested || why.Suggested, Announced: max(was.Announced, why.Announced)}
	if d.wanted != was {
		signal(d.wake)
	}
}

// takeIfDue returns how long the next refresh must still wait. If it needn't, it takes the reasons for it. A node
// announces a version only once, and a refresh may ask another that is behind, so refreshes go on until one brings it.
func (d *directory) takeIfDue(sinceLast, lastTook, awaitedGap, routine time.Duration) (wait time.Duration, why client.Refresh) {
	d.mu.Lock()
	defer d.mu.Unlock()
	gap, why := routine, d.wanted
	if why.Awaited {
		gap = awaitedGap
	} else if d.wanted.Suggested || d.wanted.Announced > d.view().Version {
		gap = max(suggestedRefreshGap, slowRefreshFactor*lastTook)
	}
	if sinceLast >= gap {
		d.wanted.Awaited, d.wanted.Suggested = false, false
	}
	return gap - sinceLast, why
}

// runRefresher refreshes the map until the client is closed, one request at a time however many calls want it.
func (c *Client) runRefresher() {
	d, ctx := c.directory, c.lifetime
	defer d.httpClient.Close()
	routine := RoutineRefreshGap - rand.N(RoutineRefreshGap/2) // so that clients which start together don't ask together
	var took, awaitedGap time.Duration
	var wasFruitless bool
	for last := now(); ctx.Err() == nil; {
		wait, why := d.takeIfDue(now()-last, took, awaitedGap, routine)
		if wait > 0 {
			select {
			case <-time.After(wait):
			case <-d.wake:
			case <-ctx.Done():
			}
			continue
		}
		if awaitedGap = min(2*awaitedGap, awaitedRefreshGap); awaitedGap == 0 || now()-last > suggestedRefreshGap {
			awaitedGap = firstAwaitedGap
		}
		last = now()
		c.lock(last).BeginRefresh()
		c.unlock(thisGoroutine)
		attempt, cancel := context.WithTimeout(ctx, refreshTimeout)
		// An old map still works, and whoever needs a newer one asks again.
		confirmed, err := c.refreshCheaply(attempt, why, &wasFruitless)
		if err != nil && d.onRefreshFailure != nil {
			d.onRefreshFailure(err)
		}
		cancel()
		took = min(now()-last, refreshTimeout)
		if core := c.lock(now()); err != nil && (err.Code == api.CodeUnauthenticated || err.Code == api.CodeForbidden) {
			core.FailRefresh(err)
		} else {
			core.EndRefresh(confirmed)
			if err != nil { // most addresses may be stale, so the next refresh starts with a node that answers
				core.AskMapVersion()
			}
		}
		c.unlock(thisGoroutine)
	}
}

// refresh fetches the changes since the present view, and fails only if no node answers.
func (c *Client) refresh(ctx context.Context, newest bool) *api.Error {
	_, err := c.directory.refresh(ctx, newest)
	return err
}

// refresh with newest goes on asking nodes until one has a newer schema, or confirms the present one. Any node may be cut off from
// the rest, and still answer with its old map.
func (d *directory) refresh(ctx context.Context, newest bool) (confirmed bool, _ *api.Error) {
	if !newest {
		return false, typedError(d.fetch(ctx, false, nil))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	before := d.view()
	var answers atomic.Int32
	var isConfirmed atomic.Bool
	err := d.fetch(ctx, true, func(delta *shardmap.Delta) bool {
		if answers.Add(1) == 1 {
			time.AfterFunc(confirmationWait, cancel)
		}
		if delta.SchemaIsNewest {
			isConfirmed.Store(true)
		}
		return isConfirmed.Load() || d.view().Schema.Version > before.Schema.Version
	})
	if answers.Load() == 0 {
		return false, typedError(err)
	}
	return isConfirmed.Load(), nil
}

var errUnconfirmed = api.Errorf(api.CodeUnavailable, "no node has confirmed that the client has the newest schema")

// fetch merges the map of the first node that answers. If suffices is set, it asks further nodes until that accepts an answer.
func (d *directory) fetch(ctx context.Context, newest bool, suffices func(*shardmap.Delta) bool) error {
	ask := func(ctx context.Context, addr string) (none struct{}, _ error) {
		delta, err := d.fetchFrom(ctx, addr)
		if err == nil && suffices != nil && !suffices(delta) {
			return none, errUnconfirmed
		}
		return none, err
	}
	var err error
	switch v, sources := d.view(), d.sources(newest); {
	case v == nil:
		_, err = retry.AnyOfSparingly(ctx, sources, ask)
	case !newest && flow.IsFleet(len(v.Nodes)):
		// No call waits for this fetch. If all of a slow fleet's clients asked several nodes, their handshakes would keep it slow.
		_, err = retry.AnyOfEvery(ctx, refreshTimeout*3/4, []string{sources[0], sources[len(sources)-1]}, ask)
	default:
		_, err = retry.AnyOf(ctx, sources, ask)
	}
	return err
}

// fetchFrom merges one node's map. A map that can't be merged, such as another cluster's, is no answer.
func (d *directory) fetchFrom(ctx context.Context, addr string) (*shardmap.Delta, error) {
	return d.fetchWith(ctx, d.httpClient, addr)
}

func (d *directory) fetchWith(ctx context.Context, httpClient jsonhttp.Client, addr string) (*shardmap.Delta, error) {
	var since uint64
	if v := d.view(); v != nil {
		since = v.Version
	}
	delta := new(shardmap.Delta)
	if err := callNode(ctx, d.bind(httpClient), addr, http.MethodGet, fmt.Sprint("/v1/map?since=", since), nil, delta); err != nil {
		return nil, err
	}
	if err := d.merge(delta); err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "the map from %s: %v", addr, err)
	}
	d.firstSource.CompareAndSwap(nil, &addr)
	return delta, nil
}

// sources lists a few nodes at random. For the newest news it starts with the
// catalog's preferred primary, which hears of a change first, and the nodes of a shard, whose primary can confirm the schema.
func (d *directory) sources(newest bool) []string {
	v := d.view()
	if v == nil {
		return d.seeds
	}
	var sources []string
	add := func(addr string) {
		if !slices.Contains(sources, addr) {
			sources = append(sources, addr)
		}
	}
	if addr := d.askFirst.Swap(nil); addr != nil {
		add(*addr)
	}
	if newest {
		for _, id := range slices.Concat(v.Catalog.Want[:1], v.Shards[rand.IntN(len(v.Shards))].Have) {
			if node, ok := v.Node(id); ok && !node.IsGivenUp() {
				add(node.Addr)
			}
		}
	}
	for _, i := range rand.Perm(len(v.Nodes))[:min(len(v.Nodes), 3)] {
		if !v.Nodes[i].IsGivenUp() {
			add(v.Nodes[i].Addr)
		}
	}
	add(d.seeds[rand.IntN(len(d.seeds))])
	return sources
}

// post makes an idempotent request of any node, trying until ctx ends.
func (d *directory) post(ctx context.Context, path string, request, reply any) *api.Error {
	body, err := jsonhttp.Encode(request)
	if err != nil {
		return typedError(err)
	}
	var answer json.RawMessage
	err = retry.Until(ctx, func(ctx context.Context) (err error) {
		answer, err = retry.AnyOf(ctx, d.sources(true), func(ctx context.Context, addr string) (raw json.RawMessage, err error) {
			err = callNode(ctx, d.boundClient(), addr, http.MethodPost, path, body, &raw)
			return raw, err
		})
		return err
	})
	if err != nil {
		return typedError(err)
	}
	if err := json.Unmarshal(answer, reply); err != nil {
		return api.Errorf(api.CodeUnavailable, "the reply to %s: %v", path, err)
	}
	return nil
}

func (d *directory) merge(delta *shardmap.Delta) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if wanted := d.httpClient.Cluster; wanted != [16]byte{} && delta.Cluster != wanted {
		return shardmap.ErrOtherCluster
	}
	var old client.View
	if v := d.view(); v != nil {
		old = *v
	}
	merged, err := old.Merge(delta)
	if err == nil && delta.Archived {
		signal(d.archived)
	}
	switch {
	case err != nil || merged == old.Map:
		return err
	case old.Map != nil && len(merged.Shards) != len(old.Shards) && (merged.Lineage() == old.Lineage() || len(merged.Shards)%len(old.Shards) != 0):
		return errors.New("the number of shards has changed, and not by a doubling")
	}
	d.current.Store(viewOf(merged, old))
	return nil
}
