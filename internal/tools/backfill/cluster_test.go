package backfill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
)

var (
	noon      = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC).UnixMilli()
	secret    = [16]byte{7}
	errKilled = api.Errorf(api.CodeInvalid, "the command was killed")
)

// cluster is real shards behind a made-up log and clock. Each shard has two copies, which must agree.
type cluster struct {
	t       testing.TB
	random  *rand.Rand
	now     int64
	codec   *codec.Codec
	pool    *engine.Pool
	copies  [][2]*engine.Shard // the first is the primary
	disks   *disks
	index   uint64
	catalog *catalog.State
	lineage uint64 // of the catalog

	doubledAt uint64 // the index after the last doubling

	batchBytes int  // of jobs, if not 0
	hasCountry bool // files have a column that the first schema lacks

	unsteady    bool // requests meet failovers and lost replies
	lives       int  // if positive, the job is killed at that command
	countsSteps bool // lives and onSubmit also go by the steps around an import's chunks
	onSubmit    func()
	onCommand   func(command []byte)
	onQuery     func(query []byte)
	onApply     func(shard int, command []byte)
	submitting  int // the shard of the command for which onSubmit is called
}

func newCluster(t testing.TB, seed uint64, rules codec.Rules, schemaText string) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: noon, pool: engine.NewSeededPool([32]byte{byte(seed)})}
	c.disks = &disks{timing: rand.New(rand.NewPCG(seed, 2))}
	c.pool.UseSmallFiles(16 << 10)
	c.copies = make([][2]*engine.Shard, 3)
	for i := range c.copies {
		c.copies[i] = [2]*engine.Shard{c.newShard(i), c.newShard(i)}
	}
	t.Cleanup(c.close)
	c.everywhere(codec.SetRules(rules))
	c.useSchema(c.parse(schemaText))
	c.startCatalog(nil)
	return c
}

func (c *cluster) close() {
	for _, copies := range c.copies {
		copies[0].Close()
		copies[1].Close()
	}
}

func (c *cluster) newShard(number int) *engine.Shard {
	held := engine.NewShard(c.pool, secret, number, len(c.copies))
	held.UseDisk(c.disks)
	return held
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) parse(text string) *schema.Schema {
	s, err := schema.Parse([]byte(text))
	c.must(err)
	return s
}

func (c *cluster) useSchema(s *schema.Schema) {
	c.codec = codec.New(s, secret, len(c.copies))
	c.everywhere(codec.SetSchema(s))
}

func (c *cluster) evolve(text string) {
	next, _, err := schema.Evolve(c.codec.Schema(), c.parse(text), true)
	c.must(err)
	if c.Map().Rules >= codec.RulesV4 && next != c.codec.Schema() {
		next.RememberFields(c.codec.Schema())
	}
	c.useSchema(next)
	c.propose(catalog.Command{Schema: next})
	if c.Map().Rules >= codec.RulesV4 {
		c.everywhere(codec.SchemaInForce(next.Version))
	}
}

func (c *cluster) everywhere(command []byte) {
	c.t.Helper()
	for shard := range c.copies {
		if outcome := c.apply(shard, command)[0]; !outcome.OK() {
			c.t.Fatalf("%v: %v", codec.KindOf(command), outcome)
		}
	}
}

func (c *cluster) apply(shard int, command []byte) []codec.Outcome {
	c.t.Helper()
	c.must(codec.Validate(command))
	if c.index++; c.onApply != nil {
		c.onApply(shard, c.commandFor(shard, c.copies[shard][0], command))
	}
	var jobs []engine.Job
	for _, held := range c.copies[shard] {
		jobs = append(jobs, engine.Job{Shard: held, Index: c.index, Stamp: c.now, Data: codec.AppendCommand(nil, c.commandFor(shard, held, command))})
		if c.disks.timing.IntN(4) == 0 {
			c.merge(held, true)
		}
	}
	new(engine.Applier).Apply(jobs)
	if !slices.Equal(jobs[0].Outcomes, jobs[1].Outcomes) {
		c.t.Fatalf("one copy says %v, and the other %v", jobs[0].Outcomes, jobs[1].Outcomes)
	}
	return jobs[0].Outcomes
}

