package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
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

// logEnd is the last stamp of a log, and the recoveries that the log has been through.
type logEnd struct {
	stamp      int64
	recoveries []int64
}

// afterParting gives the stamps that the log has past the first recovery which only it, or only the surviving log, has been through.
func (l logEnd) afterParting(surviving []int64) (p codec.Period, outlasted bool) {
	unshared := slices.DeleteFunc(slices.Concat(l.recoveries, surviving), func(stamp int64) bool {
		return slices.Contains(l.recoveries, stamp) && slices.Contains(surviving, stamp)
	})
	if len(unshared) == 0 {
		return p, false
	}
	p = codec.Period{From: slices.Min(unshared), To: l.stamp}
	return p, !p.Empty()
}

// logEnds remembers the end of each log that the node has held, since a voided one is dropped before the map says why.
type logEnds struct {
	mu      sync.Mutex
	ends    map[lineage]logEnd
	schemas map[lineage]logSchemas
	leftOut leftOutTypes

	// reporting is held while shards are told, and guards the rest.
	reporting    sync.Mutex
	found        map[lineage]codec.Period // of the voided logs
	foundLeftOut codec.Period
	untold       map[shardmap.ShardID]codec.Period // what was found, and has yet to reach each shard
}

func newLogEnds() *logEnds {
	return &logEnds{
		ends: map[lineage]logEnd{}, schemas: map[lineage]logSchemas{},
		found: map[lineage]codec.Period{}, untold: map[shardmap.ShardID]codec.Period{},
	}
}

func (e *logEnds) note(current *shardmap.Map, copies []admin.CopyReport) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.leftOut.noteMap(current)
	e.leftOut.noteCopies(copies)
	for _, c := range copies {
		if c.Shard != shardmap.Catalog && c.EndIndex > 0 {
			l := lineage{c.Shard, replica.Epoch(c.EndEpoch).Lineage()}
			end := logEnd{c.Stamp, c.Recoveries}
			if known := e.ends[l].recoveries; len(known) > len(end.recoveries) { // a copy that is being dropped lists none
				end.recoveries = known
			}
			e.ends[l] = end
			e.schemas[l] = e.schemas[l].noting(c)
		}
	}
}

// noteDropped takes the last stamps of deleted logs. An idle log's last entry may be much later than the one that note saw.
func (e *logEnds) noteDropped(logs []admin.CopyReport) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, c := range logs {
		l := lineage{c.Shard, replica.Epoch(c.EndEpoch).Lineage()}
		if end, known := e.ends[l]; known && c.Stamp > end.stamp {
			e.ends[l], e.schemas[l] = logEnd{c.Stamp, end.recoveries}, e.schemas[l].noting(c)
		}
	}
}

// outlastingRecovery gives the periods in which logs went on, although a recovery has voided them.
func (e *logEnds) outlastingRecovery(current *shardmap.Map) map[lineage]codec.Period {
	e.mu.Lock()
	defer e.mu.Unlock()
	late := map[lineage]codec.Period{}
	for l, end := range e.ends {
		s := current.Group(l.shard)
		if p, outlasted := end.afterParting(s.Recoveries); outlasted && l.number < replica.Epoch(s.HaveEpoch).Lineage() {
			late[l] = p
		}
	}
	return late
}

func (e *logEnds) logLackedType(l lineage, present *schema.Schema, since int64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.schemas[l].lackedTypeOf(present, since)
}

// findLosses adds the periods that are new to untold. The caller holds reporting.
func (e *logEnds) findLosses(current *shardmap.Map) {
	e.mu.Lock()
	e.leftOut.noteMap(current)
	leftOut, lackedType := e.leftOut.period, e.leftOut.lackedTypeOf(current.Schema)
	e.mu.Unlock()

	var ofAll codec.Period
	if leftOut != e.foundLeftOut {
		ofAll, e.foundLeftOut = leftOut, leftOut
	}
	for l, p := range e.outlastingRecovery(current) {
		if p == e.found[l] {
			continue
		}
		e.found[l], e.untold[l.shard] = p, e.untold[l.shard].Hull(p)
		if lackedType || e.logLackedType(l, current.Schema, p.From) {
			ofAll = ofAll.Hull(p)
		}
	}
	if !ofAll.Empty() {
		for shard := range shardmap.ShardID(len(current.Shards)) {
			e.untold[shard] = e.untold[shard].Hull(ofAll)
		}
	}
}

// watchForVoidedLogs runs until the context ends.
func (m *member) watchForVoidedLogs(ctx context.Context) {
	every(ctx, readinessInterval, func() { m.reportVoidedLogs(ctx) })
}

// reportVoidedLogs has each shard that lacks events which this node acknowledged extend its loss, unless it has already.
func (m *member) reportVoidedLogs(ctx context.Context) {
	m.logEnds.reporting.Lock()
	defer m.logEnds.reporting.Unlock()
	current := m.latest.Load()
	m.logEnds.noteDropped(m.node.TakeDroppedLogs())
	m.logEnds.findLosses(current)
	if len(m.logEnds.untold) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	if err := m.extendLosses(ctx, current); err != nil {
		m.log.Error("a shard has yet to be told of events that this node saved after a recovery gave it up", "error", err)
	}
}

func (m *member) extendLosses(ctx context.Context, current *shardmap.Map) error {
	// A node that was removed serves no map to a client of its own.
	config := transport.Config{TLS: m.peerTLS, Logger: m.log}
	for _, n := range current.Nodes {
		config.Addrs = append(config.Addrs, n.Addr)
	}
	client, err := transport.DialCluster(ctx, config, transport.Binding{Cluster: m.cluster})
	if err != nil {
		return err
	}
	for shard, p := range m.logEnds.untold {
		lost := codec.Period{
			From: max(p.From-api.MaxLateness.Milliseconds(), 0),
			To:   p.To + (logEndSlack + api.MaxEarliness).Milliseconds() + 1,
		}
		outcomes, submitErr := client.Submit(ctx, int(shard), codec.ExtendLoss(lost))
		if submitErr == nil && outcomes[0] != codec.Saved {
			submitErr = fmt.Errorf("%v answered %v", shard, outcomes[0])
		}
		if submitErr != nil {
			err = submitErr
			continue
		}
		delete(m.logEnds.untold, shard)
		m.log.Warn("this node went on saving events after a recovery gave it up; they are lost, and their period is incomplete",
			"group", shard.String(), "until", time.UnixMilli(p.To).UTC())
	}
	return errors.Join(err, client.Close())
}
