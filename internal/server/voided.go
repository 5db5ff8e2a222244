package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A recovery voids the logs of the copies that it gives up. If those were only cut off, they have gone on acknowledging events,
// later than the loss that the recovery has noted. So a node that finds such a log voided has the shard extend its loss.

// logEndSlack is how much later than its last noted stamp a log may have ended.
const logEndSlack = 4 * readinessInterval

// lineage is a shard's history between two recoveries.
type lineage struct {
	shard  shardmap.ShardID
	number uint64
}

// logEnds remembers the last stamp of each log that the node has held, since a voided one is dropped before the map says why.
type logEnds struct {
	mu     sync.Mutex
	stamps map[lineage]int64

	// reporting is held while shards are told, and guards reported, the stamps that they have been told of.
	reporting sync.Mutex
	reported  map[lineage]int64
}

func newLogEnds() *logEnds {
	return &logEnds{stamps: map[lineage]int64{}, reported: map[lineage]int64{}}
}

func (e *logEnds) note(copies []admin.CopyReport) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, c := range copies {
		if c.Shard != shardmap.Catalog && c.EndIndex > 0 {
			e.stamps[lineage{c.Shard, replica.Epoch(c.EndEpoch).Lineage()}] = c.Stamp
		}
	}
}

// outlastingRecovery gives the last stamps of the logs that went on after a recovery had voided them.
func (e *logEnds) outlastingRecovery(current *shardmap.Map) map[lineage]int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	late := map[lineage]int64{}
	for l, stamp := range e.stamps {
		s := current.Group(l.shard)
		if l.number < replica.Epoch(s.HaveEpoch).Lineage() && s.RecoveredAt != 0 && stamp > s.RecoveredAt {
			late[l] = stamp
		}
	}
	return late
}

// watchForVoidedLogs runs until the context ends.
func (m *member) watchForVoidedLogs(ctx context.Context) {
	every(ctx, readinessInterval, func() { m.reportVoidedLogs(ctx) })
}

// reportVoidedLogs has each shard whose log here outlasted its recovery extend its loss, unless it has already.
func (m *member) reportVoidedLogs(ctx context.Context) {
	m.logEnds.reporting.Lock()
	defer m.logEnds.reporting.Unlock()
	current := m.latest.Load()
	late := m.logEnds.outlastingRecovery(current)
	maps.DeleteFunc(late, func(l lineage, stamp int64) bool { return stamp <= m.logEnds.reported[l] })
	if len(late) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	if err := m.extendLosses(ctx, current, late); err != nil {
		m.log.Error("a shard has yet to be told of events that this node saved after a recovery gave it up", "error", err)
	}
}

func (m *member) extendLosses(ctx context.Context, current *shardmap.Map, late map[lineage]int64) error {
	// A node that was removed serves no map to a client of its own.
	config := transport.Config{TLS: m.peerTLS, Logger: m.log}
	for _, n := range current.Nodes {
		config.Addrs = append(config.Addrs, n.Addr)
	}
	client, err := transport.DialCluster(ctx, config, transport.Binding{Cluster: m.cluster})
	if err != nil {
		return err
	}
	for l, stamp := range late {
		lost := codec.Period{
			From: current.Group(l.shard).RecoveredAt - api.MaxLateness.Milliseconds(),
			To:   stamp + (logEndSlack + api.MaxEarliness).Milliseconds() + 1,
		}
		outcomes, submitErr := client.Submit(ctx, int(l.shard), codec.ExtendLoss(lost))
		if submitErr == nil && outcomes[0] != codec.Saved {
			submitErr = fmt.Errorf("%v answered %v", l.shard, outcomes[0])
		}
		if submitErr != nil {
			err = submitErr
			continue
		}
		m.logEnds.reported[l] = stamp
		m.log.Warn("this node went on saving events after a recovery gave it up; they are lost, and their period is incomplete",
			"group", l.shard.String(), "until", time.UnixMilli(stamp).UTC())
	}
	return errors.Join(err, client.Close())
}
