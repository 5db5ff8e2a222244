package display

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// Recoveries gives one paragraph to all the groups that are recovered alike.
func Recoveries(out io.Writer, recoveries []admin.Recovery) {
	var givenUp []string
	for rest := slices.Clone(recoveries); len(rest) > 0; {
		first := rest[0]
		var alike []admin.Recovery
		rest = slices.DeleteFunc(rest, func(r admin.Recovery) bool {
			same := r.Remedy == first.Remedy && r.Node == first.Node && r.Loss == first.Loss
			if same {
				alike, givenUp = append(alike, r), append(givenUp, r.GivenUp...)
			}
			return same
		})
		byStamp := func(a, b admin.Recovery) int { return a.Stamp.Compare(b.Stamp) }
		fmt.Fprintf(out, "%s: ", words.Capitalize(health.RecoveryGroups(alike)))
		switch first.Remedy {
		case admin.Promote:
			fmt.Fprintf(out, "go on from the copy on %s, whose last entry is of %s or later.", first.Node, slices.MinFunc(alike, byStamp).Stamp.Format(time.RFC3339))
		case admin.Restart:
			fmt.Fprintf(out, "start anew on %s.", first.Node)
		case admin.Rewind:
			fmt.Fprintf(out, "set the time back from %s to the clock of %s.", slices.MaxFunc(alike, byStamp).Stamp.Format(time.RFC3339), first.Node)
		}
		fmt.Fprintf(out, "\n  %s\n", first.Loss)
	}
	if slices.ContainsFunc(recoveries, func(r admin.Recovery) bool { return r.Shard != shardmap.Catalog && r.AcceptsLoss() }) {
		fmt.Fprintln(out, `In these shards, every window that begins before you run "lately vouch", or in the minute after, will answer "complete": false.`)
	} else if recoveries[len(recoveries)-1].Shard != shardmap.Catalog {
		fmt.Fprintln(out, `In these shards, every window that begins before a minute from now will answer "complete": false.`)
	}
	slices.Sort(givenUp)
	if len(givenUp) > 0 {
		fmt.Fprintf(out, "This removes %s from the cluster for good. A node that can still come back loses nothing: wait for it.\n"+
			"One that is running but cut off must be stopped first, or it may go on as a second cluster.\n", words.List(slices.Compact(givenUp)))
	}
}

// Sources lists the ways to bring a plan's groups back, if the recovery is not the only one.
func Sources(out io.Writer, plan admin.RecoveryPlan) {
	sources := health.RankSources(plan)
	if len(sources) < 2 {
		return
	}
	fmt.Fprintln(out, "Take the first of these that you can:")
	for i, source := range sources {
		if fmt.Fprintf(out, "%d. %s\n", i+1, source.Offer); source.Command != "" {
			fmt.Fprintf(out, "     %s\n", source.Command)
		}
	}
	fmt.Fprint(out, "\nThe last of them would do this:\n")
}

// GiveUpPlan says what giving the named nodes up would do, and what the operator vouches for.
func GiveUpPlan(out io.Writer, names []string, plan admin.GiveUpPlan) {
	if plan.Revived != nil {
		fmt.Fprintf(out, "%s can go on from the disks of %s, with every saved write.\n"+
			"If checks save after, a power cut may have lost their pending events. Answers are then incomplete, and \"lately status\" lists the gap.\n", words.Capitalize(health.Groups(plan.Revived)), words.List(plan.Disks))
	}
	if names = plan.TakenOut(names); plan.Refused == nil && len(names) > 0 {
		fmt.Fprintf(out, "This takes %s out of the cluster. A disk that is given up never counts again.\n", words.List(names))
	}
	fmt.Fprintln(out, "You vouch that no other node's disk was restored from a snapshot. If one was, saved events may be lost without a sign.")
}
