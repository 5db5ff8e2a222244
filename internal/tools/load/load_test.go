package load

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const testSchema = `
fields: {type: string, account: string, email: string, segment: string, score: float, amount: int, domain: {derive: "lower(substring_index(email, '@', -1))"}}
require: [type]
entities:
  account:
    key: account
    objects:
      profile: {table: {fields: [segment, score]}}
      blocked: {table: {delete: {type: unblock}}, where: {type: [block, unblock]}}
      spend:   {counter: {sum: amount}, keep: 1d, bucket: 1h}
  domain:
    key: domain
    objects:
      denied: {table: {}, keep: 2d}
      owner:  {table: {fields: [account]}}
`

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// cluster is a few shards without a network. It applies each command twice, as a client does that has lost a reply.
type cluster struct {
	t      *testing.T
	codec  *codec.Codec
	shards []*engine.Shard

	mu       sync.Mutex
	applier  engine.Applier
	now      time.Time
	commands int
	lives    int               // unless 0, so many more commands get through
	before   func(command int) // unless nil, precedes each
	said     []string
}

var errKilled = api.Errorf(api.CodeInvalid, "killed")

func newCluster(t *testing.T) *cluster { return newClusterUnder(t, codec.NewestRules) }

func newClusterUnder(t *testing.T, rules codec.Rules) *cluster {
	s, err := schema.Parse([]byte(testSchema))
	if err != nil {
		t.Fatal(err)
	}
	c, pool := &cluster{t: t, codec: codec.New(s, [16]byte{}, 3), now: noon}, engine.NewPool()
	for i := range c.codec.Shards() {
		c.shards = append(c.shards, engine.NewShard(pool, [16]byte{}, i, c.codec.Shards()))
		t.Cleanup(c.shards[i].Close)
		c.apply(i, codec.SetRules(rules))
		c.apply(i, codec.SetSchema(s))
	}
	return c
}

func (c *cluster) apply(shard int, command []byte) []codec.Outcome {
	jobs := []engine.Job{{Shard: c.shards[shard], Index: c.shards[shard].Index() + 1, Stamp: c.now.UnixMilli(), Data: codec.AppendCommand(nil, command)}}
	c.applier.Apply(jobs)
	return jobs[0].Outcomes
}

func (c *cluster) Codec() *codec.Codec { return c.codec }

func (c *cluster) Map() *shardmap.Map {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &shardmap.Map{Schema: c.codec.Schema(), Rules: c.shards[0].Rules()}
}

func (c *cluster) Refresh(context.Context) error { return nil }

func (c *cluster) Submit(_ context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if step, _ := codec.ParseControl(command); step.LoadStep.Action == codec.LoadGoesOn { // beats come when they like, and so aren't counted
		if c.lives != 0 && c.commands >= c.lives {
			return nil, errKilled
		}
		return c.apply(shard, command), nil
	}
	if c.before != nil {
		c.before(c.commands + 1)
	}
	if c.commands++; c.lives != 0 && c.commands > c.lives {
		return nil, errKilled
	}
	c.apply(shard, command)
	return c.apply(shard, command), nil
}

func (c *cluster) Query(_ context.Context, shard int, query []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read(shard, query)
}

func (c *cluster) read(shard int, query []byte) ([]byte, error) {
	answer, _, err := c.shards[shard].Read(nil, query, c.now.UnixMilli())
	return answer, err
}

func source(name, text string) ingest.Source {
	return ingest.Source{Name: name, Data: strings.NewReader(text), Size: int64(len(text))}
}

func (c *cluster) run(job Job, files ...string) (Report, error) {
	c.said, c.commands, job.Cluster = nil, 0, c
	for i, text := range files {
		job.Sources = append(job.Sources, source(fmt.Sprint("file", i), text))
	}
	job.OnBadRow = func(file string, line int, cause error) {
		c.said = append(c.said, fmt.Sprintf("%s: line %d: %v", file, line, cause))
	}
	return job.Run(c.t.Context())
}

