package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// Source is one way to bring back the groups of a recovery's plan.
type Source struct {
	// Offer says what it keeps, and what it takes. Command is empty if it needs none.
	Offer, Command string
}

// RankSources lists the ways to bring a plan's groups back, from the one that keeps the most: intact disks, a standby, the archive, and
// the surviving copies. It leaves out an archive that has no more than those copies, and then its standbys too.
func RankSources(plan admin.RecoveryPlan) (sources []Source) {
	lossy := those(plan.Recoveries, admin.Recovery.AcceptsLoss)
	if lossy == nil {
		return nil
	}
	var silent []string
	for _, r := range lossy {
		silent = union(silent, r.GivenUp)
	}
	if silent != nil {
		sources = append(sources, Source{Offer: fmt.Sprintf("The disks of %s lose nothing. If they are intact, start those nodes or move the disks to other machines.", words.List(silent))})
	}
	if avoidable := those(lossy, func(r admin.Recovery) bool { return r.Avoidable }); avoidable != nil {
		sources = append(sources, Source{
			fmt.Sprintf("The other nodes' disks lose nothing of %s, unless one was restored from a snapshot.", RecoveryGroups(avoidable)),
			"lately give-up " + cmp.Or(strings.Join(plan.NodesToGiveUp, " "), "NODE"),
		})
	}
	last := survivingSource(lossy)
	if WhyArchiveIsBetter(plan) != "" {
		last.Command += " --without-archive"
	}
	return append(append(sources, archivedSources(plan)...), last)
}

// WhyArchiveIsBetter says why a restore may keep events that a plan's recoveries would discard, or returns "".
func WhyArchiveIsBetter(plan admin.RecoveryPlan) string {
	switch {
	case slices.ContainsFunc(plan.Recoveries, admin.Recovery.DiscardsArchived):
		return "the archive has more"
	case plan.ArchiveError != "" && slices.ContainsFunc(plan.Recoveries, admin.Recovery.AcceptsLoss):
		return "the archive may have more"
	}
	return ""
}

func archivedSources(plan admin.RecoveryPlan) (sources []Source) {
	behind, location := those(plan.Recoveries, admin.Recovery.DiscardsArchived), "--archive-key KEY_FILE '"+cmp.Or(plan.Archive, "ARCHIVE")+"'"
	restore := "lately restore --replace --addr NEW_NODES " + location
	const restoreNeeds = " A restore needs nodes with empty directories and a new --archive, and this cluster stopped."
	switch {
	case behind != nil:
		for _, addrs := range plan.Standbys {
			sources = append(sources, Source{
				"The standby gets all that the archive has, and is loaded already. It replaces this whole cluster.",
				"lately promote --addr " + strings.Join(addrs, ",") + " " + location,
			})
		}
		newest := slices.MaxFunc(behind, func(a, b admin.Recovery) int { return a.Archived.Compare(b.Archived) }).Archived
		offer := fmt.Sprintf("The archive has entries of %s up to %s or later, which a recovery would discard.", RecoveryGroups(behind), newest.Format(time.RFC3339))
		return append(sources, Source{offer + restoreNeeds, restore})
	case plan.ArchiveError != "":
		for _, addrs := range plan.Standbys {
			sources = append(sources, Source{
				"The standby may have more than the surviving copies. It replaces this whole cluster, which you must stop first.",
				"lately promote --without-archive --old-region-is-off --addr " + strings.Join(addrs, ","),
			})
		}
		return append(sources, Source{fmt.Sprintf("The archive may have more, but can't be compared: %s.", plan.ArchiveError) + restoreNeeds, restore})
	}
	return nil
}

func survivingSource(lossy []admin.Recovery) Source {
	var offers []string
	if kept := those(lossy, func(r admin.Recovery) bool { return r.Remedy == admin.Promote }); kept != nil {
		oldest := slices.MinFunc(kept, func(a, b admin.Recovery) int { return a.Stamp.Compare(b.Stamp) }).Stamp
		offers = append(offers, fmt.Sprintf("The surviving copies have %s up to %s or later.", RecoveryGroups(kept), oldest.Format(time.RFC3339)))
	}
	if empty := those(lossy, func(r admin.Recovery) bool { return r.Remedy == admin.Restart }); empty != nil {
		offers = append(offers, fmt.Sprintf("No copy of %s survives.", RecoveryGroups(empty)))
	}
	return Source{strings.Join(offers, " "), "lately recover --accept-loss"}
}

// those returns nil if no recovery fits.
func those(recoveries []admin.Recovery, fits func(admin.Recovery) bool) (fitting []admin.Recovery) {
	for _, r := range recoveries {
		if fits(r) {
			fitting = append(fitting, r)
		}
	}
	return fitting
}

// RecoveryGroups names the groups of some recoveries, as in "shard 4 and the catalog".
func RecoveryGroups(recoveries []admin.Recovery) string {
	ids := make([]shardmap.ShardID, len(recoveries))
	for i, r := range recoveries {
		ids[i] = r.Shard
	}
	return Groups(ids)
}
