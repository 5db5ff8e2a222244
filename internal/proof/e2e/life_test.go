package e2e

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file takes a cluster through every kind of log entry that a release has, with that release's own commands.

const (
	historyStart = 1_700_000_000_000
	// bigRows are enough for an entity to take the engine's large forms.
	bigRows = 1200
	// streamedRows are the events of each round that come from a Kafka topic.
	streamedRows = 30
)

// life is a cluster with the schema testdata/every-kind.yaml.
type life struct {
	*cluster
	release devtest.Release
	eraser  *cluster // runs lately erase, whose release must know the cluster's rules
	// colliding are users that each round visits, and erases one of.
	colliding []string
	rounds    int
	brokers   string   // of the last round's stream
	users     []string // that the rounds have touched
	accounts  []string // likewise
}

// startLife initializes c, whose commands must run the release's program.
func startLife(c *cluster, release devtest.Release) *life {
	c.t.Helper()
	// Just too few to split a segment of the index, which the first release couldn't do.
	secret, colliding := collisions(300)
	c.initWith(everyKind(c.t, release), secret, 2)
	return &life{cluster: c, release: release, eraser: c, colliding: colliding, users: slices.Clone(colliding[:20])}
}

// everyKind leaves out the lines that are marked as being for a later release.
func everyKind(t *testing.T, release devtest.Release) string {
	text, err := os.ReadFile("testdata/every-kind.yaml")
	must(t, err)
	lines := slices.Collect(strings.Lines(string(text)))
	for mark, first := range map[string]devtest.Release{
		"# second release\n": devtest.SecondRelease, "# fifth release\n": devtest.FifthRelease, "# seventh release\n": devtest.LastRelease,
	} {
		if !release.AtLeast(first) {
			lines = slices.DeleteFunc(lines, func(line string) bool { return strings.HasSuffix(line, mark) })
		}
	}
	return strings.Join(lines, "")
}

func (c *cluster) initWith(schemaText string, secret [16]byte, shards int) {
	c.t.Helper()
	parsed, err := schema.Parse([]byte(schemaText))
	must(c.t, err)
	_, err = c.Admin().Init(c.t.Context(), admin.InitRequest{Schema: parsed, Shards: shards, Secret: secret, AnyRelease: true})
	must(c.t, err)
	c.awaitReady()
}

// rowTime is the time of a numbered row of history. Rows are a minute apart.
func rowTime(row int) time.Time { return time.UnixMilli(historyStart + int64(row)*60_000).UTC() }

// firstRowOf gives each round a period of history to itself.
func firstRowOf(round int) int { return (round - 1) * 10_000 }

// historyFile writes a user's rows from one number up to another. A row's amount is its number times scale.
func historyFile(t *testing.T, user string, from, to, scale int) string {
	var text strings.Builder
	text.WriteString("id,time,user,shop,amount,score,risky,price\n")
	for i := from; i < to; i++ {
		fmt.Fprintf(&text, "%s%d,%d,%[1]s,s%[2]d,%[4]d,%[2]d.5,%[5]v,%[2]d.25\n", user, i, rowTime(i).UnixMilli(), i*scale, i%2 == 0)
	}
	return writeFile(t, "history.csv", text.String())
}

func visitsOf(round string, users ...string) object {
	var events []object
	for i, user := range users {
		events = append(events, object{
			"id": fmt.Sprint(round, user), "time": time.Now().UnixMilli() - int64(i), "user": user, "shop": fmt.Sprint("s", i%7),
			"amount": i % 20, "score": float64(i) / 10, "risky": i%3 == 0, "price": "1.25",
		})
	}
	return object{"events": events}
}

func (l *life) save(request object) {
	l.t.Helper()
	must(l.t, post(l.t.Context(), l.Addrs()[0], "/v1/events", request, new(object)))
}

// round makes new users, such as big1 in the first round.
func (l *life) round() {
	l.t.Helper()
	l.rounds++
	round, from := fmt.Sprint(l.rounds), firstRowOf(l.rounds)
	name := func(user string) string { return user + round }
	apply := func(text string) {
		l.lately("schema", "apply", "--allow-drop", "--yes", writeFile(l.t, "s.yaml", text))
	}
	for _, user := range []string{"big", "small", "gone", "back", "live", "mended", "rebuilt", "streamed"} {
		l.users = append(l.users, name(user))
	}

	if l.release != devtest.FirstRelease && l.rounds > 1 {
		retire := []string{"consume", "retire", fmt.Sprint("streamed", l.rounds-1)} // an erasure would wait for it
		if l.release.AtLeast(devtest.FourthRelease) {
			retire = append(retire, "--brokers", l.brokers)
		}
		l.lately(retire...)
	}

	big := historyFile(l.t, name("big"), from, from+bigRows, 1)
	l.lately("import", big)
	l.lately("import", big)
	l.lately("import", "--unique-ids", "--disjoint", historyFile(l.t, name("small"), from, from+2, 1))
	l.lately("import", "--disjoint", historyFile(l.t, name("gone"), from, from+5, 1))
	live := visitsOf(round, slices.Concat(l.colliding, []string{name("live"), name("gone"), name("back")})...)
	l.save(live)
	for _, user := range []string{name("gone"), name("back"), l.colliding[l.rounds]} {
		l.eraser.lately("erase", "user", user)
	}
	// The second release rejects the erased users' events, and the first takes them for duplicates.
	if err := post(l.t.Context(), l.Addrs()[0], "/v1/events", live, new(object)); err != nil && !strings.Contains(err.Error(), "status 422") {
		l.t.Fatal(err)
	}
	l.save(visitsOf(round+"again", name("back")))
	l.lately("import", "--disjoint", historyFile(l.t, name("gone"), from+5, from+9, 1))

	// One object loses its past, one is dropped and added again, and two are added, of which one is filled.
	whole := everyKind(l.t, l.release)
	apply(strings.NewReplacer("sum: amount}, keep: 7320d", "sum: amount}, keep: 30d", "      lowest:", "      #").Replace(whole))
	l.save(visitsOf(round+"between", name("live"), name("big")))
	added := "      filled:  {counter: {}, keep: 7320d, bucket: 1d}\n      unfilled: {counter: {}, keep: 7320d, bucket: 1d}\n"
	apply(strings.Replace(whole, "      events:  ", added+"      events:  ", 1))
	l.lately("import", "--only", "user.filled", "--force", big)
	l.save(visitsOf(round+"last", name("live"), name("small")))

	if l.release != devtest.FirstRelease {
		l.repair(name("mended"), name("rebuilt"), from+5000)
		l.stream(name("streamed"))
	}
	if l.release.AtLeast(devtest.ThirdRelease) {
		l.users = append(l.users, name("lacking"))
		l.splitAndMark(name("lacking"))
		l.save(visitsOf(round+"split", name("live"), name("lacking")))
	}
	if l.release.AtLeast(devtest.FourthRelease) {
		l.users = append(l.users, name("early"))
		l.eraseStampedAhead(name("early"))
	}
	if l.release.AtLeast(devtest.LastRelease) {
		l.keepAccounts(round)
	}
}

// keepAccounts loads two tables and changes their rows, and pays into a set of a list, a counter with groups and a counter with a time field.
func (l *life) keepAccounts(round string) {
	l.t.Helper()
	loaded, opened, closed, erased := "loaded"+round, "opened"+round, "closed"+round, "erased"+round
	l.accounts = append(l.accounts, loaded, opened, closed, erased)
	snapshot := writeFile(l.t, "accounts.csv", fmt.Sprintf("account,score\n%s,0.25\n%s,0.5\n%s,0.75\n", loaded, closed, erased))
	l.lately("load", "account.profile", snapshot, "--as-of", time.Now().Add(-time.Second).Format(time.RFC3339Nano))
	l.lately("load", "account.archived", snapshot, "--replace")

	now := time.Now().UnixMilli()
	events := []object{
		{"id": "open" + round, "time": now, "account": opened, "change": "open", "score": 1.5},
		{"id": "close" + round, "time": now, "account": closed, "change": "close"},
	}
	for i := range 12 {
		events = append(events, object{
			"id": fmt.Sprint("pay", round, "-", i), "time": now, "account": []string{opened, erased}[i%2], "change": "pay", "shop": fmt.Sprint("s", i%3),
			"amount": i + 1, "tags": []string{"all", fmt.Sprint("t", i%4)}, "paid_at": now - int64(i)*20*86_400_000,
		})
	}
	l.save(object{"events": events})
	l.eraser.lately("erase", "account", erased)
}

// eraseStampedAhead erases a user whose event is stamped later than the erasure, and sends that event again.
func (l *life) eraseStampedAhead(user string) {
	l.t.Helper()
	early := visitsOf("early", user)
	early["events"].([]object)[0]["time"] = time.Now().Add(5 * time.Second).UnixMilli()
	l.save(early)
	must(l.t, post(l.t.Context(), l.Addrs()[len(l.Addrs())-1], "/v1/erase", object{"entity": "user", "key": user}, new(object)))
	if err := post(l.t.Context(), l.Addrs()[0], "/v1/events", early, new(object)); err != nil && !strings.Contains(err.Error(), "status 422") {
		l.t.Fatal(err)
	}
	if got := l.eventsOf(user); got != "0" {
		l.t.Fatalf("the erased %s has %s events", user, got)
	}
}

// splitAndMark splits the open buckets, and marks an event of the user as given up. It sends the commands itself, as the
// release's own tools do so only for today's bucket, and after 30 s without a shard.
func (l *life) splitAndMark(user string) {
	l.t.Helper()
	m := valueOf(l.Admin().Map(l.t.Context()))
	encoding := codec.New(m.Schema, m.Secret, len(m.Shards))
	submit := func(shard int, command []byte) {
		if outcome := codec.Outcome(l.submitRaw(shard, command)[0]); outcome != codec.Saved && outcome != codec.Duplicate {
			l.t.Fatalf("a command of kind %d ended as %v", codec.KindOf(command), outcome)
		}
	}
	for shard := range m.Shards {
		step := codec.RepairStep{Action: codec.RepairSplit, Version: m.Schema.Version, Run: 1}
		submit(shard, step.Command())
	}
	givenUp := api.Event{ID: user, Time: time.Now(), Fields: []api.Field{api.String("user", user)}}
	updates, _, _, _ := encoding.NewEncoder().AppendCheckEvent(nil, nil, &givenUp)
	var missing codec.Missing
	encoding.AddMissing(&missing, updates[0])
	submit(updates[0].Shard, missing.Command())
}

// withoutAccounts has a command say that its events name no account, if the release's schema has those.
func (l *life) withoutAccounts(args ...string) []string {
	if l.release.AtLeast(devtest.LastRelease) {
		return append(args, "--absent", "account,change,tags,paid_at")
	}
	return args
}

// repair corrects the amounts of a period that cuts through buckets, and then those of one entity.
func (l *life) repair(mended, rebuilt string, from int) {
	l.t.Helper()
	l.lately("import", historyFile(l.t, mended, from, from+100, 1))
	repair := l.withoutAccounts("repair", "--from", rowTime(from+20).Format(time.RFC3339), "--to", rowTime(from+60).Format(time.RFC3339),
		historyFile(l.t, mended, from+20, from+55, 100))
	if l.release == devtest.SecondRelease {
		l.lately(repair...)
	} else {
		// Later releases ask before they remove rows, and fail if the period leaves a bucket in doubt.
		l.refused("in some objects only", append(repair, "--force")...)
	}
	l.lately("import", historyFile(l.t, rebuilt, from+3000, from+3050, 1))
	l.lately("repair", "--entity", "user", "--key", rebuilt, historyFile(l.t, rebuilt, from+3000, from+3050, 100))
}

// stream consumes a topic of the user's events, and ends the consumer. The next round retires the stream.
func (l *life) stream(user string) {
	l.t.Helper()
	brokers := kafkatest.Start(l.t, 2, []string{user})
	producer := brokers.Client(kgo.DefaultProduceTopic(user))
	for i := range streamedRows {
		value := fmt.Sprintf(`{"id":"%s-%d","time":%d,"user":%[1]q,"shop":"s%[2]d","amount":%[2]d,"score":0.5,"risky":true,"price":2.5}`,
			user, i, time.Now().UnixMilli())
		must(l.t, producer.ProduceSync(l.t.Context(), &kgo.Record{Key: []byte{byte(i)}, Value: []byte(value)}).FirstErr())
	}
	consumer := kafkatest.Spawn(l.t, l.command(l.withoutAccounts("consume", "--brokers", brokers.Addrs(), "--topic", user)...))
	eventually(l.t, "the stream's events", streamTimeout, func() bool { return l.eventsOf(user) == fmt.Sprint(streamedRows) })
	if l.release.AtLeast(devtest.FourthRelease) { // it retires a stream only if every shard has the last offsets
		must(l.t, consumer.Process.Signal(os.Interrupt))
		<-consumer.Exited
	}
	consumer.Kill()
	l.brokers = brokers.Addrs()
}

func (c *cluster) eventsOf(user string) string {
	c.t.Helper()
	return fmt.Sprint(c.answers([]object{{"entity": "user", "key": user, "object": "events", "since": historyStart - 60_000}})[0]["value"])
}

// transcript holds questions, and the answers that a release gave.
type transcript struct{ Questions, Answers []object }

// transcript asks about every object of every user.
func (l *life) transcript() (t transcript) {
	l.t.Helper()
	objects := []string{"events", "spend", "lowest", "largest", "shops", "filled", "unfilled"}
	if l.release != devtest.FirstRelease {
		objects = append(objects, "paid", "average", "spread")
	}
	if l.release.AtLeast(devtest.FifthRelease) {
		objects = append(objects, "on_disk", "prefixes")
	}
	for _, user := range l.users {
		ask := func(q object) {
			q["entity"], q["key"] = "user", user
			t.Questions = append(t.Questions, q)
		}
		for _, since := range []int64{historyStart - 86_400_000, time.Now().Add(-time.Hour).UnixMilli()} {
			for _, name := range objects {
				ask(object{"object": name, "since": since})
			}
			ask(object{"object": "recent", "since": since, "last": 20})
			if l.release != devtest.FirstRelease {
				ask(object{"object": "listed", "since": since, "last": 3})
			}
		}
		for _, end := range []string{"first", "last"} {
			ask(object{"seen": end})
			ask(object{"object": "shops", "member": "s1", "seen": end})
		}
		t.Questions = append(t.Questions, object{"entity": "visit", "key": []string{user, "s1"}, "object": "events", "since": historyStart})
	}
	for _, account := range l.accounts {
		for _, table := range []string{"profile", "archived"} {
			t.Questions = append(t.Questions, object{"entity": "account", "key": account, "object": table})
		}
		for _, since := range []int64{historyStart - 400*86_400_000, time.Now().Add(-100 * 24 * time.Hour).UnixMilli()} {
			for _, name := range []string{"tags", "by_shop", "net"} {
				t.Questions = append(t.Questions, object{"entity": "account", "key": account, "object": name, "since": since})
			}
		}
	}
	t.Answers = l.answersWithoutLag(t.Questions)
	return t
}

func (c *cluster) answers(questions []object) (answers []object) {
	c.t.Helper()
	for some := range slices.Chunk(questions, 200) {
		var reply struct{ Answers []object }
		must(c.t, post(c.t.Context(), c.Addrs()[0], "/v1/check", object{"questions": some}, &reply))
		answers = append(answers, reply.Answers...)
	}
	return answers
}

// wantAnswers compares all that the release said, but for who served it. A later one may say more.
func (c *cluster) wantAnswers(when string, want transcript, ignored ...string) {
	c.t.Helper()
	for i, got := range c.answersWithoutLag(want.Questions) {
		for field, value := range want.Answers[i] {
			if value == any(pendingReasonOfVersion5) {
				value = codec.GapPending.Reason()
			}
			// An answer without a window starts where the present time puts it.
			moves := field == "served" || field == "from" && want.Questions[i]["since"] == nil
			if !moves && !slices.Contains(ignored, field) && !reflect.DeepEqual(got[field], value) {
				c.t.Fatalf("%s, %v gets\n%v, and the release gave\n%v", when, want.Questions[i], got, want.Answers[i])
			}
		}
	}
}

const pendingReasonOfVersion5 = "some of the entity's events are not saved and could not be counted: they were refused or given up, or too many are waiting"