func pagesOf(s *engine.Shard) (pages [][]byte) {
	snapshot := s.Snapshot()
	defer snapshot.Close()
	for done := false; !done; {
		var page []byte
		page, done = snapshot.Next(nil)
		pages = append(pages, page)
	}
	return pages
}

// failOver promotes a shard's secondary, which has been swept. The old primary comes back from its checkpoint.
func (c *cluster) failOver(shard int) {
	c.t.Helper()
	old, promoted, loaded := c.copies[shard][0], c.copies[shard][1], c.newShard(shard)
	for promoted.Sweep() {
	}
	for _, page := range pagesOf(old) {
		c.must(loaded.Load(page))
	}
	c.must(loaded.FinishLoad())
	if loaded.Digest() != promoted.Digest() {
		c.t.Fatalf("the copies of shard %d differ", shard)
	}
	old.Close()
	c.copies[shard] = [2]*engine.Shard{promoted, loaded}
}

type backup struct {
	began int64
	pages [][][]byte
	jobs  []admin.Job
}

func (c *cluster) backUp() backup {
	b := backup{began: c.now, jobs: c.jobs()}
	if mark, missing := admin.MissingRecoveryMark(c.Map(), b.jobs); missing {
		b.jobs = append(b.jobs, mark)
	}
	for _, copies := range c.copies {
		b.pages = append(b.pages, c.pagesOf(copies[0]))
	}
	return b
}

func (c *cluster) restore(b backup) {
	c.everywhere(codec.RestoreBegin())
	for shard, pages := range b.pages {
		for number, page := range pages {
			c.apply(shard, codec.RestorePage(uint64(number), page))
		}
	}
	c.everywhere(codec.RestoreEnd())
	c.startCatalog(append(slices.Clip(b.jobs), admin.RestoreMark(fmt.Append(nil, b.began), time.UnixMilli(b.began))))
}

// recoverFrom has a shard go on from an old copy. The catalog keeps what it has.
func (c *cluster) recoverFrom(shard int, pages [][]byte) {
	c.goBackTo(shard, pages)
	c.apply(shard, codec.AcceptLoss())
}

func (c *cluster) goBackTo(shard int, pages [][]byte) {
	for i, lost := range c.copies[shard] {
		lost.Close()
		c.copies[shard][i] = c.newShard(shard)
		for _, page := range pages {
			c.must(c.copies[shard][i].Load(page))
		}
		c.must(c.copies[shard][i].FinishLoad())
	}
}

func (c *cluster) vouch(streams ...string) {
	_, err := c.jobOn("", Options{}).vouch(c.t.Context(), streams...)
	c.must(err)
}

func (c *cluster) Codec() *codec.Codec { return c.codec }

func (c *cluster) Map() *shardmap.Map {
	return &shardmap.Map{Forks: make(shardmap.Forks, c.lineage), Rules: c.copies[0][0].Rules()}
}

func (c *cluster) Refresh(context.Context) error { return nil }

func (c *cluster) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	if ctx.Err() != nil { // or the other shards would still get a command after one had refused it, or after a kill
		return nil, ctx.Err()
	}
	if c.onCommand != nil {
		c.onCommand(command)
	}
	if codec.KindOf(command) == codec.KindImportStep && !c.countsSteps {
		return c.apply(shard, command), nil
	}
	if c.onSubmit != nil {
		c.submitting = shard
		c.onSubmit()
	}
	if codec.KindOf(command) == codec.KindAdvanceStream && c.Map().Rules < codec.RulesV4 {
		command = withoutSchemaVersion(command)
	}
	outcomes := c.apply(shard, command)
	c.lives--
	if c.lives == 0 {
		c.lives = 1
		return nil, errKilled
	}
	if c.unsteady && c.random.IntN(8) == 0 { // the reply is lost with the primary, and the client tries again
		c.failOver(shard)
		outcomes = c.apply(shard, command)
	}
	return outcomes, nil
}

// withoutSchemaVersion gives a stream's advance the form that logs from before RulesV4 have.
func withoutSchemaVersion(advance []byte) []byte {
	var progress codec.Progress
	progress.Parse(advance[1:], 0)
	progress.Schema = 0
	return new(codec.Builder).AppendStream(nil, &progress)
}