func (c *cluster) load(job Job, files ...string) Report {
	c.t.Helper()
	report, err := c.run(job, files...)
	if err != nil {
		c.t.Fatal(err, c.said)
	}
	return report
}

// row spells a key's row, with a trailing ? if it is incomplete.
func (c *cluster) row(table, key string) (text string) {
	entity, object, _ := strings.Cut(table, ".")
	var plan codec.Plan
	c.codec.Plan(&plan, []api.Question{{Entity: entity, Key: key, Object: object}})
	query, answers := &plan.Queries[0], make([]api.Answer, 1)
	data, err := c.read(query.Shard, query.Data)
	if err != nil || query.Decode(data, answers) != nil {
		c.t.Fatal(err)
	}
	text = "none"
	for item := range answers[0].Items.Scan {
		text = "row"
		for _, f := range item.Fields {
			text += " " + f.Value.String()
		}
	}
	if !answers[0].Complete {
		text += "?"
	}
	return text
}

func (c *cluster) want(table, key, want string) {
	c.t.Helper()
	if got := c.row(table, key); got != want {
		c.t.Errorf("%s of %s is %q, want %q", table, key, got, want)
	}
}

const (
	profile  = "account.profile"
	profiles = "account,segment,score\na1,retail,0.5\na2,vip,\n"
)

func TestASnapshotNeedsOnlyItsKeyAndFields(t *testing.T) {
	for name, file := range map[string]string{
		"other columns": "id,time,amount,Account,segment,score\n7,never,much,a1,retail,0.5\n",
		"JSON":          `{"account": "a1", "segment": "retail", "score": 0.5, "time": {}}`,
		"a title":       "Profiles of Monday\n\naccount;segment;score\na1;retail;0.5\n",
		"joined files":  profiles + profiles,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.load(Job{Table: profile}, file)
			c.want(profile, "a1", "row retail 0.5")
			c.want(profile, "account", "none")
		})
	}
}

func TestAListOfKeysHasOneColumn(t *testing.T) {
	c := newCluster(t)
	if report := c.load(Job{Table: "domain.denied"}, "email\r\nx@Spam.example\r\n\r\ny@spam.example\r\n"); report.Keys != 1 || !report.AsOf.Equal(noon) {
		t.Errorf("the report is %+v", report)
	}
	c.want("domain.denied", "spam.example", "row")
	c.now = noon.Add(49 * time.Hour)
	c.want("domain.denied", "spam.example", "none")
}

