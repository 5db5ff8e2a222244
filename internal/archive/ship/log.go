package ship

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// segmentBytes is about the most that one segment takes of a backlog.
	segmentBytes = 8 << 20
	// segmentPatience is how long the first try of a small segment may take, since a new request usually overtakes a stuck one.
	segmentPatience = time.Second
)

// shipLog archives the new entries of the shards that the node leads.
func (s *Shipper) shipLog(ctx context.Context) error {
	for {
		asOf, losses := time.Now().UnixMilli(), s.summary().Losses
		stretches := s.collect(asOf)
		if !s.mayWrite(ctx) {
			return nil
		}
		if err := s.putSegment(ctx, stretches, asOf, losses); err != nil {
			return err
		}
		if hasMore := s.noteSent(stretches, losses); !hasMore {
			return nil
		}
	}
}

// collect trims every tail, and returns what is left of those of the shards that the node leads.
func (s *Shipper) collect(now int64) map[shardmap.ShardID]stretch {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.node.Map()
	if !isArchivable(m) {
		s.owedSince = now
	}
	var led []shardmap.ShardID
	var asOf []int64
	for shard := range shardmap.ShardID(len(s.tails)) {
		t := &s.tails[shard]
		if t.leads = s.owes(shard); t.leads {
			led, asOf = append(led, shard), append(asOf, now-s.node.ConfirmedAgo(shard).Milliseconds())
		} else {
			delete(s.sent, shard)
		}
		if !t.leads && !m.Group(shard).Holds(s.config.Self) { // peers report no progress of a shard that has left the node
			t.drop(&s.budget)
		}
		t.trim(s.archivedUpTo(shard), &s.budget)
	}
	s.fillTails() // only now does the inbox have all that a new primary's predecessor had acknowledged
	s.uncollected = 0
	// In a random order, no shard's backlog always waits for the others'.
	stretches, room := make(map[shardmap.ShardID]stretch, len(led)), segmentBytes
	for _, i := range rand.Perm(len(led)) {
		if archive.IsInTheFuture(s.tails[led[i]].stamp) { // the shard takes no events until lately recover has set it back
			continue
		}
		t, after := &s.tails[led[i]], s.archivedUpTo(led[i])
		if after == (codec.LogPosition{}) {
			// A new segment would keep the keys of old entries for a whole retention, though they may have been erased long ago.
			after = t.endOfOldReplay(time.Unix(0, s.progress.Started).UnixMilli(), s.checkpointInterval().Milliseconds()/2)
		}
		st := t.read(after, room)
		st.asOf = asOf[i]
		stretches[led[i]], room = st, room-st.bytes
	}
	return stretches
}

// archivedUpTo is called under s.mu.
func (s *Shipper) archivedUpTo(shard shardmap.ShardID) codec.LogPosition {
	if sent, found := s.sent[shard]; found {
		return sent.end
	}
	return s.progress.Shards[shard].Whole
}

// putSegment writes nothing if there is no news. A segment that seemed to fail may yet arrive, so each try has a new name.
func (s *Shipper) putSegment(ctx context.Context, stretches map[shardmap.ShardID]stretch, at int64, losses int) error {
	if len(stretches) == 0 { // only a primary's clock is known to be right
		return nil
	}
	catalog := s.sight().catalog
	s.segment.Reset(catalog)
	empty := len(s.segment)
	for shard, st := range stretches {
		// A run with no entry tells a standby to look for a checkpoint.
		if len(st.pieces) > 0 || st.followsGap {
			s.segment.Add(int(shard), st.after, st.pieces...)
			at = max(at, st.stamp)
		}
	}
	if len(s.segment) == empty && catalog == s.namedCatalog && s.failedSegments.Load() == 0 {
		return nil
	}
	if err := s.chooseFolder(ctx); err != nil {
		return err
	}
	s.mu.Lock()
	at = max(at, s.progress.SegmentTime+1)
	s.progress.SegmentTime = at
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, s.patience())
	defer cancel()
	began := time.Now()
	if err := s.timeline.PutSegment(ctx, s.writer, at, s.segment); err != nil {
		s.failedSegments.Add(1)
		return err
	}
	s.namedCatalog, s.lastUpload = catalog, time.Since(began)
	s.failedSegments.Store(0)
	s.bytes.Add(float64(len(s.segment)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if losses == s.progress.Losses {
		s.written, s.progress.Segment = append(s.written, at), SegmentName{s.writer, at}
	}
	return nil
}

// chooseFolder finds a folder in which the node's segments can be named by the right time. The names in one folder must rise, so
// a folder is of no use once clocks have been ahead, and have been set back.
func (s *Shipper) chooseFolder(ctx context.Context) error {
	if s.writer.Node != 0 && !archive.IsInTheFuture(s.summary().SegmentTime) {
		return nil
	}
	for writer := (archive.LogWriter{Node: s.config.Self}); ; writer.Era++ {
		last, err := s.timeline.LastSegmentAfter(ctx, writer, time.Now().UnixMilli())
		if err != nil {
			return err
		} else if archive.IsInTheFuture(last) {
			continue
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if archive.IsInTheFuture(s.progress.SegmentTime) {
			s.progress.SegmentTime = 0
		}
		s.writer, s.written, s.progress.SegmentTime = writer, nil, max(s.progress.SegmentTime, last)
		return nil
	}
}

// patience gives the segment a second for each MiB, or on a slower link twice the last upload's time. Each failure doubles it.
func (s *Shipper) patience() time.Duration {
	transfer := max(time.Duration(len(s.segment))*time.Second>>20, 2*s.lastUpload)
	return (segmentPatience + transfer) << min(s.failedSegments.Load(), 5)
}

func (s *Shipper) noteSent(stretches map[shardmap.ShardID]stretch, losses int) (hasMore bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if losses != s.progress.Losses {
		return false
	}
	for shard, st := range stretches {
		sent, found := s.sent[shard]
		if !found || !sent.end.Reaches(st.after) {
			sent = sentLog{after: st.after}
		}
		if sent.end = st.end; st.isCut {
			hasMore = true
		} else if !s.seen.peerWritesElsewhere {
			sent.asOf = st.asOf
		}
		s.sent[shard] = sent
		s.advance(shard, ShardProgress{})
	}
	return hasMore
}
