package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
)

// cutLogs rewrites an archived log, so that every shard but one stops before its first command of a kind.
func cutLogs(t *testing.T, dir, key string, spared int, kind codec.Kind) {
	timeline := valueOf(valueOf(archive.Open(t.Context(), dir, key)).Timelines(t.Context()))[0]
	log, isCut := timeline.ReadLog(0, func(err error) { t.Error(err) }), map[int]bool{}
	var segment archive.Segment
	segment.Reset("")
	must(t, log.Refresh(t.Context()))
	for runs, err := log.Next(t.Context()); err == nil; runs, err = log.Next(t.Context()) {
		for _, run := range runs {
			var kept []byte
			for stamp, entry := range codec.StampedEntries(run.Entries) {
				for command := range codec.Commands(entry) {
					isCut[run.Shard] = isCut[run.Shard] || run.Shard != spared && codec.KindOf(command) == kind
				}
				if !isCut[run.Shard] {
					kept = codec.AppendStamped(kept, stamp, entry)
				}
			}
			if kept != nil {
				segment.Add(run.Shard, run.After, kept)
			}
		}
	}
	must(t, os.RemoveAll(valueOf(filepath.Glob(dir + "/*/log"))[0]))
	must(t, timeline.PutSegment(t.Context(), archive.LogWriter{Node: 1}, time.Now().UnixMilli(), segment))
}

func TestAPromotionFinishesAnErasureThatOnlyOneShardHas(t *testing.T) {
	promoteAmidAnErasure(t, false, func(*regions, func() bool) {})
}

func TestAFollowerFinishesAnErasureAfterAPromotionWithoutTheArchive(t *testing.T) {
	promoteAmidAnErasure(t, false, func(r *regions, isMentioned func() bool) {
		r.follow()
		must(t, os.Rename(r.archiveArgs[0], r.archiveArgs[0]+".away"))
		r.west.lately("promote", "--old-region-is-off", "--without-archive")
		r.west.lately("vouch")
		eventually(t, "the erasure to be finished", waitTimeout, func() bool { return !isMentioned() })
		must(t, os.Rename(r.archiveArgs[0]+".away", r.archiveArgs[0]))
	})
}

func TestAnErasureThatNoFollowerRemembersIsFinishedOnceTheArchiveIsBack(t *testing.T) {
	promoteAmidAnErasure(t, false, func(r *regions, _ func() bool) {
		r.follow()
		r.follower.Kill()
		r.west.lately("promote", "--old-region-is-off", "--without-archive")
		r.west.awaitNote("parts of the last erasures", true)
		if r.west.lately("vouch"); valueOf(r.west.Admin().Map(t.Context())).Takeover.ErasuresFrom == 0 {
			t.Error("only the gap says where the missing erasures begin, and a repair will end that")
		}
	})
}

func TestAPromotionWithoutTheArchiveOrAFollowerFinishesAnErasure(t *testing.T) {
	for name, inCheckpoint := range map[string]bool{"from the log": false, "from a checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			promoteAmidAnErasure(t, inCheckpoint, func(r *regions, isMentioned func() bool) {
				r.follow()
				r.follower.Kill()
				must(t, r.west.Kill(0))
				must(t, r.west.Restart(0))
				r.west.awaitReady()
				if r.west.lately("promote", "--old-region-is-off", "--without-archive"); isMentioned() {
					t.Error("an account names the erased merchant")
				}
			})
		})
	}
}

var partialCutoff = regexp.MustCompile(`as of ([^,]+),`)

// vouchOnceRepeated expects a refusal that names the merchant's erasure, and then follows its advice.
func (r *regions) vouchOnceRepeated(isMentioned func() bool, repeat func(asOf string)) {
	if !isMentioned() {
		r.t.Fatal("no shard lacks its part of the erasure")
	}
	refusal := r.west.refused("may lack their part of 1 erasure", "vouch")
	repeat(partialCutoff.FindStringSubmatch(refusal)[1])
	if isMentioned() {
		r.t.Error("an account names the erased merchant")
	}
}

func TestAVouchWaitsForAnErasureThatAnInterruptedPromotionForgot(t *testing.T) {
	promoteAmidAnErasure(t, false, func(r *regions, isMentioned func() bool) {
		r.follow()
		r.follower.Kill()
		valueOf(follow.OpenAsItIs(t.Context(), transport.Config{Addrs: r.west.Addrs()})) // the command dies here
		r.vouchOnceRepeated(isMentioned, func(string) { r.west.lately(append([]string{"promote", "--old-region-is-off"}, r.archiveArgs...)...) })
		r.west.lately("vouch")
	})
}

func TestAVouchWaitsForAnErasureThatNeverReachedItsKeysShard(t *testing.T) {
	r, isMentioned := loseRegionAmidAnErasure(t, erasureCut{sparesAnother: true})
	r.west.lately(append([]string{"promote", "--old-region-is-off"}, r.archiveArgs...)...) // not even the archive has the key
	r.vouchOnceRepeated(isMentioned, func(asOf string) {
		eventually(t, "the cutoff to pass", waitTimeout, func() bool { return time.Now().After(valueOf(time.Parse(time.RFC3339, asOf))) })
		r.west.lately("erase", "merchant", erasedMerchant, "--as-of", asOf)
	})
	r.west.lately("vouch")
}

