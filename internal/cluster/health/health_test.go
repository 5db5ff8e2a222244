package health

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

type ids = []shardmap.NodeID

// scene is shard 0 on n1, n2 and n3, led by n1, and the catalog alone on n4.
type scene struct {
	m       *shardmap.Map
	answers []*Answer
}

func newScene() scene {
	s := scene{m: &shardmap.Map{
		Version: 1, Schema: &schema.Schema{}, Shards: []shardmap.Shard{{Want: ids{1, 2, 3}, Have: ids{1, 2, 3}}},
		Catalog: shardmap.Shard{Want: ids{4}, Have: ids{4}},
	}}
	for _, id := range (ids{1, 2, 3, 4}) {
		s.m.Nodes = append(s.m.Nodes, shardmap.Node{ID: id, Name: fmt.Sprint("n", id), State: shardmap.Active})
		c := admin.CopyReport{Epoch: 2, Serving: id == 1, Trusted: true, Voters: ids{1, 2, 3}, EndEpoch: 2, EndIndex: 50}
		if id == 4 {
			c.Shard, c.Serving, c.Voters = shardmap.Catalog, true, ids{4}
		}
		s.answers = append(s.answers, &Answer{Node: id, Report: admin.Report{Copies: []admin.CopyReport{c}}})
	}
	return s
}

func (s scene) copyOn(node int) *admin.CopyReport { return &s.answers[node-1].Copies[0] }

