package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

func (g *group) status() admin.ShardStatus {
	status := admin.ShardStatus{ID: g.id, Nodes: g.names(g.Holders())}
	status.Condition, status.Why = g.judge()
	if g.primary != nil {
		status.Primary, status.Epoch, status.Position = g.m.Name(g.primary.node), g.primary.Epoch, g.primary.Applied
		status.Marks = g.primary.Marks
	}
	for _, c := range g.held {
		status.Bytes = max(status.Bytes, c.Bytes)
		status.ReadsPerSecond += c.ReadsPerSecond
		status.UpdatesPerSecond = max(status.UpdatesPerSecond, c.UpdatesPerSecond)
	}
	return status
}

func (g *group) judge() (admin.Condition, string) {
	switch {
	case g.m.Restoring && !g.m.IsStandby() && (g.primary != nil || g.handingOver()) && g.id != shardmap.Catalog:
		return admin.Waiting, `a backup is being restored, and every call is refused until "lately restore" finishes. If it was interrupted, run it again`
	case g.handingOver() && len(g.absent()) > 0:
		return admin.Degraded, g.clause(g.absent(), "doesn't answer", "don't answer")[0]
	case g.handingOver():
		return admin.Moving, whySettling
	case g.primary == nil:
		return admin.Waiting, g.whyNoPrimary()
	case g.m.SealedFor != 0 && g.id != shardmap.Catalog:
		return admin.Waiting, "the region is sealed"
	case g.answers[g.primary.node].RegionLease.Expired && g.id != shardmap.Catalog:
		return admin.Waiting, "the region's lease has run out"
	case g.primary.StampAhead:
		return admin.Waiting, `the log's time is in the future, since all clocks were wrong together. Once they are right, run "lately recover"`
	}
	if g.id != shardmap.Catalog {
		if causes := g.whyNoWrites(); causes != nil {
			return admin.Waiting, "reads are served, but writes are refused: " + strings.Join(causes, "; ")
		}
	}
	short := g.votersThat(func(id shardmap.NodeID, c *admin.CopyReport) bool { return c != nil && g.answers[id].MemoryShort })
	switch {
	case g.lacksCopy():
		causes := g.voterProblems()
		if causes == nil {
			causes = []string{"a missing copy is being made"}
		}
		return admin.Degraded, strings.Join(causes, "; ")
	case len(short) > 0 && g.id != shardmap.Catalog:
		return admin.Degraded, "imports are refused, and so may be the events of new entities and of flooded ones: " + g.clause(short, "is near its memory budget", "are near their memory budgets")[0]
	case g.Moving():
		return admin.Moving, "a copy is moving to another node"
	case len(g.working()) < g.copiesNeeded():
		return admin.Moving, whySettling
	}
	return admin.Healthy, ""
}

const whySettling = "its primary or a copy has just moved"

// handingOver reports whether a group lacks a primary only because one has just been succeeded. Its voters must all be
// there, except for a minority that is long gone, as during a rebuild. A voter that has just gone may have been the primary.
func (g *group) handingOver() bool {
	present := len(g.working()) + len(g.settling())
	longGone := g.votersThat(func(id shardmap.NodeID, _ *admin.CopyReport) bool { return g.isLongGone(id) })
	return g.primary == nil && present+len(longGone) == len(g.voters) && g.isMajority(present) &&
		slices.ContainsFunc(g.held, func(c copyAt) bool { return c.Settling })
}

// failoverTime is more than it takes to replace a primary that has gone.
const failoverTime = 4 * replica.LeaseTime

// isLongGone reports whether a node gave no answer, and has been silent to some copy's node for longer than a failover.
func (g *group) isLongGone(id shardmap.NodeID) bool {
	if g.answers[id] != nil {
		return false
	}
	return slices.ContainsFunc(g.held, func(c copyAt) bool { return g.hearsNothing(c.node, id) })
}

func (g *group) whyNoWrites() []string {
	if replica.Epoch(g.primary.Epoch).TooFewVoters(len(g.voters), len(g.Want)) {
		return []string{"one copy is too few to save on; if no node can take another, start one with --join"}
	}
	full := func(test func(admin.Vitals) bool) []shardmap.NodeID {
		return g.votersThat(func(id shardmap.NodeID, c *admin.CopyReport) bool { return c != nil && test(g.answers[id].Vitals) })
	}
	// Every copy must apply what commits, so one full memory stops writes. The log needs only a majority of the disks.
	// The exception is an outgrown node, as long as a majority applies.
	outgrown := full(func(v admin.Vitals) bool { return v.Outgrown })
	othersSuffice := g.isMajority(len(g.voters) - len(g.absent()) - len(outgrown))
	stopsWrites := func(v admin.Vitals) bool { return v.MemoryFull && !v.Outgrown || v.Outgrown && !othersSuffice }
	causes := g.clause(full(stopsWrites), "is at its memory budget", "are at their memory budgets")
	fullDisks := full(func(v admin.Vitals) bool { return v.DiskFull })
	if g.isMajority(len(fullDisks)) {
		causes = append(causes, g.clause(fullDisks, "has a full disk", "have full disks")...)
	}
	if causes == nil {
		return g.clause(g.awaitedLoads(), "has yet to catch up", "have yet to catch up")
	}
	return causes
}