func TestARefusedLoadChangesNothing(t *testing.T) {
	renamed := func(column, field string) Snapshot {
		return Snapshot{Mapping: ingest.Mapping{Rename: map[string]string{column: field}}}
	}
	for _, test := range []struct {
		job   Job
		files []string
		want  string
	}{
		{Job{Table: "account.spend"}, []string{profiles}, `no table "account.spend"; it has account.profile, account.blocked, domain.denied`},
		{Job{Table: profile}, []string{profiles + "a3,vip,high\n"}, "file0: line 4: score: "},
		{Job{Table: profile}, []string{profiles + ",vip,1\n"}, "file0: line 4: "},
		{Job{Table: profile}, []string{profiles + "a3," + strings.Repeat("x", 2000) + ",1\n"}, "file0: line 4: segment: has over 1024 bytes"},
		{Job{Table: profile}, []string{profiles, "", "account,segment,score\na9,vip,1\na2,vip,1\n"}, "file2: line 3: has the key of line 3 of file0, with other values"},
		{Job{Table: profile}, []string{"id,segment,score\na1,vip,1\n"}, "--rename COLUMN=account"},
		{Job{Table: profile}, []string{"account,segment,scores\na1,vip,1\n"}, "--rename scores=score"},
		{Job{Table: profile}, []string{"a0,vip,1\n" + profiles}, "line 1 looks like a row"},
		{Job{Table: profile, Snapshot: renamed("score", "amount")}, []string{profiles}, `neither the table nor its key has a field "amount"`},
		{Job{Table: profile, Snapshot: renamed("score", "time")}, []string{profiles}, "no ID, time or kind of change"},
		{Job{Table: profile, Replace: true}, []string{"account,segment,score\n"}, "--replace would empty account.profile"},
		{Job{Table: "domain.denied"}, []string{""}, "would count as complete and empty"},
		{Job{Table: profile, AsOf: noon.Add(time.Minute)}, []string{profiles}, "in the future"},
		{Job{Table: profile, AsOf: noon.Add(-time.Hour)}, []string{profiles}, "a later snapshot, as of 2027-01-05T12:00:00Z, has replaced"},
		{Job{Table: "domain.denied", AsOf: noon.Add(-3 * api.Day)}, []string{"email\nx@y\n"}, "have expired"},
		{Job{Table: "domain.denied"}, []string{"x@y\nz@y\n"}, "needs a header line"},
		{Job{Table: "account.blocked", AsOf: noon}, []string{"account,type\na1,block\na2,unblock\n"}, "line 3: meets the table's `delete`"},
		{Job{Table: "account.blocked"}, []string{profiles}, "give --as-of"},
	} {
		c := newCluster(t)
		c.load(Job{Table: profile, Replace: true}, profiles)
		_, err := c.run(test.job, test.files...)
		if said := fmt.Sprint(err, c.said); err == nil || !strings.Contains(said, test.want) || c.commands > 0 {
			t.Errorf("after %d commands it said %s, want %q", c.commands, said, test.want)
		}
	}
}

func manyProfiles(from, to int, segment string) string {
	var text strings.Builder
	text.WriteString("account,segment,score\n")
	for i := from; i < to; i++ {
		fmt.Fprintf(&text, "a%d,%s,1\n", i, segment)
	}
	return text.String()
}

func TestALoadThatIsKilledAtAnyCommandIsFlaggedUntilItIsRunAgain(t *testing.T) {
	const keys = 6000
	monday, tuesday, job := manyProfiles(0, keys/2, "old"), manyProfiles(keys/4, keys, "new"), Job{Table: profile, Replace: true}
	rightOn := func(key int, isTuesday bool) string {
		switch {
		case isTuesday && key >= keys/4:
			return "row new 1"
		case !isTuesday && key < keys/2:
			return "row old 1"
		}
		return "none"
	}
	for lives := 1; ; lives++ {
		c := newCluster(t)
		c.load(job, monday)
		c.now, c.lives = noon.Add(api.Day), lives
		_, err := c.run(job, tuesday)
		if err == nil {
			if lives < 10 {
				t.Errorf("the load has only %d commands", lives)
			}
			return
		}
		if _, isUnfinished := errors.AsType[UnfinishedError](err); !isUnfinished {
			t.Fatal(err)
		}
		c.now, c.lives = c.now.Add(codec.LoadSilence+time.Millisecond), 0
		// Rows are sent only once every shard has begun.
		hasBegunEverywhere := lives > len(c.shards)
		for key := 0; key < keys; key += 37 {
			if got := c.row(profile, fmt.Sprint("a", key)); !strings.HasSuffix(got, "?") && got != rightOn(key, hasBegunEverywhere) {
				t.Fatalf("after %d commands, a%d has the trusted answer %q", lives, key, got)
			}
		}
		if _, err := c.run(Job{Table: profile}, profiles); err == nil || !strings.Contains(err.Error(), "has not ended") {
			t.Fatalf("after %d commands, a load of other rows gives %v", lives, err)
		}
		c.load(job, tuesday)
		for key := 0; key < keys; key += 37 {
			c.want(profile, fmt.Sprint("a", key), rightOn(key, true))
		}
	}
}

