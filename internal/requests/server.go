// Package requests carries out the operations that clients send to a node: it answers reads, admits writes, and decides
// when replies leave.
//
// It owns no socket, goroutine or clock, so the simulator runs it as a node does. The shell around it has four duties:
//
//  1. It gives each connection a [Session] until [Server.EndSession], and each of its event loops a [Worker].
//  2. In each turn of a loop, it passes the messages that have arrived to [Worker.Receive].
//  3. In each step of the host, it calls [Server.Step] before the host's Flush, and [Server.Stepped] after it.
//  4. It passes applied entries to [Worker.Applied], and calls [Worker.RunDue] by the time that [Server.Due] returns.
//
// Several workers may run at once. Package flow tells the story of a write.
package requests

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/requests/visits"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire"
)

// Config sets up a Server.
type Config struct {
	Self         shardmap.NodeID
	Map          *shardmap.Map
	ReadPath     *replicaset.ReadPath
	Clock        replicaset.Clock
	MemoryBudget int64
	MemoryUsed   func() int64
	Metrics      Metrics
	// Defer takes a read that would delay other clients if a worker answered it: its answer is large, or its client is
	// slow to take replies. The shell later calls Server.AnswerDeferred or RefuseDeferred, which may admit a write. Defer must not block.
	Defer func(DeferredRead)
	// Archived says that the node has an archive, so clients must watch for the promotion of a standby.
	Archived bool
	// ReadPages starts reads of data files, and must not block or keep the slice. The shell later passes each to Worker.Resume.
	ReadPages func([]*disk.Read)
	// OnAnswer, if set, sees each answer or refusal before it waits for other copies. A simulation judges it as of that moment.
	OnAnswer func(Conn, wire.Reply)
	// NeverQuiet lets a simulation with few clients gather writes and hold acknowledgements, as a busy node does.
	NeverQuiet bool
}

// Metrics counts what a Server does. Its methods must be safe for concurrent use.
type Metrics interface {
	Refused(cause string, count int)
	Answered(shard shardmap.ShardID)
	StoodIn()
	Acknowledged(shard shardmap.ShardID, outcomes []byte, took time.Duration)
}

// Server is the state that a node's workers share.
type Server struct {
	config   Config
	readPath *replicaset.ReadPath
	shards   atomic.Pointer[shardmap.Map]
	sessions atomic.Uint64 // how many there have been
	open     sync.Map      // has each *Session that hasn't ended, by its number

	limits      [flow.TimeoutClasses]checkLimit
	writes      writeQueue
	memory      memoryPressure
	hot         hotEntities
	held        heldReads
	parked      parkedReads
	unconfirmed unconfirmedAnswers
	acks        ackSchedule
	news        news

	inquiries   inquiries
	renewals    renewals
	checksUntil flow.Deadline
	// botUntil is the same for checks with several hot keys.
	botUntil flow.Deadline
	// leadsHotShard says that the map gives this node a shard with Heat.
	leadsHotShard     atomic.Bool
	awaitsReliefUntil flow.Deadline
	// These are the sums of what Worked was given.
	worked, answering atomic.Int64
	// loops and narrowAnswers are as in flow.Worked.
	loops, narrowAnswers atomic.Int64
	delays               answerDelays
	keyRates             keyRates
	heldBack             heldBackKeys
	visits               visits.Log
}

// New returns a server without sessions.
func New(config Config) *Server {
	s := &Server{config: config, readPath: config.ReadPath}
	s.writes.gatherer = flow.NewGatherer[pendingWrite](len(config.Map.Shards), s.readPath)
	s.memory.demand = pressure.NewDemand(config.MemoryBudget)
	s.memory.withRetries = pressure.NewDemand(config.MemoryBudget)
	s.held.due.Store(int64(flow.Never))
	s.unconfirmed.init(len(config.Map.Shards))
	s.parked.due.Store(int64(flow.Never))
	s.acks.due.Store(int64(flow.Never))
	s.inquiries.due.Store(int64(flow.Never))
	s.news.primaries = make([]announcedPrimary, len(config.Map.Shards))
	s.heldBack.shards = make([]heldBackShard, len(config.Map.Shards))
	s.SetMap(config.Map)
	return s
}

