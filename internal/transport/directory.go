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

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/jsonhttp"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// The least time between refreshes that calls wait for, and between those
	// that a failed request merely suggests.
	awaitedRefreshGap   = 25 * time.Millisecond
	suggestedRefreshGap = 500 * time.Millisecond
	routineRefreshGap   = 30 * time.Second
	refreshTimeout      = 2 * time.Second
)

// nodeBits leaves room for the large step that each recovery adds to an epoch.
const nodeBits = 22

// view is one version of the map, with the codec of its schema.
type view struct {
	*shardmap.Map
	codec *codec.Codec
}

// directory knows where things are: the map, which comes from any node, and
// each shard's primary, which only replies reveal.
type directory struct {
	seeds      []string
	httpClient jsonhttp.Client

	current   atomic.Pointer[view]
	primaries []atomic.Uint64 // by shard: the epoch, then the node in nodeBits

	wake      chan struct{}
	suggested atomic.Bool
	mu        sync.Mutex
	waiters   []func() (after func())
	announced uint64 // the newest version that a node has told of
}

func openDirectory(ctx context.Context, config Config) (*directory, *api.Error) {
	d := &directory{seeds: slices.Clone(config.Addrs), httpClient: jsonhttp.New(config.Token, config.TLS, config.DialContext), wake: make(chan struct{}, 1)}
	if err := retry.Until(ctx, func(ctx context.Context) error { return d.fetch(ctx, false) }); err != nil {
		d.httpClient.Close()
		return nil, typedError(err)
	}
	d.primaries = make([]atomic.Uint64, len(d.view().Shards))
	return d, nil
}

func (d *directory) view() *view { return d.current.Load() }

// primary returns the best guess at a shard's primary.
func (d *directory) primary(v *view, shard shardmap.ShardID) shardmap.NodeID {
	if node := shardmap.NodeID(d.primaries[shard].Load() & (1<<nodeBits - 1)); node != 0 {
		return node
	}
	return v.Shards[shard].Want[0]
}

// learn takes a node's word for who leads a shard, unless a later epoch is known.
func (d *directory) learn(shard shardmap.ShardID, primary shardmap.NodeID, epoch uint64) {
	next := epoch<<nodeBits | uint64(primary)
	for primary != 0 {
		known := d.primaries[shard].Load()
		if known == next || known>>nodeBits > next>>nodeBits || d.primaries[shard].CompareAndSwap(known, next) {
			return
		}
	}
}

// suggestRefresh notes a sign that the map is stale.
func (d *directory) suggestRefresh() {
	if !d.suggested.Swap(true) {
		signal(d.wake)
	}
}

// suggestVersion notes that the map has reached a version. A node says so only once, and a refresh may ask another
// that is behind, so refreshes go on until one brings that version.
func (d *directory) suggestVersion(version uint64) {
	d.mu.Lock()
	d.announced = max(d.announced, version)
	d.mu.Unlock()
	signal(d.wake)
}

// beforeRefresh asks for a refresh soon. It calls f before that begins, and
// f's result once it has succeeded or failed.
func (d *directory) beforeRefresh(f func() (after func())) {
	d.mu.Lock()
	d.waiters = append(d.waiters, f)
	d.mu.Unlock()
	signal(d.wake)
}

// run refreshes the map, one request at a time however many calls want it.
func (d *directory) run(ctx context.Context) {
	defer d.httpClient.Close()
	routine := routineRefreshGap - rand.N(routineRefreshGap/2) // so that clients which start together don't ask together
	for last := now(); ctx.Err() == nil; {
		d.mu.Lock()
		gap := routine
		if len(d.waiters) > 0 {
			gap = awaitedRefreshGap
		} else if d.suggested.Load() || d.announced > d.view().Version {
			gap = suggestedRefreshGap
		}
		if left := last + gap - now(); left > 0 {
			d.mu.Unlock()
			select {
			case <-time.After(left):
			case <-d.wake:
			case <-ctx.Done():
			}
			continue
		}
		waiters := d.waiters
		d.waiters = nil
		d.mu.Unlock()

		var afterwards []func()
		for _, f := range waiters {
			afterwards = append(afterwards, f())
		}
		d.suggested.Store(false)
		last = now()
		attempt, cancel := context.WithTimeout(ctx, refreshTimeout)
		_ = d.refresh(attempt, len(waiters) > 0) // an old map still works, and whoever needs a newer one asks again
		cancel()
		for _, f := range afterwards {
			f()
		}
	}
}

// refresh fetches and merges the changes since the present view.
func (d *directory) refresh(ctx context.Context, newest bool) *api.Error {
	return typedError(d.fetch(ctx, newest))
}

func (d *directory) fetch(ctx context.Context, newest bool) error {
	var since uint64
	if v := d.view(); v != nil {
		since = v.Version
	}
	// A map that can't be merged, such as another cluster's, is no answer.
	_, err := retry.AnyOf(ctx, d.sources(newest), func(ctx context.Context, addr string) (none struct{}, _ error) {
		var delta shardmap.Delta
		if err := callNode(ctx, d.httpClient, addr, http.MethodGet, fmt.Sprint("/v1/map?since=", since), nil, &delta); err != nil {
			return none, err
		}
		if err := d.merge(&delta); err != nil {
			return none, api.Errorf(api.CodeUnavailable, "the map from %s: %v", addr, err)
		}
		return none, nil
	})
	return err
}

// sources lists a few nodes at random. For the newest news it starts with the
// catalog's preferred primary, which hears of a change first.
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
	if node, ok := v.Node(v.Catalog.Want[0]); ok && newest {
		add(node.Addr)
	}
	for _, i := range rand.Perm(len(v.Nodes))[:min(len(v.Nodes), 3)] {
		add(v.Nodes[i].Addr)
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
			err = callNode(ctx, d.httpClient, addr, http.MethodPost, path, body, &raw)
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
	var old view
	if v := d.view(); v != nil {
		old = *v
	}
	merged, err := old.Merge(delta)
	switch {
	case err != nil || merged == old.Map:
		return err
	case old.Map != nil && len(merged.Shards) != len(old.Shards):
		return errors.New("the number of shards has changed")
	}
	next := &view{Map: merged, codec: old.codec}
	if old.Map == nil || merged.Schema != old.Schema {
		next.codec = codec.New(merged.Schema, merged.Secret, len(merged.Shards))
	}
	d.current.Store(next)
	return nil
}