func TestTheSameRowsInAnotherOrderFinishALoad(t *testing.T) {
	c := newCluster(t)
	c.lives = 4
	if _, err := c.run(Job{Table: profile}, profiles); err == nil {
		t.Fatal("the load has ended")
	}
	c.lives = 0
	c.load(Job{Table: profile}, "score,segment,account\n,vip,a2\n", "account,segment,score\na1,retail,0.50\n")
	c.want(profile, "a3", "none")
}

func (c *cluster) evolve(text string) {
	c.t.Helper()
	parsed, err := schema.Parse([]byte(text))
	if err != nil {
		c.t.Fatal(err)
	}
	next, _, err := schema.Evolve(c.codec.Schema(), parsed, true)
	if err != nil {
		c.t.Fatal(err)
	}
	c.codec = codec.New(next, [16]byte{}, len(c.shards))
	for i := range c.shards {
		c.apply(i, codec.SetSchema(next))
	}
}

func TestASnapshotThatIsCutShortReplacesNothing(t *testing.T) {
	c, job := newCluster(t), Job{Table: profile, Replace: true}
	c.load(job, manyProfiles(0, 3000, "old"))
	c.load(Job{Table: profile}, profiles)
	if _, err := c.run(job, manyProfiles(0, 2600, "new")); err == nil || !strings.Contains(err.Error(), "2600 rows, and the last snapshot of account.profile had 3000") {
		t.Errorf("the load gives %v", err)
	}
	c.want(profile, "a2999", "row old 1")
	c.load(job, manyProfiles(0, 2800, "new"))
	c.load(Job{Table: profile, Replace: true, Force: true}, manyProfiles(0, 50, "new"))
	c.load(job, profiles)
}

func (c *cluster) wantRefusal(want string, job Job, files ...string) {
	c.t.Helper()
	if _, err := c.run(job, files...); err == nil || !strings.Contains(err.Error(), want) || c.commands > 0 {
		c.t.Errorf("after %d commands the load gives %v, want %q", c.commands, err, want)
	}
}

func TestASnapshotThatEndsInMidRowReplacesNothing(t *testing.T) {
	const cut = profiles + "a3,vip,0.9" // of 0.93
	c, job := newCluster(t), Job{Table: profile, Replace: true}
	c.load(job, profiles)
	c.wantRefusal("in mid-row", job, cut, profiles)
	c.wantRefusal("in mid-row", Job{Table: profile}, cut)
	c.load(job, `{"account": "a1", "segment": "vip", "score": 1}`)

	// Some exports never write the last line break.
	c = newCluster(t)
	c.load(job, cut)
	c.load(job, cut)
	c.load(Job{Table: profile}, cut)
}

func TestAStatedNumberOfRowsDecidesWhetherASnapshotIsWhole(t *testing.T) {
	stating := func(rows int) Job { return Job{Table: profile, Replace: true, Snapshot: Snapshot{Rows: rows}} }
	c := newCluster(t)
	c.load(stating(3000), manyProfiles(0, 1000, "old"), manyProfiles(1000, 3000, "old"))
	c.wantRefusal("have 2999 rows, and --rows says 3000", stating(3000), manyProfiles(0, 2999, "new"))
	c.load(stating(50), manyProfiles(0, 50, "new"))
}

func TestASnapshotWhoseNamesListAnotherFileReplacesNothing(t *testing.T) {
	of := func(names ...string) Job {
		job := Job{Table: profile, Replace: true}
		for _, name := range names {
			job.Sources = append(job.Sources, source(name, profiles))
		}
		return job
	}
	c := newCluster(t)
	c.wantRefusal("there are 3 files, and you have given 2", of("out/p-00000-of-00003.csv", "out/p-00002-of-00003.csv", "out/p-00002-of-00003.csv"))
	c.load(of("eu-09-of-02.csv", "eu-10-of-02.csv", "us-01-of-01.csv", "run-01-of-09/p.csv", "week-1-of-2027.csv"))
}

