package transport_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
)

func TestOneRedirectFindsAllThatANodeGaveUp(t *testing.T) {
	t.Parallel()
	t.Run("in time", func(t *testing.T) { onFakeTime(t, func(t *testing.T) { testRedirect(t, false) }) })
	t.Run("after another copy has answered", func(t *testing.T) { onFakeTime(t, func(t *testing.T) { testRedirect(t, true) }) })
}

func testRedirect(t *testing.T, late bool) {
	const shards = 30
	f := startFake(t, fakeOptions{nodes: 3, shards: shards})
	client := f.dial(t, transport.Config{})
	old := f.nodes[0]
	var cards []string
	for i := 0; len(cards) < 50; i++ {
		if _, primary := f.cardShard(fmt.Sprint("c", i)); primary == old {
			cards = append(cards, fmt.Sprint("c", i))
		}
	}
	f.depose(old)
	if late {
		old.freeze()
	}
	ask(t, client, cards[0])
	old.resume()
	time.Sleep(time.Millisecond) // in which it serves what it was sent while it was frozen
	eventually(t, "the client knows every primary", func() bool {
		for _, card := range cards {
			if shard, primary := f.cardShard(card); client.GuessPrimary(shard) != primary.id {
				return false
			}
		}
		return true
	})

	var misled atomic.Int32
	f.setScript(func(x *exchange) bool {
		// The old primary is still a copy, and is rightly asked in other modes if the new one is slow.
		if x.node == old && x.Kind == kindRead && x.Mode == wire.Primary && len(x.Body) > 0 {
			misled.Add(1)
		}
		return false
	})
	for _, card := range cards {
		ask(t, client, card)
	}
	if misled.Load() != 0 {
		t.Errorf("%d checks went to the old primary", misled.Load())
	}
}

func TestAConnectedClientGetsTheMapWithoutAHandshake(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		client := f.dial(t, transport.Config{IdleTimeout: 10 * time.Minute})
		ask(t, client, "c1")
		fetchesIn := func(d time.Duration) (fetches int) {
			f.locked(func() { f.mapFetches, f.mapRequests = 0, 0 })
			time.Sleep(d)
			f.locked(func() {
				fetches = f.mapFetches
				if asked := f.mapRequests - fetches; asked > int(2*d/transport.RoutineRefreshGap) {
					t.Errorf("in %v, the client asked for the map's changes %d times", d, asked)
				}
			})
			return fetches
		}
		if n := fetchesIn(5 * time.Minute); n != 0 {
			t.Errorf("the client fetched its own map %d times", n)
		}
		newer := *client.Map()
		newer.Version++
		f.locked(func() { f.shardMap = &newer })
		if n := fetchesIn(transport.RoutineRefreshGap); n != 0 || client.Map().Version != newer.Version {
			t.Errorf("after a change, the client made %d fetches, and has version %d", n, client.Map().Version)
		}
		newest := newer
		newest.Version++
		f.locked(func() { f.shardMap, f.pongsLackChanges = &newest, true })
		if n := fetchesIn(transport.RoutineRefreshGap); n == 0 || client.Map().Version != newest.Version {
			t.Errorf("from nodes of the last release, %d fetches brought version %d", n, client.Map().Version)
		}
		time.Sleep(5 * time.Minute)
		if n := fetchesIn(transport.RoutineRefreshGap); n == 0 || client.Stats().Connections != 0 {
			t.Errorf("an idle client has %d connections, and made %d fetches", client.Stats().Connections, n)
		}
	})
}

func TestAClientAsksOtherConnectedNodesToConfirmItsSchema(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		client := f.dial(t, transport.Config{})
		ask(t, client, "c1")
		f.locked(func() { f.laggingMap, f.mapFetches, f.mapRequests = f.shardMap.Clone(), 0, 0 }) // the next reply confirms nothing
		results, _ := client.Record(t.Context(), shopVisit("e1"))
		wantResults(t, results, "rejected invalid")
		f.locked(func() {
			if f.mapFetches != 0 || f.mapRequests != 2 {
				t.Errorf("the client asked %d times, and %d of them by HTTP", f.mapRequests, f.mapFetches)
			}
		})
	})
}

func TestAClientThatWaitsForAShardsSchemaAsksSoonAtFirstAndThenSeldom(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 3, shards: 3})
		logIt := f.evolve(t, withIPs)
		client := f.dial(t, transport.Config{})
		var saving sync.WaitGroup
		defer saving.Wait()
		defer logIt()
		saving.Go(func() { save(t, client, attempt("e1", "c1")) })
		requestsIn := func(d time.Duration) (requests int) {
			f.locked(func() { f.mapRequests = 0 })
			time.Sleep(d)
			f.locked(func() { requests = f.mapRequests })
			return requests
		}
		if early, later := requestsIn(20*time.Millisecond), requestsIn(500*time.Millisecond); early < 3 || later > 21 {
			t.Errorf("the client asked %d times in the first 20 ms, and %d times in the next 500", early, later)
		}
	})
}

func TestAFleetsClientFetchesTheMapFromTheNodeThatHasIt(t *testing.T) {
	onFakeTime(t, func(t *testing.T) {
		f := startFake(t, fakeOptions{nodes: 300, shards: 300})
		client := f.dial(t, transport.Config{Addrs: []string{f.nodes[0].addr()}, IdleTimeout: 10 * time.Minute})
		card := f.cardWhere(func(shard shardmap.ShardID) bool { return client.GuessPrimary(shard) != f.nodes[0].id })
		ask(t, client, card)
		_, survivor := f.cardShard(card)
		for _, n := range f.nodes {
			if n != survivor {
				n.kill()
			}
		}
		newer := *client.Map()
		newer.Version++
		f.locked(func() { f.shardMap = &newer })
		time.Sleep(time.Second) // in which the client notices the closed connections
		client.SuggestRefresh()
		if time.Sleep(2 * time.Second); client.Map().Version != newer.Version {
			t.Errorf("%s has version %d, and the client still has %d", survivor.name(), newer.Version, client.Map().Version)
		}
	})
}
