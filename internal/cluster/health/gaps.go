package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// noteGaps joins the primaries' gaps by cause and source, and gives each its share of the reads and its cure.
func (s *Survey) noteGaps(status *admin.Status) {
	if s.m.Restoring { // a standby's shards have the first region's gaps
		return
	}
	var gaps gapList
	var unvouched []shardmap.ShardID
	for id := range shardmap.ShardID(len(s.m.Shards)) {
		primary := s.group(id).primary
		if primary == nil {
			continue
		}
		if primary.AwaitsVouch {
			unvouched = append(unvouched, id)
		}
		for _, gap := range primary.Gaps {
			gaps.join(gap).Shards++
		}
	}
	s.addShares(&gaps)
	for i := range gaps {
		gaps[i].Command, gaps[i].Advice = s.cure(&gaps[i], status.Streams, unvouched != nil)
	}
	slices.SortStableFunc(gaps, func(a, b admin.Gap) int { return cmp.Compare(b.FlaggedShare, a.FlaggedShare) })
	notes := s.vouchNotes(unvouched)
	status.Gaps, status.Notes = gaps, append(status.Notes, notes...)
	status.LacksEvents = status.LacksEvents || len(gaps)+len(notes) > 0
}

type gapList []admin.Gap

func (l *gapList) find(code, source string) *admin.Gap {
	if i := slices.IndexFunc(*l, func(g admin.Gap) bool { return g.Code == code && g.Source == source }); i >= 0 {
		return &(*l)[i]
	}
	return nil
}

func (l *gapList) join(added admin.Gap) *admin.Gap {
	i := slices.IndexFunc(*l, func(g admin.Gap) bool {
		return g.Code == added.Code && g.Source == added.Source && g.Table == added.Table
	})
	if i < 0 {
		*l = append(*l, added)
		return &(*l)[len(*l)-1]
	}
	g := &(*l)[i]
	if added.From.Before(g.From) {
		g.From = added.From
	}
	if !g.Until.IsZero() && (added.Until.IsZero() || added.Until.After(g.Until)) {
		g.Until = added.Until
	}
	if g.Objects == nil || added.Objects == nil {
		g.Objects = nil
	} else {
		g.Objects = union(g.Objects, added.Objects)
	}
	if added.TopUpBy.Before(g.TopUpBy) {
		g.TopUpBy = added.TopUpBy
	}
	g.Values, g.AllEntities = union(g.Values, added.Values), g.AllEntities || added.AllEntities
	g.NeedsCure, g.AwaitsNaming = g.NeedsCure || added.NeedsCure, g.AwaitsNaming || added.AwaitsNaming
	return g
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// addShares also lists the gaps that no shard can list, for as long as they flag reads.
func (s *Survey) addShares(gaps *gapList) {
	var reads float64
	var flagged []admin.FlaggedReads
	for _, n := range s.m.Nodes {
		if a := s.answers[n.ID]; a != nil {
			reads, flagged = reads+a.ReadsPerSecond, append(flagged, a.Flagged...)
		}
	}
	for _, f := range flagged {
		if f.Code == api.WhyRepairInexact.Code() || f.Code == api.WhyFirstSeen.Code() {
			gaps.join(admin.Gap{Code: f.Code, From: f.From, Until: f.Until, NeedsCure: true})
		}
		if f.Code == api.WhyNotLoaded.Code() && !f.Until.IsZero() { // single rows, which a repair has found wrong
			gaps.join(admin.Gap{Code: f.Code, Source: f.Source, From: f.From, Until: f.Until, Objects: []string{f.Source}, NeedsCure: true, Table: f.Source})
		}
		if g := gaps.find(f.Code, f.Source); g != nil {
			g.FlaggedShare = min(g.FlaggedShare+f.PerSecond/max(reads, f.PerSecond), 1)
		}
	}
}

// vouchNotes says what must come before the vouch that a recovery, a promotion or a restore still needs.
func (s *Survey) vouchNotes(unvouched []shardmap.ShardID) []string {
	if growing := s.AwaitingVouch(); growing != nil {
		return []string{fmt.Sprintf(`Every answer of %s is incomplete since a recovery, a promotion or a restore, until you run "lately vouch". `+
			`First repeat the erasures, imports, loads and repairs that it undid. The vouch prints the command that ends the gap.`, Groups(growing))}
	}
	if unvouched != nil {
		return []string{fmt.Sprintf(`Older windows of %s are incomplete since a recovery, a promotion or a restore. `+
			`Repeat the erasures, imports, loads and repairs that it undid. Then, or if there were none, run "lately vouch".`, Groups(unvouched))}
	}
	return nil
}

func formatMillis(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }
