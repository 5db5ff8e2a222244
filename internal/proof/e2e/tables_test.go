package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/oracle"
	"github.com/latelydb/lately/internal/tools/dev"
)

const blocklistSchema = `
fields: {type: string, card_id: string, reason: string, amount: int}
entities:
  card:
    key: card_id
    objects:
      spend:   {counter: {sum: amount}, where: {type: payment}, keep: 1h, bucket: 1s}
      blocked: {table: {fields: [reason], delete: {type: unblock}}, where: {type: [block, unblock]}}
      score:   {table: {fields: [amount]}, store: disk}
checks:
  now:    {block: {ask: card.blocked}}
  before: {block: {ask: card.blocked, exclude_event: true}}
`

func startWithTables(t *testing.T) *cluster {
	t.Parallel()
	return start(t, dev.Options{Schema: []byte(blocklistSchema)})
}

func versionIn(answer lately.Answer) oracle.Version {
	for item := range answer.Items.All() {
		return oracle.Version{Time: item.Time.UnixMilli(), Value: item.Get("reason").String()}
	}
	return oracle.Version{Deleted: true}
}

// rowOf spells a card's row without its time, and with a trailing ? if it is incomplete.
func (c *cluster) rowOf(table, card string) (text string) {
	answer := ask(c.t, c.client, lately.Question{Entity: "card", Key: card, Object: table})
	text = "none"
	for item := range answer.Items.All() {
		text = item.Fields[0].Value.String()
	}
	if !answer.Complete {
		text += "?"
	}
	return text
}

func (c *cluster) wantRows(table, want string, cards ...string) {
	c.t.Helper()
	for i, card := range cards {
		cards[i] = c.rowOf(table, card)
	}
	if got := strings.Join(cards, " "); got != want {
		c.t.Fatalf("the rows of %s are %q, want %q", table, got, want)
	}
}

// tableRace is callers that change and read a few cards' rows at once.
type tableRace struct {
	*cluster
	judge    *oracle.TableJudge
	lastTime atomic.Int64
	judged   atomic.Int64
}

const racedCards = 6

// nextTime gives each version a time of its own, as the judge needs.
func (r *tableRace) nextTime() int64 {
	for {
		if last, now := r.lastTime.Load(), time.Now().UnixMilli(); now <= last {
			time.Sleep(time.Millisecond)
		} else if r.lastTime.CompareAndSwap(last, now) {
			return now
		}
	}
}

// call changes a row inside a check, and tries until the change is acknowledged. Now and then it then sends it once more.
func (r *tableRace) call(ctx context.Context, random *rand.Rand) {
	card, kind := fmt.Sprint("c", random.IntN(racedCards)), "block"
	v := oracle.Version{Time: r.nextTime(), Value: fmt.Sprint("r", random.Uint32()), Deleted: random.IntN(4) == 0}
	if v.Deleted {
		kind = "unblock"
	}
	event := lately.Event{ID: fmt.Sprint(v.Time), Time: time.UnixMilli(v.Time), Fields: []lately.Field{
		lately.String("type", kind), lately.String("card_id", card), lately.String("reason", v.Value),
	}}
	check := lately.Check{Name: []string{"now", "before"}[random.IntN(2)], Event: &event, Save: []lately.SaveMode{lately.SaveFirst, lately.SaveAfter}[random.IntN(2)]}
	var excluded int64
	if check.Name == "before" {
		excluded = v.Time
	}
	r.judge.Sent(card, v)
	for tries := 1 + random.IntN(5)/4; tries > 0 && ctx.Err() == nil; {
		owed := r.judge.Owed(card, excluded)
		if excluded == 0 && v.Time > owed.Time {
			owed = v
		}
		result, err := r.client.Check(ctx, check)
		if err != nil {
			continue
		}
		tries--
		if result.Trusted() {
			r.verdict(r.judge.Judge(card, owed, versionIn(result.Answers[0]), excluded))
			r.judge.Acknowledged(card, v)
		}
	}
}

func (r *tableRace) verdict(err error) {
	if r.judged.Add(1); err != nil {
		r.t.Error(err)
	}
}

// load replaces the table with a snapshot that was taken before the command began, while the callers go on.
func (r *tableRace) load(round int) {
	asOf, text, versions := r.nextTime(), "card_id,reason\n", map[string]oracle.Version{}
	for i := range racedCards {
		card, v := fmt.Sprint("c", i), oracle.Version{Time: asOf, Value: fmt.Sprint("load", round), Deleted: (i+round)%2 == 0, Loaded: true}
		if !v.Deleted {
			text += card + "," + v.Value + "\n"
		}
		r.judge.Sent(card, v)
		versions[card] = v
	}
	r.lately("load", "card.blocked", writeFile(r.t, "blocked.csv", text), "--replace", "--as-of", fmt.Sprint(asOf))
	for card, v := range versions {
		r.judge.Acknowledged(card, v)
	}
}

func (r *tableRace) awaitVerdicts() {
	wanted := r.judged.Load() + 200
	eventually(r.t, "trusted answers", waitTimeout, func() bool { return r.judged.Load() >= wanted })
}

// raceCallers has eight callers repeat a call. stop waits for them.
func raceCallers(t *testing.T, call func(context.Context, *rand.Rand)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for caller := range uint64(8) {
		callers.Go(func() {
			for random := rand.New(rand.NewPCG(caller, 0)); ctx.Err() == nil; {
				call(ctx, random)
			}
		})
	}
	return func() {
		cancel()
		callers.Wait()
	}
}

func TestATableThroughRacesRetriesLoadsAndAFailover(t *testing.T) {
	r := &tableRace{cluster: startWithTables(t), judge: oracle.NewTableJudge()}
	stop := raceCallers(t, r.call)
	defer stop()
	r.load(0)
	r.awaitVerdicts()
	r.load(1)
	must(t, r.Kill(r.primaryOf("c0")))
	r.load(2)
	r.awaitVerdicts()
	stop()
	for i := range racedCards { // a check without an event counts no pending one, and this is saved after all of those
		r.record(lately.Event{ID: "last", Time: time.Now(), Fields: []lately.Field{lately.String("card_id", fmt.Sprint("c", i))}})
	}
	for round := 3; round < 5; round++ {
		for i := range racedCards {
			card := fmt.Sprint("c", i)
			r.verdict(r.judge.Judge(card, r.judge.Owed(card, 0), versionIn(ask(t, r.client, lately.Question{Entity: "card", Key: card, Object: "blocked"})), 0))
		}
		r.load(round)
	}
}

func TestATableThroughARepairAnErasureAndARestore(t *testing.T) {
	c := startWithTables(t)
	from := time.Now().Add(-40 * time.Minute).Truncate(time.Minute)
	at := func(minutes int64) int64 { return from.UnixMilli() + minutes*time.Minute.Milliseconds() }
	events := func(amount int, more string) string {
		return writeFile(t, "events.csv", fmt.Sprintf("id,time,type,card_id,reason,amount\np1,%d,payment,c1,,%d\nb1,%d,block,c4,late,\n%s", at(1), amount, at(7), more))
	}
	blocked, scores := writeFile(t, "blocked.csv", "card_id,reason\nc1,lost\nc2,lost\nc3,lost\n"), writeFile(t, "scores.csv", "card_id,amount\nc1,10\nc2,20\n")
	loadBoth := func() string {
		c.lately("load", "card.score", scores, "--replace", "--as-of", fmt.Sprint(at(5)))
		return c.lately("load", "card.blocked", blocked, "--replace", "--as-of", fmt.Sprint(at(5)))
	}
	if status := c.lately("status"); !strings.Contains(status, "Gap not_loaded of card.score") || !strings.Contains(status, "lately load card.score FILE...") {
		t.Errorf("before the first load, the status is:\n%s", status)
	}
	loadBoth()
	c.lately("import", events(3, ""))

	// The repair's files have none of the loaded rows, and bring two changes that the cluster had missed.
	missed := fmt.Sprintf("b2,%d,unblock,c1,,\nb3,%d,unblock,c3,,\n", at(4), at(6))
	c.lately("repair", "--from", fmt.Sprint(at(0)), "--to", fmt.Sprint(at(10)), events(300, missed))
	c.want("c1", "spend", 300, true)
	c.wantRows("blocked", "lost lost none late", "c1", "c2", "c3", "c4")
	c.wantRows("score", "10 20 none", "c1", "c2", "c3")

	c.lately("erase", "card", "c2")
	if out := loadBoth(); !strings.Contains(out, "2 rows loaded") || !strings.Contains(out, "Left out 1 row") {
		t.Errorf("after the erasure, the load said:\n%s", out)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", backup)
	must(t, c.Destroy())

	c = start(t, dev.Options{NoInit: true})
	c.restore(backup)
	c.client = dial(t, c.Addrs())
	c.wantRows("score", "10? none? none?", "c1", "c2", "c3")
	c.lately("vouch")
	c.wantRows("blocked", "lost? none? none? late?", "c1", "c2", "c3", "c4")
	c.wantRows("score", "10 none none", "c1", "c2", "c3")
	c.refused("a later snapshot", "load", "card.score", scores, "--as-of", fmt.Sprint(at(4)))
}

func TestARestoreToATimeUndoesALoadButNoErasureFromARow(t *testing.T) {
	t.Parallel()
	dir, key := filepath.Join(t.TempDir(), "archive"), archiveKeyFile(t, "a")
	c := start(t, dev.Options{Shards: 4, NodeArgs: archivingTo(dir, key), Schema: []byte(`
fields: {card_id: string, owner: string, tier: string}
entities:
  card:    {key: card_id, objects: {holder: {table: {fields: [owner, tier]}, store: disk}}}
  account: {key: owner, seen: {keep: 1d}}`)})
	c.awaitArchive()
	c.lately("record", "owner=a2")
	c.lately("load", "card.holder", writeFile(t, "good.csv", "card_id,owner,tier\nc1,a1,gold\nc2,a2,silver\n"), "--replace")
	c.awaitArchive()
	before := time.Now().Format(time.RFC3339Nano)
	c.lately("erase", "account", "a2")
	c.wantRows("holder", "a1 silver", "c1", "c2")
	c.lately("load", "card.holder", writeFile(t, "bad.csv", "card_id,owner,tier\nc3,a3,gold\n"), "--replace")
	c.wantRows("holder", "none none a3", "c1", "c2", "c3")
	c.awaitArchive()
	must(t, c.Destroy())

	c = start(t, dev.Options{NoInit: true, Nodes: 1})
	c.lately("restore", dir, "--archive-key", key, "--as-of", before)
	c.client = dial(t, c.Addrs())
	c.lately("vouch")
	c.wantRows("holder", "a1 silver none", "c1", "c2", "c3")
}

func TestThePageShowsATablesRow(t *testing.T) {
	b, c := openBrowser(t), start(t, dev.Options{Schema: []byte(blocklistSchema)})
	c.lately("record", "type=block", "card_id=c1", "reason=stolen")
	b.call("Page.navigate", params{"url": "http://" + c.Addrs()[0]}, nil)
	b.await("#gaps", "card.score")
	if got := askOnPage(b, "c1", "blocked", ""); got != "1 item" || !strings.Contains(b.text("#answer"), "stolen") {
		t.Errorf("the page shows %s", b.text("#answer"))
	}
}

func TestATopicSetsAndDeletesRows(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.consume("--carries", "type=block,unblock")
	s.sendValues(`{"id":"b1","time":NOW,"type":"block","card_id":"c1","reason":"lost"}`, `{"id":"b2","time":NOW,"type":"block","card_id":"c2","reason":"lost"}`,
		`{"id":"b3","time":NOW,"type":"unblock","card_id":"c1"}`, `{"id":"b4","time":NOW,"type":"block","card_id":"c2","reason":"stolen"}`)
	eventually(t, "the rows", streamTimeout, func() bool { return s.rowOf("blocked", "c2") == "stolen" && s.rowOf("blocked", "c1") == "none" })
	s.wantRows("blocked", "none", "c3")
}

func TestATopicOfChangeRecordsKeepsATable(t *testing.T) {
	t.Parallel()
	s := streamTo(start(t, dev.Options{Schema: []byte(`
fields: {type: string, card_id: string, reason: string, deleted: bool}
entities: {card: {key: card_id, objects: {blocked: {table: {fields: [reason], delete: {deleted: true}}, where: {type: listing}}}}}`)}))
	s.consume("--set", "type=listing", "--changes", "insert,update,delete", "--id-from", "card_id,__source_lsn", "--rename", "__source_ts_ms=time,__deleted=deleted")
	for i, change := range [][3]string{{"c", "c1", `"lost"`}, {"c", "c2", `"lost"`}, {"d", "c1", "null"}, {"u", "c2", `"stolen"`}} {
		value := fmt.Appendf(nil, `{"__op":%q,"card_id":%q,"reason":%s,"__deleted":"%v","__source_lsn":%d,"__source_ts_ms":NOW}`, change[0], change[1], change[2], change[0] == "d", 100+i)
		s.sendRecord(&kgo.Record{Key: fmt.Appendf(nil, `{"card_id":%q}`, change[1]), Value: value})
	}
	eventually(t, "the rows", streamTimeout, func() bool { return s.rowOf("blocked", "c2") == "stolen" && s.rowOf("blocked", "c1") == "none" })
}

func TestASkippedChangeOfARowFlagsItsTable(t *testing.T) {
	s := streamTo(startWithTables(t))
	s.consume()
	s.sendValues(`{"__op":"c","id":"b1","time":NOW,"type":"block","card_id":"c1","reason":"lost"}`)
	eventually(t, "the row", streamTimeout, func() bool { return s.rowOf("blocked", "c1") == "lost" })
	s.sendValues(`{"__op":"u","id":"b1","time":NOW,"type":"unblock","card_id":"c1"}`)
	eventually(t, "the flag", streamTimeout, func() bool { return s.rowOf("blocked", "c1") == "lost?" })
	s.want("c1", "spend", 0, true)
}

func (s *streamed) sendTombstone(key string) {
	must(s.t, s.producer.ProduceSync(s.t.Context(), &kgo.Record{Key: []byte(key)}).FirstErr())
}

func TestATombstoneDeletesARowOrFlagsItsTable(t *testing.T) {
	t.Parallel()
	awaitRow := func(s *streamed, card, want string) {
		eventually(s.t, card+"'s row "+want, streamTimeout, func() bool { return s.rowOf("blocked", card) == want })
	}
	t.Run("with its value", func(t *testing.T) {
		s := streamTo(startWithTables(t))
		const unblock = `--tombstone={"type": "unblock"}`
		s.refused("from outside the value", s.consumeArgs(unblock)...)
		s.consume(unblock, "--rename=kafka:key=card_id,kafka:timestamp=time", "--id-from=kafka:key,kafka:timestamp,type", "--verbatim=time,kafka:timestamp")
		s.sendRecord(&kgo.Record{Key: []byte("c1"), Value: []byte(`{"type":"block","reason":"lost"}`), Timestamp: time.Now().Add(-time.Millisecond)})
		awaitRow(s, "c1", "lost")
		s.sendTombstone("c1")
		awaitRow(s, "c1", "none")
	})
	t.Run("with no setting", func(t *testing.T) {
		s := streamTo(startWithTables(t))
		s.consume()
		s.sendValues(`{"id":"b1","time":NOW,"type":"block","card_id":"c1","reason":"lost"}`)
		awaitRow(s, "c1", "lost")
		s.sendTombstone("c1")
		awaitRow(s, "c1", "lost?")
		s.want("c1", "spend", 0, true)
	})
	t.Run("after its connector's delete", func(t *testing.T) {
		s := streamTo(startWithTables(t))
		s.consume("--changes=insert,update,delete", "--rename=__source_ts_ms=time")
		s.sendValues(`{"__op":"d","id":"b1","__source_ts_ms":NOW,"type":"unblock","card_id":"c1"}`)
		s.sendTombstone("c1")
		s.sendValues(`{"__op":"c","id":"b2","__source_ts_ms":NOW,"type":"block","card_id":"c2","reason":"lost"}`)
		awaitRow(s, "c2", "lost")
		awaitRow(s, "c1", "none")
	})
}