func (c *cluster) erase(account string) {
	key, _ := c.codec.Key("account", []string{account})
	drop := codec.Erasure{Version: c.codec.Schema().Version, Action: codec.DropEntity, Time: c.now.UnixMilli(), Key: key}
	if outcomes := c.apply(c.codec.ShardOfKey(key), drop.Command()); !outcomes[0].OK() {
		c.t.Fatal(outcomes)
	}
}

func TestAnExportOfUnknownAgeBringsNoErasedKeyBack(t *testing.T) {
	c, job := newCluster(t), Job{Table: profile, Replace: true}
	c.load(job, profiles)
	c.now = noon.Add(time.Hour)
	c.erase("a1")
	c.now = noon.Add(2 * time.Hour)
	c.wantRefusal("1 row with a key that has been erased", job, profiles)
	if report := c.load(Job{Table: profile, AsOf: noon.Add(time.Minute)}, profiles); report.Erased != 1 {
		t.Errorf("the report is %+v", report)
	}
	c.load(job, manyProfiles(2, 9, "new"))
	c.wantRefusal("has been erased", job, profiles)
	c.want(profile, "a1", "none")

	c.load(Job{Table: profile, AsOf: c.now}, profiles)
	c.want(profile, "a1", "row retail 0.5")
}

// overflowBlocklists stands for so many erasures of accounts that the blocklists have dropped all earlier ones.
func (c *cluster) overflowBlocklists() {
	account := c.codec.Schema().Entities[0]
	for round := range uint64(2) {
		blocking := codec.Blocking{Version: c.codec.Schema().Version, Reference: codec.Reference{Entity: account.ID, Fields: account.Key}}
		for i := range uint64(codec.MaxBlocked) {
			blocking.Add(codec.AllEvents, (round*codec.MaxBlocked+i+1)<<8, c.now.UnixMilli())
		}
		for shard := range c.shards {
			if outcomes := c.apply(shard, blocking.Command()); !outcomes[0].OK() {
				c.t.Fatal(outcomes)
			}
		}
		c.now = c.now.Add(time.Hour)
	}
}

func TestAnExportOfUnknownAgeBringsNoKeyBackThatHasLeftTheBlocklists(t *testing.T) {
	const before, after = "email,account\nx@a.example,a1\ny@b.example,a2\n", "email,account\ny@b.example,a2\n"
	c, job := newCluster(t), Job{Table: "domain.owner", Replace: true}
	c.erase("a1")
	c.overflowBlocklists()
	c.load(Job{Table: job.Table, Replace: true, AsOf: c.now}, after)
	c.wantRefusal("has been erased", job, before)
	c.overflowBlocklists()
	c.load(job, after)
	c.want(job.Table, "b.example", "row a2")
}

// slowCluster takes half a minute for each command with rows.
type slowCluster struct {
	*cluster
	meanwhile func()
}

func (c slowCluster) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	for i := 0; i < 30 && codec.KindOf(command) == codec.KindImport; i++ {
		time.Sleep(time.Second)
		c.mu.Lock()
		c.now = c.now.Add(time.Second)
		c.meanwhile()
		c.mu.Unlock()
	}
	return c.cluster.Submit(ctx, shard, command)
}

func TestASlowLoadFlagsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.load(Job{Table: profile}, profiles)
		c.now = noon.Add(api.Day)
		slow := slowCluster{c, func() { c.want(profile, "a2", "row vip") }}
		job := Job{Table: profile, Cluster: slow, Snapshot: Snapshot{Sources: []ingest.Source{source("file", manyProfiles(1, 2, "new"))}}}
		if _, err := job.Run(t.Context()); err != nil || c.now.Before(noon.Add(api.Day+codec.LoadSilence)) {
			t.Errorf("at %v, the load gives %v", c.now, err)
		}
	})
}