func (c *cluster) Query(_ context.Context, shard int, query []byte) ([]byte, error) {
	if c.lives == 1 {
		return nil, errKilled
	}
	if c.onQuery != nil {
		c.onQuery(query)
	}
	answer, _, err := c.copies[shard][0].Read(nil, query, c.now)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalid, "%v", err)
	}
	return answer, nil
}

func (c *cluster) startCatalog(jobs []admin.Job) {
	group := shardmap.Shard{Want: []shardmap.NodeID{1}, Have: []shardmap.NodeID{1}}
	c.catalog = catalog.New()
	c.propose(catalog.Command{Adopt: &shardmap.Map{
		Version: 1, Rules: codec.NewestRules, Schema: c.codec.Schema(), Shards: []shardmap.Shard{group}, Catalog: group, Restoring: true,
		Nodes: []shardmap.Node{{ID: 1, Name: "n1", Addr: "n1:1", State: shardmap.Active}},
	}})
	c.must((&follow.JobCopier{To: c}).CopyJobs(c.t.Context(), jobs))
	c.propose(catalog.Command{FinishRestore: true})
}

func (c *cluster) propose(command catalog.Command) catalog.Reply {
	reply, err := catalog.ParseReply(c.catalog.Apply(command.Encode(), c.now))
	c.must(err)
	if reply.Err != nil {
		c.t.Fatal(reply.Err)
	}
	return reply
}

func (c *cluster) jobs() []admin.Job { return c.catalog.Jobs() }

func (c *cluster) Jobs(context.Context) ([]admin.Job, error) { return c.jobs(), nil }

func (c *cluster) Job(_ context.Context, job admin.Job) (admin.Job, error) {
	return *c.propose(catalog.Command{Job: &job}).Job, nil
}

// payment is an event, and a row of a file. Its device and shop may be empty.
type payment struct {
	id                 string
	time               int64
	card, device, shop string
	amount             int64
}

func (p payment) event() api.Event {
	return api.Event{ID: p.id, Time: time.UnixMilli(p.time), Fields: []api.Field{
		api.String("card", p.card), api.String("device", p.device), api.String("shop", p.shop), api.Int("amount", p.amount),
	}}
}

func csvOf(payments []payment) string {
	var text strings.Builder
	text.WriteString("id,time,card,device,shop,amount\n")
	for _, p := range payments {
		fmt.Fprintf(&text, "%s,%d,%s,%s,%s,%d\n", p.id, p.time, p.card, p.device, p.shop, p.amount)
	}
	return text.String()
}

func (c *cluster) jobOn(text string, options Options) *Job {
	c.mayDouble()
	j := NewJob(c, c, []ingest.Source{{Name: "file", Data: strings.NewReader(text), Size: int64(len(text))}}, options)
	j.atOnce = 1
	j.sleep = c.sleep
	j.batchBytes = cmp.Or(c.batchBytes, j.batchBytes)
	return j
}

func (c *cluster) sleep(_ context.Context, pause time.Duration) bool {
	c.pass(pause.Milliseconds())
	return true
}

func (c *cluster) job(payments []payment) *Job {
	if c.hasCountry {
		return c.jobOn(csvWithCountry(payments), Options{Mapping: ingest.Mapping{Nullable: []string{"device", "shop"}}})
	}
	return c.jobOn(csvOf(payments), Options{})
}

// send sends events as one batch to each shard, live or as a chunk of the API, and returns all their outcomes.
func (c *cluster) send(encoder *codec.Encoder, payments ...payment) (outcomes []codec.Outcome) {
	builders := make([]codec.Builder, len(c.copies))
	for i := range builders {
		builders[i].Reset(encoder)
	}
	for _, p := range payments {
		event := p.event()
		updates, _, _, err := encoder.Append(nil, nil, &event)
		if err != nil {
			c.t.Fatal(err)
		}
		for _, u := range updates {
			builders[u.Shard].Add(u.Data)
		}
	}
	for shard := range builders {
		if builders[shard].Len() > 0 {
			outcomes = append(outcomes, c.apply(shard, builders[shard].AppendTo(nil))...)
		}
	}
	return outcomes
}