func (s scene) silence(nodes ...int) {
	for _, node := range nodes {
		s.answers[node-1] = nil
	}
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		name      string
		change    func(scene)
		condition admin.Condition
		why       string
		unsafe    string // the running nodes, besides the catalog's, that must not stop
		recovery  string
	}{
		{"all well", func(scene) {}, admin.Healthy, "", "", ""},
		{"a copy on its way", func(s scene) { s.m.Shards[0].Want = ids{1, 2, 4} }, admin.Moving, "moving", "", ""},
		{"a secondary is down", func(s scene) { s.silence(3) }, admin.Degraded, "n3 doesn't answer", "n1 n2", ""},
		{
			"another cluster has its address", func(s scene) { s.answers[2].Cluster[0] = 9 },
			admin.Degraded, "n3 doesn't answer", "n1 n2", "",
		},
		{
			"a secondary catches up", func(s scene) { s.copyOn(2).Wait = string(replica.WaitForPages) },
			admin.Degraded, "n2 is catching up", "n1 n3", "",
		},
		{
			"both catch up, one with an annex", func(s scene) {
				s.copyOn(2).Wait, s.copyOn(3).Wait, s.copyOn(3).HasAnnex = string(replica.WaitForPages), string(replica.WaitForPages), true
			},
			admin.Degraded, "are catching up", "n1 n3", "",
		},
		{
			"the only secondary loads, and has no annex", func(s scene) { s.silence(3); s.copyOn(2).Wait = string(replica.WaitForPages) },
			admin.Waiting, "writes are refused: n2 has yet to catch up", "n1 n2", "",
		},
		{
			"only one copy trusts its clock", func(s scene) { s.answers[1].ClockInDoubt, s.answers[2].ClockInDoubt = true, true },
			admin.Healthy, "", "n1", "",
		},
		{"an ordinary failover", func(s scene) { s.silence(1) }, admin.Waiting, "no primary serves yet", "n2 n3", ""},
		{"two are down", func(s scene) { s.silence(1, 3) }, admin.Waiting, "n1 and n3 don't answer", "n2", "promote n2 [n1 n3]"},
		{
			"one is down and one is starting", func(s scene) { s.silence(1); s.answers[2] = &Answer{Node: 3, Starting: true} },
			admin.Waiting, "n3 is reading its disk", "n2", "",
		},
		{
			"one is down and one has rebooted", func(s scene) { s.silence(1); s.copyOn(3).Trusted, s.copyOn(3).EndIndex = false, 51 },
			admin.Waiting, "Bring n1 back", "n2 n3", "promote n3 [n1]",
		},
		{
			"a longer log of an older epoch",
			func(s scene) {
				s.silence(1)
				s.copyOn(3).Trusted, s.copyOn(3).EndEpoch, s.copyOn(3).EndIndex = false, 1, 99
			},
			admin.Waiting, "n3 has rebooted", "n2 n3", "promote n2 [n1]",
		},
		{
			"a power cut on all",
			func(s scene) {
				for node := 1; node <= 3; node++ {
					s.copyOn(node).Trusted, s.copyOn(node).Serving = false, false
				}
			},
			admin.Waiting, "have rebooted", "n1 n2 n3", "",
		},
		{
			"an entry crashes every copy",
			func(s scene) {
				for node := 1; node <= 3; node++ {
					s.copyOn(node).PanicsAt, s.copyOn(node).Serving = 71, false
				}
			},
			admin.Waiting, "n1, n2 and n3 have stopped at entry 71, which crashes this release. Report", "n1 n2 n3", "",
		},
		{
			"no copy could read its files at the start",
			func(s scene) {
				for node := 1; node <= 3; node++ {
					s.copyOn(node).Damaged, s.copyOn(node).Serving = true, false
				}
			},
			admin.Waiting, "n1, n2 and n3 have unreadable files, and have logged their names", "n1 n2 n3", "",
		},
		{"all are down", func(s scene) { s.silence(1, 2, 3) }, admin.Waiting, "don't answer", "", "restart n4 [n1 n2 n3]"},
		{"clocks were ahead", func(s scene) { s.copyOn(1).StampAhead = true }, admin.Waiting, "in the future", "", "rewind n1 []"},
		{"one disk is full", func(s scene) { s.answers[0].DiskFull = true }, admin.Degraded, "n1 has a full disk", "n2 n3", ""},
		{
			"two disks are full", func(s scene) { s.answers[0].DiskFull, s.answers[2].DiskFull = true, true },
			admin.Waiting, "writes are refused: n1 and n3 have full disks", "n2", "",
		},
		{
			"a secondary has yet to hear from a new primary",
			func(s scene) { s.copyOn(2).Wait, s.copyOn(2).Settling = string(replica.WaitForCatchUp), true },
			admin.Moving, "has just moved", "n1 n3", "",
		},
		{
			"the same, with a node down",
			func(s scene) {
				s.copyOn(2).Wait, s.copyOn(2).Settling = string(replica.WaitForCatchUp), true
				s.silence(3)
			},
			admin.Degraded, "n3 doesn't answer", "n1 n2", "",
		},
		{
			"a handover", func(s scene) { s.copyOn(1).Serving, s.copyOn(2).Settling = false, true },
			admin.Moving, "has just moved", "n1 n2 n3", "",
		},
		{
			"a handover during a rebuild",
			func(s scene) {
				s.copyOn(1).Serving, s.copyOn(2).Settling = false, true
				s.silence(3)
				s.answers[0].Peers = []admin.PeerReport{{ID: 3, SilentMs: 60_000}}
			},
			admin.Degraded, "n3 doesn't answer", "n1 n2", "",
		},
		{
			"a primary dies just after a handover",
			func(s scene) {
				s.copyOn(2).Settling = true
				s.silence(1)
				s.answers[1].Peers = []admin.PeerReport{{ID: 1, SilentMs: 200}}
			},
			admin.Waiting, "no primary serves yet", "n2 n3", "",
		},
		{"a fourth copy is added", func(s scene) { s.m.Shards[0].Want = ids{1, 2, 3, 4} }, admin.Moving, "moving", "", ""},
		{"a third copy is added", func(s scene) { s.copyOn(1).Voters = ids{1, 2} }, admin.Degraded, "being made", "n1 n2", ""},
		{"a restore is unfinished", func(s scene) { s.m.Restoring = true }, admin.Waiting, "being restored", "", ""},
		{"memory is short", func(s scene) { s.answers[1].MemoryShort = true }, admin.Degraded, "n2 is near its memory budget", "", ""},
		{"a node is outgrown", func(s scene) { s.answers[1].MemoryFull, s.answers[1].Outgrown = true, true }, admin.Degraded, "n2 has too little memory to catch up", "n1 n3", ""},
		{"memory is full", func(s scene) { s.answers[1].MemoryFull = true }, admin.Waiting, "n2 is at its memory budget", "", ""},
	} {
		s := newScene()
		c.change(s)
		survey := NewSurvey(s.m, s.answers, time.Unix(0, 0))
		status := survey.Status()
		if shard := status.Shards[0]; shard.Condition != c.condition || status.Condition != c.condition || !strings.Contains(shard.Why, c.why) {
			t.Errorf("%s: the shard is %s, as %q", c.name, shard.Condition, shard.Why)
		}
		var unsafe, recoveries []string
		for _, n := range status.Nodes[:3] {
			if n.Up && !n.SafeToStop {
				unsafe = append(unsafe, n.Name)
			}
		}
		for _, r := range survey.Recoveries() {
			recoveries = append(recoveries, fmt.Sprintf("%s %s %v", r.Remedy, r.Node, r.GivenUp))
		}
		if got := strings.Join(unsafe, " "); got != c.unsafe {
			t.Errorf("%s: not safe to stop are %q", c.name, got)
		}
		if got := strings.Join(recoveries, " "); got != c.recovery {
			t.Errorf("%s: the recovery is %q", c.name, got)
		}
	}
}