// SetMap takes a newer map.
func (s *Server) SetMap(m *shardmap.Map) {
	s.leadsHotShard.Store(slices.ContainsFunc(m.Shards, func(shard shardmap.Shard) bool { return shard.Heat > 0 && shard.Want[0] == s.config.Self }))
	// A map doesn't say which version changed its rules, so the first one that this process has stands for that.
	old := s.shards.Swap(m)
	if old == nil || old.Rules != m.Rules {
		s.news.rulesChanged = m.Version
	}
	if old != nil && old.SchemaChanged != m.SchemaChanged && m.Schema != nil && m.Schema.Overlaps {
		s.news.schemaDueAt = s.config.Clock.Mono() + flow.SchemaNotice
	} else if old == nil || old.SchemaChanged != m.SchemaChanged {
		s.news.schemaDueAt, s.news.schemaChanged = 0, m.SchemaChanged
	}
	s.news.nodesChanged.Store(max(m.NodesChanged(), s.news.schemaChanged, s.news.rulesChanged))
	if old != nil && (givesUpNodes(old, m) || old.SchemaChanged < s.news.schemaChanged) { // or each client would learn of the schema by a failed check
		s.tellEveryClient()
	}
}

// Step proposes the round that is due, and starts the tail exchanges that reads wait for. The shell calls it under the
// host's lock, after a step's inputs. applying describes the committed entries that wait to be applied.
func (s *Server) Step(h *replicaset.Host, now flow.Instant, applying flow.ApplyBacklog) {
	s.held.takeTickets(h)
	s.renewals.step(h)
	s.inquiries.step(h, now)
	if s.news.noteSilent(h.SilentPeers()) {
		s.inquiries.tellBy(now)
	}
	s.announceSchema(now)
	s.proposeRound(h, now, applying)
}

// Stepped acts on what the host's Flush returned, except for the abandoned tokens that aren't a *Proposal.
func (s *Server) Stepped(now flow.Instant, out *replicaset.Output) {
	for _, token := range out.Abandoned {
		if p, ok := token.(*Proposal); ok {
			s.fail(now, p, wire.Reply{Status: wire.Unknown, Body: []byte(Abandoned)})
		}
	}
	s.unconfirmed.noteProgress(out.Confirmed)
	if len(out.Changed) > 0 {
		if found, replaced := s.news.notePrimaries(s.readPath, out.Changed); replaced {
			s.inquiries.tellAll(s.sessionsInOrder(), now)
		} else if found {
			s.inquiries.tellBy(now + successorNewsWait)
		}
		s.held.viewsChanged()
	}
}

// Abandoned explains why a proposal has no outcome.
const Abandoned = "the primary changed, or ran out of disk, before the write was known to be saved"

// WantsStep reports whether the host should be stepped now: a round has come forward, a read needs a ticket, a renewal or a
// confirmation, or an inquiry is new.
func (s *Server) WantsStep() bool {
	return s.writes.roundMoved.Load() || s.held.needTickets.Load() || s.renewals.wanted.Load() || s.readPath.WantsStep() || s.inquiries.anyArrived.Load()
}

// Due returns when Worker.RunDue next has something to do.
func (s *Server) Due() flow.Instant {
	return flow.Instant(min(s.held.due.Load(), s.parked.due.Load(), int64(s.unconfirmed.nextDue()), s.acks.due.Load(), s.inquiries.due.Load()))
}

// HasChecks reports whether a check has come in the last second or two. An inspection, such as an import makes, is none.
func (s *Server) HasChecks(now flow.Instant) bool { return int64(now) < s.checksUntil.Load() }

// HoldsReads reports whether any read waits for a copy to become able to answer it.
func (s *Server) HoldsReads() bool { return s.held.bytes.Load() > 0 }

// refusal counts a refusal, and returns its reply without a tag.
func (s *Server) refusal(status wire.Status, why string) wire.Reply {
	s.config.Metrics.Refused(status.String(), 1)
	return wire.Reply{Status: status, Body: []byte(why)}
}

func (s *Server) countRead(shard shardmap.ShardID, reply *wire.Reply) {
	if reply.Status != wire.OK {
		s.config.Metrics.Refused(reply.Status.String(), 1)
		return
	}
	s.config.Metrics.Answered(shard)
	if reply.Role == wire.RoleQuorum {
		s.config.Metrics.StoodIn()
	}
}

// RefusalReply counts a refused write, and returns its reply without a tag.
func (s *Server) RefusalReply(shard shardmap.ShardID, refusal replicaset.Refusal) wire.Reply {
	s.config.Metrics.Refused(refusal.Label(), 1)
	reply := wire.Reply{Status: refusal.Status(), RefusingWrites: refusal.Lasting(), Body: []byte(refusal.String())}
	if v := s.readPath.View(shard); v != nil {
		reply.Primary, reply.Epoch = v.Primary, uint64(v.Epoch)
		if v.RedirectsWrites() {
			reply.Primary = v.Successor
		}
	}
	return reply
}