func TestALoadThatFailsFlagsItsKeysAtOnce(t *testing.T) {
	c, job := newCluster(t), Job{Table: profile, Replace: true}
	c.load(job, profiles)
	c.now, c.lives = noon.Add(api.Day), 1+len(c.shards)
	c.before = func(command int) {
		if command > 2+len(c.shards) { // only the one command with rows fails
			c.lives = 0
		}
	}
	if _, err := c.run(job, manyProfiles(1, 2, "new")); !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	c.want(profile, "a1", "row retail 0.5?")
	c.load(job, manyProfiles(1, 2, "new"))
	c.want(profile, "a2", "none")
}

func TestALoadOutlastsAChangeOfTheSchema(t *testing.T) {
	for at := 1; at <= 8; at++ {
		c := newCluster(t)
		c.before = func(command int) {
			if command == at {
				c.now = noon.Add(time.Minute)
				c.evolve(strings.Replace(testSchema, "amount: int", "amount: int, more: int", 1))
			}
		}
		if report := c.load(Job{Table: profile}, profiles); !report.AsOf.Equal(noon) || c.codec.Schema().Version != 2 {
			t.Errorf("the report is %+v", report)
		}
		c.want(profile, "a1", "row retail 0.5")
		c.want(profile, "a3", "none")
	}
}

func TestALoadSaysThatItsSnapshotIsOlderThanItsTable(t *testing.T) {
	c := newCluster(t)
	c.evolve(strings.Replace(testSchema, "blocked:", "frozen:", 1))
	if report := c.load(Job{Table: "account.frozen", AsOf: noon.Add(-time.Hour), Replace: true}, profiles); report.Lacks != (codec.Period{From: noon.Add(-time.Hour).UnixMilli(), To: noon.UnixMilli()}) {
		t.Errorf("the report is %+v", report)
	}
	c.want("account.frozen", "a3", "none?")
	if report := c.load(Job{Table: "account.frozen", AsOf: noon, Replace: true}, profiles); !report.Lacks.Empty() {
		t.Errorf("the report is %+v", report)
	}
	c.want("account.frozen", "a3", "none")
}

func TestASnapshotMayBeParquet(t *testing.T) {
	type row struct {
		Account int64    `parquet:"account"`
		Segment string   `parquet:"segment,dict"`
		Score   *float32 `parquet:"score"`
	}
	var file strings.Builder
	if err := parquet.Write(&file, []row{{4021, "retail", new(float32(0.93))}, {4022, "vip", nil}}); err != nil {
		t.Fatal(err)
	}
	c := newCluster(t)
	c.load(Job{Table: profile}, file.String())
	c.want(profile, "4021", "row retail 0.93")
	c.want(profile, "4022", "row vip")
}

func TestARowThatMeetsDeleteByAnEmptyValueIsRefused(t *testing.T) {
	for _, deletion := range []string{"{segment: {not: blocked}}", "{segment: {exists: false}}", "{domain: {exists: false}}"} {
		c := newCluster(t)
		c.evolve(strings.Replace(testSchema, "spend: ", "frozen: {table: {delete: "+deletion+"}, where: {type: change}}\n      spend: ", 1))
		job := Job{Table: "account.frozen", AsOf: noon, Replace: true}
		for _, file := range []string{
			"account,segment,email\na1,blocked,a@b\na2,,\n",
			`{"account": "a2"}` + "\n" + `{"account": "a1", "segment": "blocked", "email": "a@b"}`,
			`{"account": "a2", "segment": null, "email": null}`,
		} {
			if c.wantRefusal("1 bad row", job, "account\na3\n", file); !strings.Contains(fmt.Sprint(c.said), "meets the table's `delete`") {
				t.Errorf("with %s, the load of %q said %v", deletion, file, c.said)
			}
		}
		c.load(job, "account\na3\n") // a list of keys says nothing of those fields
		c.want(job.Table, "a3", "row")
	}
}