// The key's shard has the erasure from a checkpoint, which has closed a hole in its log. The other shards' logs end before the erasure.
func TestARestoreFindsAnErasureThatAHoleInOneShardsLogHides(t *testing.T) {
	r, isMentioned := loseRegionAmidAnErasure(t, erasureCut{inCheckpoint: true, sparesNone: true})
	restore := append([]string{"restore"}, r.archiveArgs...)
	asOf := partialCutoff.FindStringSubmatch(r.west.refused("may lack their part of 1 erasure", restore...))[1]
	r.west.wantNoAnswer("c")
	eventually(t, "the cutoff to pass", waitTimeout, func() bool { return time.Now().After(valueOf(time.Parse(time.RFC3339, asOf))) })
	r.west.lately("erase", "merchant", erasedMerchant, "--as-of", asOf)
	if r.west.lately(append(restore, "--erasures-repeated")...); isMentioned() {
		t.Error("an account names the erased merchant")
	}
}

// promoteAmidAnErasure ends with a promotion that has the archive.
func promoteAmidAnErasure(t *testing.T, inCheckpoint bool, first func(r *regions, isMentioned func() bool)) {
	r, isMentioned := loseRegionAmidAnErasure(t, erasureCut{inCheckpoint: inCheckpoint})
	first(r, isMentioned)
	out := r.west.lately(append([]string{"promote", "--old-region-is-off"}, r.archiveArgs...)...)
	if !strings.Contains(out, "Repeated 1 later erasure of merchant") || isMentioned() {
		t.Errorf("an account names the merchant: %v. The promotion printed:\n%s", isMentioned(), out)
	}
}

const erasedMerchant = "merchant-to-be-erased"

// erasureCut says what the archive has of an erasure: by default, only the log of its key's shard.
type erasureCut struct {
	inCheckpoint  bool // a checkpoint of that shard has it too
	sparesNone    bool // no shard's log has it
	sparesAnother bool // another shard's log has it instead
}

// loseRegionAmidAnErasure returns a region with empty nodes, and a test of whether any of its accounts names the merchant.
func loseRegionAmidAnErasure(t *testing.T, cut erasureCut) (*regions, func() bool) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	accounts := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
	for _, account := range accounts {
		event := payment(account, "c", 1, time.Now())
		event.Fields = append(event.Fields, lately.String("account_id", account), lately.String("merchant_id", erasedMerchant))
		east.record(event)
	}
	east.awaitArchive()
	isMentioned := func(c *cluster) bool {
		if c.client == nil {
			c.client = dial(t, c.Addrs())
		}
		return slices.ContainsFunc(accounts, func(account string) bool {
			actions := ask(t, c.client, lately.Question{Entity: "account", Key: account, Object: "actions", Last: 1})
			return slices.Collect(actions.Items.All())[0].Get("merchant_id").String() == erasedMerchant
		})
	}
	east.record(payment("ahead", "c", 1, time.Now().Add(4*time.Second))) // so the first promotion usually precedes the cutoff
	kafkatest.Spawn(t, east.command("erase", "merchant", erasedMerchant))
	eventually(t, "the erasure's search to end", waitTimeout, func() bool { return !isMentioned(east) })
	east.awaitArchive()
	home := valueOf(east.client.Locate(t.Context(), "merchant", erasedMerchant)).Shard
	checkpoints := func() []string { return valueOf(filepath.Glob(dir + "/*/checkpoints/*/[0-9]*")) }
	earlier := checkpoints()
	isLater := func(checkpoint string) bool { return !slices.Contains(earlier, checkpoint) }
	isOfHome := func(checkpoint string) bool {
		return strings.Contains(checkpoint, fmt.Sprintf("/checkpoints/%05d/", home))
	}
	if cut.inCheckpoint {
		timeline := valueOf(archive.Open(t.Context(), dir, key)).TimelineOf(valueOf(east.Admin().Map(t.Context())))
		must(t, timeline.RequestCheckpoints(t.Context(), time.Now().UnixMilli()))
		eventually(t, "a new checkpoint", stepTimeout, func() bool {
			return slices.ContainsFunc(checkpoints(), func(c string) bool { return isLater(c) && isOfHome(c) })
		})
	}
	must(t, east.Destroy())
	for _, checkpoint := range checkpoints() {
		if isLater(checkpoint) && !isOfHome(checkpoint) {
			must(t, os.Remove(checkpoint))
		}
	}
	spared := home
	if cut.sparesAnother {
		spared = (home + 1) % 3
	} else if cut.sparesNone {
		spared = -1
	}
	cutLogs(t, dir, key, spared, codec.KindCutoff)

	r := &regions{judgedRun: &judgedRun{cluster: east}, west: start(t, dev.Options{Nodes: 1, NoInit: true}), archiveArgs: []string{dir, "--archive-key", key}}
	return r, func() bool { return isMentioned(r.west) }
}
