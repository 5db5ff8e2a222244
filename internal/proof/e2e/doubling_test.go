package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/verify/judge"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/codec"
)

var doubledNodes = flag.Int("double-to", 0, "run TestAJudgedDoubling, from 3 `nodes` to 6, 12 or 24")

func TestAJudgedDoubling(t *testing.T) {
	if *doubledNodes == 0 {
		t.Skip("needs -double-to")
	}
	const shardsPerNode = 8
	judgeSwitch(t, switchSizes{shards: 3 * shardsPerNode, toNodes: *doubledNodes, toShards: *doubledNodes * shardsPerNode}, killANodeOfEachRegion)
}

// The judge takes an entity's shard for fixed. So a doubling is judged by the children's numbers, and its fencing by the parents' too.

// wantParentsFenced judges a copy of a record in which only the first region has primaries.
func wantParentsFenced(t *testing.T, record history.History, sizes switchSizes) {
	record.Calls = slices.Clone(record.Calls)
	for i := range record.Calls {
		call := &record.Calls[i]
		call.Reads = slices.Clone(call.Reads)
		for i := range call.Reads {
			if read := &call.Reads[i]; strings.HasPrefix(read.Node, ofWest) {
				read.Shard, read.Role = codec.AncestorOf(read.Shard, sizes.toShards, sizes.shards), ""
			}
		}
	}
	if fenced := judge.Judge(&record).Verdicts[judge.Fenced]; fenced.Violations > 0 || fenced.Checked == 0 {
		t.Errorf("by the parents' shards: %+v", fenced)
	}
}

// nameChildren gives the first region's answers the shards that their entities have in the second.
func (r *regions) nameChildren(record *history.History, sizes switchSizes) {
	m := valueOf(r.west.Admin().Map(r.t.Context()))
	keys := codec.New(m.Schema, m.Secret, len(m.Shards))
	for _, call := range record.Calls {
		for i := range call.Reads {
			if read := &call.Reads[i]; read.Node != "" && !strings.HasPrefix(read.Node, ofWest) {
				child, refusal := keys.ShardOf(read.Entity, read.Key)
				if refusal != nil || codec.AncestorOf(child, sizes.toShards, sizes.shards) != read.Shard {
					r.t.Fatalf("%+v belongs to the child %d (%v)", read, child, refusal)
				}
				read.Shard = child
			}
		}
	}
}

const importedCards = 20

// importedHistory has 10 payments of 1 for each of the cards old0, old1 and so on.
func importedHistory(t *testing.T) string {
	return writeFile(t, "history.csv", strings.ReplaceAll(historyOf(10*importedCards, importedCards), ",1,c", ",1,old"))
}

// wantImported checks the cards of importedHistory, of which the first few are erased.
func (c *cluster) wantImported(object string, erased int, complete bool) {
	c.t.Helper()
	for card := range importedCards {
		want := int64(10)
		if card < erased {
			want = 0
		}
		c.want(fmt.Sprint("old", card), object, want, complete)
	}
}

func TestRunningCallersFollowTwoDoublings(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	archiveArgs, empty := []string{dir, "--archive-key", key}, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(dir, key)}
	east := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	standbys := []*cluster{start(t, empty), start(t, empty)}
	all, gateway := slices.Concat(standbys[1].Addrs(), standbys[0].Addrs(), east.Addrs()), valueOf(dev.FreeAddr())
	s := streamTo(east)
	s.client = dial(t, all)
	kafkatest.Spawn(t, command(t, all, s.consumeArgs("--absent=device_id,merchant_id")...))
	kafkatest.Spawn(t, command(t, all, "gateway", "--listen", gateway))
	wantByGateway := func(card, want string) {
		t.Helper()
		var reply struct{ Answers []object }
		must(t, post(t.Context(), gateway, "/v1/check", object{"questions": []object{{"entity": "card", "key": card, "object": "spend", "window": "1h"}}}, &reply))
		if got := reply.Answers[0]; fmt.Sprint(got["value"]) != want || got["complete"] != true {
			t.Fatalf("the gateway's answer for %s is %v, want %s", card, got, want)
		}
	}
	s.produce(100)
	s.wantAll(true)
	east.lately("import", importedHistory(t))
	wantByGateway("old0", "10")
	east.awaitArchive()
	standbys[0].refused("must be one of 3, 6, 12, 24", slices.Concat([]string{"standby", "--shards", "9"}, archiveArgs)...)

	for round, shards := range []int{6, 24} {
		r := &regions{judgedRun: &judgedRun{cluster: s.cluster}, west: standbys[round], archiveArgs: archiveArgs, leaseArgs: []string{"--shards", fmt.Sprint(shards)}}
		r.follow()
		s.lately("erase", "card", fmt.Sprint("old", round))
		paid := payment(fmt.Sprint("p", round), "payer", 5, time.Now())
		s.record(paid)
		promotion := kafkatest.Spawn(t, r.west.command(append([]string{"promote"}, archiveArgs...)...))
		s.awaitSeal(0)
		s.produce(100)
		if <-promotion.Exited; !strings.Contains(promotion.Log(), nothingWasLost) {
			t.Fatalf("the promotion printed:\n%s", promotion.Log())
		}
		s.awaitExits()
		r.west.client, s.cluster = s.client, r.west

		s.produce(100)
		s.wantAll(true)
		if got := s.client.Shards(); got != shards {
			t.Fatalf("the client knows of %d shards, want %d", got, shards)
		}
		if results := valueOf(s.client.Record(t.Context(), paid)); results[0].Status != lately.Duplicate {
			t.Errorf("with %d shards, a retry got %+v", shards, results[0])
		}
		wantByGateway("payer", fmt.Sprint(5*(round+1)))
		s.wantImported("attempts", round+1, true)
		s.awaitArchive()
	}
}

