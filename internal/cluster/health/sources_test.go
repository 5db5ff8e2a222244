package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

func TestARecoverysSourcesAreRankedByWhatTheyKeep(t *testing.T) {
	const (
		promote = "lately promote --addr w1:7400,w2:7400 --archive-key KEY_FILE '/a'"
		restore = "lately restore --replace --addr NEW_NODES --archive-key KEY_FILE '/a'"
		accept  = "lately recover --accept-loss"
		discard = accept + " --without-archive"
	)
	survivor := admin.Recovery{Remedy: admin.Promote, GivenUp: []string{"n1", "n2"}, Stamp: gapStart}
	behind, avoidable := survivor, survivor
	behind.Archived, avoidable.Avoidable = gapStart.Add(time.Minute), true
	for name, c := range map[string]struct {
		recovery     admin.Recovery
		archiveError string
		want         []string
	}{
		"an archive with more":    {behind, "", []string{"", promote, restore, discard}},
		"an archive with no more": {survivor, "", []string{"", accept}},
		"a silent archive":        {survivor, "timeout", []string{"", "lately promote --without-archive --old-region-is-off --addr w1:7400,w2:7400", restore, discard}},
		"a majority of disks":     {avoidable, "", []string{"", "lately give-up n1", accept}},
		"only empty disks":        {admin.Recovery{Remedy: admin.Restart}, "", []string{accept}},
		"a wrong clock":           {admin.Recovery{Remedy: admin.Rewind}, "", nil},
	} {
		var commands []string
		for _, source := range RankSources(admin.RecoveryPlan{
			Recoveries: []admin.Recovery{c.recovery}, Archive: "/a", ArchiveError: c.archiveError, Standbys: [][]string{{"w1:7400", "w2:7400"}}, NodesToGiveUp: []string{"n1"},
		}) {
			if commands = append(commands, source.Command); !strings.HasSuffix(source.Offer, ".") {
				t.Errorf("%s: %q has the offer %q", name, source.Command, source.Offer)
			}
		}
		if !slices.Equal(commands, c.want) {
			t.Errorf("%s: the commands are %q", name, commands)
		}
	}
}