// panicAdvice is empty unless most copies have stopped at an entry.
func (g *group) panicAdvice() string {
	stopped := g.votersThat(func(_ shardmap.NodeID, c *admin.CopyReport) bool { return c != nil && c.PanicsAt != 0 })
	if !g.isMajority(len(stopped)) {
		return ""
	}
	return g.clause(stopped, "has", "have")[0] + fmt.Sprintf(" stopped at entry %d, which crashes this release. ", g.copyOn(stopped[0]).PanicsAt) +
		`Report the panic in the nodes' logs, and start a release that fixes it. Until then, "lately restore --as-of" a time before the first crash gives a new cluster without that entry`
}

func (g *group) whyNoPrimary() string {
	if advice := g.panicAdvice(); advice != "" {
		return advice
	}
	if rolledBack := g.rolledBack(); rolledBack != nil {
		return g.clause(rolledBack, "has an old or empty disk", "have old or empty disks")[0] +
			`, so no copy is sure to have every saved write. ` +
			`If the right disks exist, stop the nodes, put the disks back and reboot before starting them`
	}
	causes := strings.Join(g.voterProblems(), "; ")
	absent := g.absent()
	switch {
	case g.needsOperator() && len(absent) == 1:
		return causes + ". Bring " + g.m.Name(absent[0]) + " back"
	case g.needsOperator():
		return causes + ". Bring them back"
	case causes == "":
		return "the copies are choosing a primary; if this lasts, check that their nodes reach each other"
	}
	return causes + "; no primary serves yet"
}

// voterProblems says what keeps each voter from doing its part.
func (g *group) voterProblems() []string {
	var starting, unproven, stalled, full, outgrown, panicking, damaged, clockInDoubt, leaving, cutOff, behind []shardmap.NodeID
	for _, id := range g.voters {
		a, c := g.answers[id], g.copyOn(id)
		switch {
		case a == nil:
		case a.Starting:
			starting = append(starting, id)
		case a.DiskStalled:
			stalled = append(stalled, id)
		case a.DiskFull:
			full = append(full, id)
		case a.Outgrown && g.id != shardmap.Catalog:
			outgrown = append(outgrown, id)
		case a.Leaving:
			leaving = append(leaving, id)
		case c == nil || !c.Trusted:
			unproven = append(unproven, id)
		case c.PanicsAt != 0:
			panicking = append(panicking, id)
		case c.Damaged:
			damaged = append(damaged, id)
		case a.ClockInDoubt && g.primary == nil:
			clockInDoubt = append(clockInDoubt, id)
		case c.Wait == string(replica.WaitForPrimary) && g.primary != nil:
			cutOff = append(cutOff, id)
		case c.Wait == string(replica.WaitForPages) || c.Wait == string(replica.WaitForCatchUp):
			behind = append(behind, id)
		}
	}
	return slices.Concat(
		g.clause(g.absent(), "doesn't answer", "don't answer"),
		g.clause(starting, "is reading its disk", "are reading their disks"),
		g.clause(stalled, "has a stalled disk", "have stalled disks"),
		g.clause(full, "has a full disk", "have full disks"),
		g.clause(outgrown, "has too little memory to catch up; restart it with more --memory, or add a node",
			"have too little memory to catch up; restart them with more --memory, or add nodes"),
		g.clause(panicking, "has stopped at an entry that crashed it twice, and waits for a peer's checkpoint",
			"have stopped at an entry that crashed them twice, and wait for a peer's checkpoint"),
		g.clause(damaged, "has an unreadable file, and has logged its name", "have unreadable files, and have logged their names"),
		g.clause(leaving, "is stopping", "are stopping"),
		g.clause(unproven, "has rebooted or lost data, and can't vote until the other copies show what it missed",
			"have rebooted or lost data, and can't vote until the other copies show what they missed"),
		g.clause(clockInDoubt, "doubts its clock", "doubt their clocks"),
		g.clause(cutOff, "doesn't hear the primary", "don't hear the primary"),
		g.clause(behind, "is catching up", "are catching up"))
}

// rolledBack gives the voters that are known to have lost state, if they are too many to be repaired.
func (g *group) rolledBack() []shardmap.NodeID {
	for _, c := range g.held {
		if c.Wait == string(replica.WaitForOperator) && len(c.WaitsFor) > 0 {
			return c.WaitsFor
		}
	}
	return nil
}

// needsOperator reports whether the nodes that answer can never choose a primary by themselves.
func (g *group) needsOperator() bool {
	if g.primary != nil || len(g.starting()) > 0 {
		return false
	}
	trusted := g.votersThat(func(_ shardmap.NodeID, c *admin.CopyReport) bool { return c != nil && c.Trusted })
	return !g.isMajority(len(trusted)) && (len(g.absent()) > 0 || g.rolledBack() != nil)
}
