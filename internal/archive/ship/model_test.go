package ship

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/bucket/buckettest"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/erasure"
)

// model draws every kind of fault, and judges restores by the shards' true histories.
type model struct {
	*world
	erasedAt map[string]int64
	// lostAt is when the archive last lost objects.
	lostAt time.Time
}

// auditTime is how long the nodes may take to notice a loss.
const auditTime = 40 * time.Second

func (m *model) disturb() {
	switch node := m.random.IntN(len(m.nodes)); m.random.IntN(16) {
	case 0:
		m.setLinks(refuses, node)
		for range 3 {
			m.logBulk(segmentBytes / 5)
			time.Sleep(2 * inboxInterval)
		}
	case 1:
		m.locked(func() { m.nodes[node].bytesPerSecond = m.random.IntN(3) << 20 })
	case 2:
		clear(m.elsewhere)
		m.elsewhere[node] = buckettest.NewMemory()
		m.restart(node)
		m.world.disturb()
		clear(m.elsewhere)
		m.restart(node)
	case 3:
		m.lose([]string{"", "/catalog/", "/checkpoints/00001/", "/files/00002/"}[m.random.IntN(4)])
		m.lostAt = time.Now()
	case 4, 5:
		card := fmt.Sprint("erased-", len(m.erasedAt))
		m.save(card)
		m.work(200 * time.Millisecond)
		m.dropCard(card)
		m.erasedAt[card] = time.Now().UnixMilli()
	case 6:
		if names := m.bucket.Names(""); len(names) > 0 {
			must(0, m.bucket.Put(m.t.Context(), names[m.random.IntN(len(names))]+" (copy).txt", []byte("foreign")))
		}
	}
	m.world.disturb()
}

// archivedUpTo is the time that lately status gives.
func (m *model) archivedUpTo() int64 {
	upTo := map[shardmap.ShardID]int64{shardmap.Catalog: 0}
	for shard := range m.shards {
		upTo[shardmap.ShardID(shard)] = 0
	}
	for _, n := range m.nodes {
		for group, p := range n.Progress(func(shardmap.ShardID) bool { return true }).Shards {
			upTo[group] = max(upTo[group], p.AsOf)
		}
	}
	return slices.Min(slices.Collect(maps.Values(upTo))) - 1
}

// restore is interrupted once, and run again.
func (m *model) restore(until int64) (*sink, follow.Status, follow.LaterErasures, error) {
	restored, ctx := m.newSink(), m.t.Context()
	source, err := follow.OpenSource(ctx, archive.New(m.bucket, archive.Key{}, "memory"), until, func(error) {})
	if err == nil {
		_, _, err = source.Check(ctx)
	}
	if err != nil {
		return nil, follow.Status{}, follow.LaterErasures{}, err
	}
	restored.failsAfter = 1 + m.random.IntN(20)
	_ = source.Follower(restored).CatchUp(ctx)
	restored.failsAfter = 0
	f := source.Follower(restored)
	must(0, f.CatchUp(ctx))
	return restored, f.Status(), must(f.LaterErasures(ctx)), nil
}

// judge wants a restore to have all that the status has called archived. It may say that it lacks some only if isExcused, and may
// never hold anything but a prefix of each shard's history.
func (m *model) judge(until int64, isExcused bool) {
	m.t.Helper()
	claimed := m.archivedUpTo()
	restored, status, later, err := m.restore(until)
	if err != nil {
		isRefusal := errors.Is(err, follow.ErrNoCheckpoint) || errors.Is(err, archive.ErrUnreadable) ||
			strings.Contains(err.Error(), "goes back only") || strings.Contains(err.Error(), "holds no archive")
		if !isRefusal || !isExcused && claimed > 0 {
			m.t.Fatalf("the status vouches for the archive up to %d, and a restore to %d gives: %v", claimed, until, err)
		}
		return
	}
	for shard, h := range m.shards {
		hasGap := slices.ContainsFunc(status.Gaps, func(g follow.Gap) bool { return g.Shard == shard })
		if held := m.held(restored, shard); held > h.countUpTo(until) || held < h.countUpTo(min(until, claimed)) && (!isExcused || !hasGap) {
			m.t.Fatalf("a restore to %d has %d entries of shard %d, want %d; gaps: %v", until, held, shard, h.countUpTo(min(until, claimed)), status.Gaps)
		}
	}
	for card, at := range m.erasedAt {
		isRepeated := slices.ContainsFunc(later.Requests, func(r follow.Repeat) bool {
			return slices.ContainsFunc(r.Keys, func(k erasure.Key) bool { return k.Parts[0] == card })
		})
		if at > until && at <= claimed && !isRepeated && (!isExcused || !later.MayLackSome) {
			m.t.Fatalf("a restore to %d brings %s back, which was erased at %d", until, card, at)
		}
	}
}

func TestARestoreGivesWhatTheClusterHeldOrSaysWhatItLacks(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		if testing.Short() && seed != 1 {
			t.Skip("its backlogs are slow under the race detector")
		}
		m := &model{world: newWorld(t, seed, 4, time.Hour, 256<<20), erasedAt: map[string]int64{}}
		m.work(5 * time.Second)
		began := time.Now().UnixMilli()
		for step := range 48 {
			if m.disturb(); step%8 == 7 {
				synctest.Wait()
				m.judge(follow.Newest, time.Since(m.lostAt) < auditTime)
				m.judge(began+m.random.Int64N(time.Now().UnixMilli()-began+1), true) // restarts in an outage lose log too
			}
		}
		m.heal()
		m.work(auditTime)
		m.heal()
		if synctest.Wait(); m.archivedUpTo() < time.Now().Add(-2*time.Second).UnixMilli() {
			t.Fatalf("all faults have ended, and the archive stays %v behind", m.age())
		}
		m.judge(follow.Newest, false)
		m.judge(time.Now().Add(-26*time.Second).UnixMilli(), false)
	})
}