func TestAlertsAreExactThroughADoubling(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east, west := start(t, dev.Options{Nodes: 1, Shards: 3, Schema: []byte(everyThird), NodeArgs: archivingTo(dir, key)}), start(t, dev.Options{Nodes: 1, NoInit: true})
	(&regions{judgedRun: &judgedRun{cluster: east}, west: west, archiveArgs: []string{dir, "--archive-key", key}, leaseArgs: []string{"--shards", "12"}}).follow()
	a, both := startAlerting(t, east), slices.Concat(west.Addrs(), east.Addrs())
	a.client = dial(t, both)
	a.consume("--addr", strings.Join(both, ","))
	a.wantAll(true)
	promotion := kafkatest.Spawn(t, west.command("promote", dir, "--archive-key", key))
	for isSwitching := true; isSwitching; {
		select {
		case <-promotion.Exited:
			isSwitching = false
		case <-time.After(200 * time.Millisecond):
		}
		a.produce(2)
	}
	a.wantAll(true)
	t.Logf("%d of %d records met the condition", a.wantAlerts(), len(a.nth))
}

func TestRestoresWithMoreShardsKeepImportsAndErasuresExact(t *testing.T) {
	t.Parallel()
	dir, key, file := t.TempDir(), archiveKeyFile(t, "a"), importedHistory(t)
	east := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	east.lately("import", file)
	east.awaitArchive()
	beforeDoubling := time.Now().Format(time.RFC3339Nano)
	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(dir, key)})
	r := &regions{judgedRun: &judgedRun{cluster: east}, west: west, archiveArgs: []string{dir, "--archive-key", key}, leaseArgs: []string{"--shards", "6"}}
	r.follow()
	logImportStep := func(action codec.ImportAction) {
		now, card := time.Now().UnixMilli(), valueOf(east.Admin().Map(t.Context())).Schema.Entities[0]
		objects := []codec.ObjectRef{{Entity: card.ID, Object: card.Objects[0].ID}}
		east.submitRaw(0, (&codec.ImportStep{Action: action, Events: 1, Period: codec.Period{From: now - 1000, To: now}, Objects: objects}).Command())
		east.awaitArchive()
	}
	logImportStep(codec.ImportBegin)
	west.refused("an import has begun and not ended", "promote", dir, "--archive-key", key)
	logImportStep(codec.ImportEnd)
	west.lately("promote", dir, "--archive-key", key)
	west.client = dial(t, west.Addrs())

	west.lately("import", "--unique-ids", file)
	west.wantImported("attempts", 0, true)
	west.lately("schema", "apply", withNewObject(t))
	rows := slices.Collect(strings.Lines(string(valueOf(os.ReadFile(file)))))
	west.refused("the files lack events", "import", "--only", "card.large", writeFile(t, "short.csv", strings.Join(rows[:len(rows)-1], "")))
	west.lately("import", "--only", "card.large", file)
	west.wantImported("large", 0, true)
	west.lately("erase", "card", "old0")
	west.awaitArchive()
	backup := filepath.Join(t.TempDir(), "backup")
	west.lately("backup", backup)

	for shards, source := range map[int][]string{
		48: {backup},
		12: {dir, "--archive-key", key},
		24: {dir, "--archive-key", key, "--as-of", beforeDoubling},
	} {
		restored := start(t, dev.Options{Nodes: 1, NoInit: true})
		restored.refused("must be one of", slices.Concat([]string{"restore", "--shards", "18"}, source)...)
		restored.restore(source[0], slices.Concat(source[1:], []string{"--shards", fmt.Sprint(shards)})...)
		restored.client = dial(t, restored.Addrs())
		if got := restored.client.Shards(); got != shards {
			t.Errorf("the restore of %v has %d shards, want %d", source, got, shards)
		}
		restored.wantImported("attempts", 1, false)
	}
}

func TestAGatewayOfTheLastReleaseFollowsADoubling(t *testing.T) {
	last, dir, key := released(t, devtest.LastRelease), t.TempDir(), archiveKeyFile(t, "a")
	east, west := start(t, dev.Options{Nodes: 1, Shards: 1, NodeArgs: archivingTo(dir, key)}), start(t, dev.Options{Nodes: 1, NoInit: true})
	(&regions{judgedRun: &judgedRun{cluster: east}, west: west, archiveArgs: []string{dir, "--archive-key", key}, leaseArgs: []string{"--shards", "2"}}).follow()
	gateway, _ := east.using(last).killableGateway("--addr", east.Addrs()[0]+","+west.Addrs()[0])
	east.record(payment("p", "c", 5, time.Now()))
	wantSpend := func(when string) {
		eventually(t, "the gateway's answer "+when, stepTimeout, func() bool {
			var reply struct{ Answers []object }
			err := post(t.Context(), gateway, "/v1/check", object{"questions": []object{{"entity": "card", "key": "c", "object": "spend", "window": "1h"}}}, &reply)
			return err == nil && fmt.Sprint(reply.Answers[0]["value"], reply.Answers[0]["complete"]) == "5true"
		})
	}
	wantSpend("before the switch")
	west.lately("promote", dir, "--archive-key", key)
	east.awaitExits()
	wantSpend("from the doubled cluster")
}