func (c *cluster) live(payments ...payment) []codec.Outcome {
	return c.send(c.codec.NewEncoder(), payments...)
}

func (c *cluster) chunk(imported api.Import, payments ...payment) []codec.Outcome {
	return c.send(c.chunkEncoder(imported, payments...), payments...)
}

// chunkEncoder looks up the payments' erased keys, as the API does before it sends a chunk.
func (c *cluster) chunkEncoder(imported api.Import, payments ...payment) *codec.Encoder {
	for _, p := range payments {
		imported.Events = append(imported.Events, p.event())
	}
	chunk, err := c.codec.NewChunk(&imported)
	if err != nil {
		c.t.Fatal(err)
	}
	if c.Map().Rules >= codec.RulesV6 {
		erased, _, err := c.eraser().FindKeysIn(c.t.Context(), imported.Events)
		c.must(err)
		chunk.SetErasedKeys(erased)
	}
	return chunk.NewEncoder()
}

// loadChunk imports payments as one chunk, which shards of any rules take.
func (c *cluster) loadChunk(payments []payment) {
	c.send(c.chunkEncoder(api.Import{Job: "chunk"}, payments...), payments...)
}

// erase erases a key up to the present. Under earlier rules it does so as the first releases' API did, with no search.
func (c *cluster) erase(entity, key string) {
	if c.Map().Rules >= codec.RulesV5 {
		c.eraseBy(requestNow(entity, key))
		return
	}
	encoded, err := c.codec.Key(entity, []string{key})
	if err != nil {
		c.t.Fatal(err)
	}
	c.apply(c.codec.ShardOfKey(encoded), append([]byte{byte(codec.KindErase)}, encoded...))
}

// pass lets time go by, with an entry in each shard's log.
func (c *cluster) pass(millis int64) {
	c.now += millis
	c.everywhere(codec.SetSchema(c.codec.Schema()))
}

func (c *cluster) ask(q api.Question) api.Answer {
	c.t.Helper()
	var plan codec.Plan
	c.codec.Plan(&plan, []api.Question{q})
	if len(plan.Refused) > 0 {
		c.t.Fatalf("%+v: %v", q, plan.Refused[0].Err)
	}
	query, answers := &plan.Queries[0], make([]api.Answer, 1)
	data, _, err := c.copies[query.Shard][0].Read(nil, query.Data, c.now)
	c.must(err)
	if err := query.Decode(data, answers); err != nil {
		c.t.Fatal(err)
	}
	return answers[0]
}

// spell writes an answer's value.
func spell(a api.Answer) string {
	switch a.Kind {
	case api.AnswerItems:
		var items []string
		for item := range a.Items.All() {
			items = append(items, item.Get("amount").String()+item.Get("shop").Text())
		}
		return strings.Join(items, " ")
	case api.AnswerTime:
		return fmt.Sprint(a.Time.UnixMilli())
	case api.AnswerNone:
		return "none"
	default:
		return a.Number().String()
	}
}

// want checks a card's answer. A trailing ? means that it is incomplete.
func (c *cluster) want(card, object string, window int64, want any) {
	c.t.Helper()
	c.wantOf(api.Question{Entity: "card", Key: card, Object: object, Window: time.Duration(window) * time.Millisecond}, want)
}

func (c *cluster) wantOf(q api.Question, want any) {
	c.t.Helper()
	answer := c.ask(q)
	got := spell(answer)
	if !answer.Complete {
		got += "?"
	}
	if got != fmt.Sprint(want) {
		c.t.Fatalf("%s %s %s%s in %v: got %s (%s), want %v", q.Entity, q.Key, q.Object, q.Seen, q.Window, got, answer.Reason, want)
	}
}

func (c *cluster) digests() (digests []uint64) {
	c.mayDouble()
	for _, copies := range c.copies {
		digests = append(digests, copies[0].Digest())
	}
	return digests
}

func repairOf(p codec.Period) Repair {
	return Repair{From: time.UnixMilli(p.From), To: time.UnixMilli(p.To)}
}