func TestALostMachineGetsOnePieceOfAdviceTheLosslessFirst(t *testing.T) {
	rebooted := func(s scene, nodes ...int) {
		for _, node := range nodes {
			s.copyOn(node).Trusted, s.copyOn(node).Serving, s.answers[node-1].Unproven = false, false, []shardmap.ShardID{0}
		}
	}
	for _, c := range []struct {
		name     string
		change   func(scene)
		commands string
		plan     string
	}{
		{"a power cut", func(s scene) { rebooted(s, 1, 2) }, "give-up n3", "{[shard 0] [n1 n2] []}"},
		{"one has rebooted", func(s scene) { rebooted(s, 1) }, "give-up n3", "{[shard 0] [n1] []}"},
		{"it was taken for dead", func(s scene) { rebooted(s, 1); s.m.Nodes[2].State = shardmap.Dead }, "give-up n3", "{[shard 0] [n1] []}"},
		{"a second disk is empty", func(s scene) { rebooted(s, 1); s.copyOn(2).Trusted = false }, "recover", "{[] [] [shard 0]}"},
		{"a second node is down", func(s scene) { rebooted(s, 1); s.silence(2) }, "recover", "{[] [] [shard 0]}"},
		{"the catalog is lost too", func(s scene) { rebooted(s, 1, 2); s.silence(4) }, "give-up n3, recover", "{[shard 0] [n1 n2] []}"},
		{"the shard serves", func(scene) {}, "", "{[] [] []}"},
	} {
		s := newScene()
		s.m.Rules = codec.RulesV2
		s.silence(3)
		c.change(s)
		survey := NewSurvey(s.m, s.answers, time.Unix(0, 0))
		var commands []string
		for _, match := range regexp.MustCompile(`"lately ([^"]+)"`).FindAllStringSubmatch(strings.Join(survey.Status().Notes, " "), -1) {
			commands = append(commands, match[1])
		}
		if got := strings.Join(commands, ", "); got != c.commands {
			t.Errorf("%s: the advice is %q", c.name, got)
		}
		if plan, err := survey.PlanGiveUp(ids{3}); err != nil || fmt.Sprintf("{%v %v %v}", plan.Revived, plan.Disks, plan.Refused) != c.plan {
			t.Errorf("%s: the plan is %v, %v", c.name, plan.GiveUpPlan, err)
		}
	}
}

func TestHandoverIsNoOutage(t *testing.T) {
	during, after := newScene(), newScene()
	during.copyOn(1).Serving = false
	survey := NewSurvey(during.m, during.answers, time.Unix(0, 0))
	if got := len(survey.NodesToAskAgain()); got != 3 {
		t.Errorf("%d nodes are to be asked again", got)
	}
	survey.Amend(NewSurvey(after.m, after.answers, time.Unix(0, 0)))
	if survey.Status().Condition != admin.Healthy {
		t.Error(survey.Status().Notes)
	}
}

func TestACopyThatHadJustMovedIsNotMissing(t *testing.T) {
	during, after := newScene(), newScene()
	during.answers[2].Copies = nil
	survey := NewSurvey(during.m, during.answers, time.Unix(0, 0))
	if !survey.NodesToAskAgain()[3] || survey.Status().Condition != admin.Degraded {
		t.Errorf("at first %v are in doubt, and the cluster is %s", survey.NodesToAskAgain(), survey.Status().Condition)
	}
	survey.Amend(NewSurvey(after.m, after.answers, time.Unix(0, 0)))
	if status := survey.Status(); status.Condition != admin.Healthy {
		t.Error(status.Notes)
	}
}

func TestShardsWithOneCauseShareANote(t *testing.T) {
	var groups []admin.ShardStatus
	for id := range shardmap.ShardID(20) {
		groups = append(groups, admin.ShardStatus{ID: id, Condition: admin.Waiting, Why: "n1 is away"})
	}
	groups[19].ID = shardmap.Catalog
	want := []string{"19 shards (0, 1, 2, 3, 4, 5 and 13 more) and the catalog wait: n1 is away."}
	if got := groupNotes(groups, admin.Waiting, "waits", "wait"); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestSharedZoneIsWarnedOf(t *testing.T) {
	m := newScene().m
	if got := PlacementWarnings(m); got != nil {
		t.Errorf("without zones: %q", got)
	}
	m.Nodes[0].Zone, m.Nodes[2].Zone = "a", "a"
	if got := PlacementWarnings(m); len(got) != 1 || !strings.Contains(got[0], "one zone") {
		t.Errorf("with a shared zone: %q", got)
	}
}

func TestASharedMachineIsWarnedOfExceptOnLoopback(t *testing.T) {
	for addr, warnings := range map[string]int{"10.0.0.7:7400": 1, "127.0.0.1:7400": 0, "[::1]:7400": 0, "localhost:7400": 0} {
		m := newScene().m
		for i := range m.Nodes {
			m.Nodes[i].Addr, m.Nodes[i].Machine = addr, "laptop"
		}
		if got := PlacementWarnings(m); len(got) != warnings {
			t.Errorf("at %s: %q", addr, got)
		}
	}
}

func TestOnlyItsPrimaryListsAHotEntity(t *testing.T) {
	s := newScene()
	s.answers[0].Hottest = []admin.HotEntity{{Entity: "card"}}
	s.answers[1].Hottest = s.answers[0].Hottest
	nodes := NewSurvey(s.m, s.answers, time.Unix(0, 0)).Status().Nodes
	if len(nodes[0].Hottest) != 1 || len(nodes[1].Hottest) != 0 {
		t.Errorf("the primary lists %v, and its predecessor %v", nodes[0].Hottest, nodes[1].Hottest)
	}
}

// n3 has rebooted on an old snapshot. That shows in shard 1, which the snapshot lacks, while its copy of shard 0 looks whole.
func TestGiveUpNeverVouchesForADiskThatItGivesUp(t *testing.T) {
	s := newScene()
	s.silence(1)
	s.m.Shards = append(s.m.Shards, shardmap.Shard{Want: ids{2, 3, 4}, Have: ids{2, 3, 4}})
	s.copyOn(2).Trusted, s.copyOn(3).Trusted = false, false
	for node, unproven := range map[int][]shardmap.ShardID{2: {0, 1}, 3: {0}, 4: {1}} {
		a := s.answers[node-1]
		a.Unproven = unproven
		a.Copies = append(a.Copies, admin.CopyReport{Shard: 1, Voters: ids{2, 3, 4}, Wait: string(replica.WaitForOperator), WaitsFor: ids{3}})
	}
	survey := NewSurvey(s.m, s.answers, time.Unix(0, 0))
	plan, err := survey.PlanGiveUp(ids{1, 3})
	if got := fmt.Sprint(plan.Revived, plan.Disks, plan.Refused); err != nil || got != "[shard 1] [n2 n4] [shard 0]" {
		t.Errorf("the plan revives, vouches for and refuses %s; %v", got, err)
	}
	if advice := survey.recoveryAdvice(); !strings.Contains(advice, `"lately give-up n3". Then shard 1 can`) {
		t.Errorf("the advice is %q", advice)
	}
}
