//go:build real

package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/servers"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// shop is a database that a cluster follows by the recipes of docs/databases.md.
type shop struct {
	*cluster
	db      *servers.Database
	connect *servers.Connect
	brokers string
	page    string
	dir     string
	random  *rand.Rand

	consumers  map[string]*kafkatest.Process // by the heading of their recipe
	fences     int
	isImported bool // the payments' history, so that their IDs may change
}

const (
	shopCards = 30
	serialKey = "ALTER TABLE blocks DROP CONSTRAINT blocks_pkey, ADD UNIQUE (card_id), ADD id serial PRIMARY KEY"
)

// block returns the first block of a language under a heading of the page.
func (s *shop) block(heading, language string) string {
	_, section, _ := strings.Cut(s.page, "# "+heading+"\n")
	found := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(section)
	if found == nil {
		s.t.Fatalf("the page has no %s under %q", language, heading)
	}
	return found[1]
}

// recipe returns the consumer's command under a heading, and those that follow it.
func (s *shop) recipe(heading string) (consumer, rest string) {
	consumer, rest, _ = strings.Cut(strings.NewReplacer("kafka:9092", s.brokers, "shop.public.", s.db.Name+".public.").Replace(s.block(heading, "sh")), " &\n")
	return consumer, rest
}

func (s *shop) shell(script string) *exec.Cmd {
	cmd := commandOf(s.t, "bash", s.Addrs(), "-ec", script)
	cmd.Dir, cmd.Env = s.dir, append(append(cmd.Env, s.db.Env()...), "PATH="+filepath.Dir(devtest.Binary(s.t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	return cmd
}

// startConsumer kills the recipe's consumer, if it has one, and starts another.
func (s *shop) startConsumer(heading string) {
	if earlier := s.consumers[heading]; earlier != nil {
		earlier.Kill()
	}
	consumer, _ := s.recipe(heading)
	s.consumers[heading] = kafkatest.Spawn(s.t, s.shell("exec "+consumer))
}

func (s *shop) export(heading string) {
	s.t.Helper()
	_, rest := s.recipe(heading)
	if out, err := s.shell(rest).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", rest, err, out)
	}
}

func (s *shop) card() string { return fmt.Sprintf("'%d'", s.random.IntN(shopCards)+1) }

// statement returns a change of either table. None fails, whatever the tables hold.
func (s *shop) statement() string {
	card, other, reason := s.card(), s.card(), []string{"NULL", "'lost'", "'stolen'", "'test'"}[s.random.IntN(4)]
	device := []string{"NULL", fmt.Sprintf("md5('%d')::uuid", s.random.IntN(5))}[s.random.IntN(2)]
	block := fmt.Sprintf("INSERT INTO blocks VALUES (%s, %s) ON CONFLICT (card_id) DO UPDATE SET reason = excluded.reason;", card, reason)
	unblock := fmt.Sprintf("DELETE FROM blocks WHERE card_id = %s;", card)
	changes := []string{
		block, block, unblock, block + unblock, unblock + block, block + unblock + block,
		fmt.Sprintf("UPDATE blocks SET card_id = %s WHERE card_id = %s AND NOT EXISTS (SELECT FROM blocks WHERE card_id = %[1]s);", other, card),
		fmt.Sprintf("DELETE FROM blocks WHERE card_id IN ('31', '32');\nCOPY blocks (card_id, reason) FROM STDIN CSV;\n31,%s\n32,copied\n\\.", strings.Trim(reason, "'NUL")),
		fmt.Sprintf("INSERT INTO payments (card_id, device_id, amount) VALUES (%s, %s, %d / 100.0);", card, device, s.random.IntN(1e6)),
		fmt.Sprintf("INSERT INTO payments (card_id, amount) VALUES (%s, -3036.89);", card), // whose base64 is +123
		"COPY payments (card_id, amount) FROM STDIN CSV;\n" + strings.Repeat(strings.Trim(card, "'")+",9.50\n", 5) + `\.`,
	}
	if s.isImported {
		changes = append(changes, fmt.Sprintf("UPDATE payments SET id = id + 1000000 WHERE id = %d;", s.random.IntN(2000)))
	}
	return changes[s.random.IntN(len(changes))] + "\n"
}

// transactions returns so many, each of which reads a row's last version only once an earlier one has committed.
func (s *shop) transactions(n int) (script string) {
	for range n {
		script += "BEGIN; LOCK blocks IN SHARE ROW EXCLUSIVE MODE;\n" + s.statement() + s.statement() + []string{"COMMIT;\n", "ROLLBACK;\n"}[s.random.IntN(10)/9]
	}
	return script
}

// change runs two sessions at once, inside a transaction that began before them and commits after them. meanwhile runs beside them.
func (s *shop) change(meanwhile func()) {
	long := s.db.Psql(s.t)
	input, output := valueOf(long.StdinPipe()), valueOf(long.StdoutPipe())
	must(s.t, long.Start())
	valueOf(fmt.Fprintf(input, "BEGIN; INSERT INTO payments (card_id, amount) VALUES (%s, 1) RETURNING id;\n", s.card()))
	valueOf(bufio.NewReader(output).ReadString('\n'))
	sessions := []*exec.Cmd{s.db.Psql(s.t), s.db.Psql(s.t)}
	for _, session := range sessions {
		session.Stdin, session.Stderr = strings.NewReader(s.transactions(150)), os.Stderr
		must(s.t, session.Start())
	}
	meanwhile()
	for _, session := range sessions {
		must(s.t, session.Wait())
	}
	valueOf(io.WriteString(input, s.statement()+s.statement()+"COMMIT;\n"))
	must(s.t, input.Close())
	must(s.t, long.Wait())
}

func (s *shop) ask(card, object string) lately.Answer {
	return ask(s.t, s.client, lately.Question{Entity: "card", Key: card, Object: object, Window: 30 * 24 * time.Hour})
}

// answers spells what the cluster has for each card as truth does, with a ? after each answer that is flagged.
func (s *shop) answers(object string) string {
	var lines []string
	for card := 1; card <= shopCards+2; card++ {
		answer := s.ask(fmt.Sprint(card), object)
		text := fmt.Sprint(answer.Value)
		switch object {
		case "spend":
			text = fmt.Sprintf("%.2f", float64(answer.Value)/100)
		case "blocked":
			text = "none"
			for item := range answer.Items.All() {
				text = item.Get("reason").Text()
			}
		}
		if !answer.Complete {
			text += "?"
		}
		lines = append(lines, fmt.Sprint(card, "|", text))
	}
	return strings.Join(lines, " ")
}

func (s *shop) truth(object string) string {
	value := map[string]string{
		"spend":   "SELECT coalesce(sum(amount), 0.00) FROM payments WHERE card_id::text = n::text",
		"devices": "SELECT count(DISTINCT device_id) FROM payments WHERE card_id::text = n::text",
		"blocked": "SELECT coalesce((SELECT coalesce(reason, '') FROM blocks WHERE card_id::text = n::text), 'none')",
	}[object]
	return strings.ReplaceAll(s.db.SQL(s.t, fmt.Sprintf("SELECT n, (%s) FROM generate_series(1, %d) n", value, shopCards+2)), "\n", " ")
}

// catchUp returns once the cluster has all that the database has committed, or a consumer has stopped. It sends rows to each partition.
func (s *shop) catchUp() {
	s.t.Helper()
	const keys = 20
	s.fences++
	s.db.SQL(s.t, fmt.Sprintf("INSERT INTO blocks SELECT 1000 * %d + n, 'fence' FROM generate_series(1, %d) n;"+
		"INSERT INTO payments (card_id, amount) SELECT 'f%[1]d', 1 FROM generate_series(1, %d)", s.fences, keys))
	for n := 1; n <= keys; n++ {
		eventually(s.t, "the last changes", streamTimeout, func() bool {
			return s.hasStopped() || s.ask(fmt.Sprint("f", s.fences), "spend").Value >= 100*keys && strings.HasPrefix(s.rowOf("blocked", fmt.Sprint(1000*s.fences+n)), "fence")
		})
	}
	began := time.Now()
	for card := 1; card <= shopCards+2; card++ {
		for _, object := range []string{"spend", "blocked"} {
			eventually(s.t, "the streams to catch up", streamTimeout, func() bool {
				asked := time.Now()
				lag := s.ask(fmt.Sprint(card), object).Served.StreamLag
				return s.hasStopped() || lag > 0 && asked.Add(-lag).After(began)
			})
		}
	}
}

func (s *shop) hasStopped() bool {
	for _, consumer := range s.consumers {
		select {
		case <-consumer.Exited:
			return true
		default:
		}
	}
	return false
}

// wantTruth fails unless every answer is right and complete.
func (s *shop) wantTruth(when string, objects ...string) {
	s.t.Helper()
	for _, object := range objects {
		if got, want := s.answers(object), s.truth(object); got != want || s.hasStopped() {
			s.t.Fatalf("%s, %s is\n%s\nand the database has\n%s\n%s", when, object, got, want, s.lately("status"))
		}
	}
}

// countFlaggedErrors fails if an answer is wrong and complete.
func (s *shop) countFlaggedErrors(when, object string) (flagged int) {
	s.t.Helper()
	got, want := strings.Fields(s.answers(object)), strings.Fields(s.truth(object))
	for i := range got {
		if value, isFlagged := strings.CutSuffix(got[i], "?"); value != want[i] && !isFlagged {
			s.t.Fatalf("%s, %s has %s, and the database %s", when, object, got[i], want[i])
		} else if value != want[i] {
			flagged++
		}
	}
	return flagged
}

// wantFlags fails unless some answers of each object are out of date, and all of those are flagged.
func (s *shop) wantFlags(when string, objects ...string) {
	s.t.Helper()
	for _, object := range objects {
		if s.countFlaggedErrors(when, object) == 0 {
			s.t.Fatalf("%s, no answer of %s is out of date", when, object)
		}
	}
}

// loadAfterFlag waits for the second in which the table was flagged to end.
func (s *shop) loadAfterFlag() {
	time.Sleep(time.Second)
	s.export("A table")
}

func startShop(t *testing.T, name string, seed uint64, partitions int32) *shop {
	s := &shop{cluster: &cluster{t: t}, page: readPage(t, "docs/databases.md"), dir: t.TempDir(), random: rand.New(rand.NewPCG(seed, 1)), consumers: map[string]*kafkatest.Process{}}
	s.db, s.connect = sharedDatabase(t, name)
	kafka := sharedKafka(t)
	s.brokers, s.cluster = kafka.Bootstrap(), start(t, dev.Options{Schema: []byte(s.block("Following a database", "yaml"))})
	for _, topic := range []string{"payments", "blocks", "rejected"} {
		kafka.CreateTopic(t, name+".public."+topic, partitions, nil)
	}
	s.page = strings.ReplaceAll(s.page, "--dead-letter rejected", "--dead-letter shop.public.rejected")
	s.db.SQL(t, s.block("Following a database", "sql"))
	return s
}

func (s *shop) follow(more servers.Settings) {
	must(s.t, json.Unmarshal([]byte(s.block("The connector", "json")), &more))
	s.connect.Follow(s.t, s.db, more)
}

func TestRealDatabaseIsFollowedByTheManualsRecipes(t *testing.T) {
	for seed, variant := range []struct {
		name, change string
		settings     servers.Settings
	}{
		{name: "shop", settings: servers.Settings{}},
		{"shop_of_keys", "ALTER TABLE blocks REPLICA IDENTITY DEFAULT", servers.Settings{}},
		{"shop_of_serials", serialKey, servers.Settings{"message.key.columns": "public.blocks:card_id"}},
	} {
		t.Run(variant.name, func(t *testing.T) {
			t.Parallel()
			s, all := startShop(t, variant.name, uint64(seed), 3), []string{"spend", "devices", "blocked"}
			s.db.SQL(t, variant.change+";"+s.transactions(100)+"UPDATE payments SET created_at = now() - id % 500 * interval '1 hour';")

			s.change(func() {})
			s.follow(variant.settings)
			s.change(func() {
				s.startConsumer("Payments")
				s.startConsumer("A table")
			})
			s.catchUp()
			s.change(func() {
				s.export("Payments")
				s.loadAfterFlag()
			})
			s.catchUp()
			s.wantTruth("after the first exports", all...)
			s.isImported = true

			s.change(func() { s.export("A table") })
			s.change(func() { must(t, s.connect.Call(http.MethodPost, "/connectors/"+s.db.Name+"/tasks/0/restart", nil)) })
			s.change(func() { s.startConsumer("A table") })
			s.change(func() { s.restart(s.primaryOf("1")) })
			s.catchUp()
			s.wantTruth("after a nightly load and some restarts", all...)

			s.db.SQL(t, "TRUNCATE blocks")
			s.catchUp()
			s.wantFlags("after a TRUNCATE", "blocked")
			s.loadAfterFlag()
			s.wantTruth("after the load that follows it", all...)

			must(t, s.connect.Call(http.MethodPut, "/connectors/"+s.db.Name+"/stop", nil))
			eventually(t, "the connector to let go of its slot", streamTimeout, func() bool {
				return s.db.SQL(t, "SELECT pg_drop_replication_slot(slot_name), 1 FROM pg_replication_slots WHERE NOT active AND slot_name = current_database()") != ""
			})
			s.change(func() {})
			must(t, s.connect.Call(http.MethodPut, "/connectors/"+s.db.Name+"/resume", nil))
			s.connect.AwaitStreaming(t, s.db)
			s.catchUp()
			s.wantFlags("after a lost slot", "spend", "blocked")
			s.loadAfterFlag()
			s.wantTruth("after the load that follows it", "blocked")
		})
	}
}

func TestRealDatabaseThatDepartsFromTheRecipeGivesNoWrongAnswer(t *testing.T) {
	for seed, variant := range []struct {
		name, change string
		partitions   int32
		cure         string
	}{
		{"shop_of_zeros", serialKey + ", ALTER card_id TYPE bigint USING 0, REPLICA IDENTITY DEFAULT", 1, "REPLICA IDENTITY FULL"},
		{"shop_of_split_keys", serialKey, 3, "message.key.columns"},
	} {
		t.Run(variant.name, func(t *testing.T) {
			t.Parallel()
			s := startShop(t, variant.name, uint64(seed), variant.partitions)
			s.db.SQL(t, variant.change)
			s.follow(servers.Settings{})
			s.startConsumer("Payments")
			s.startConsumer("A table")
			s.catchUp()
			// Without updates, only what a delete says can be wrong.
			for card := 1; card <= shopCards; card++ {
				block, unblock := fmt.Sprintf("INSERT INTO blocks VALUES ('%d', 'lost');", card), fmt.Sprintf("DELETE FROM blocks WHERE card_id = '%d';", card)
				s.db.SQL(t, block+"BEGIN;"+unblock+[]string{"", block, block + unblock, block + unblock + block}[s.random.IntN(4)]+"COMMIT;")
			}
			s.catchUp()
			if !s.hasStopped() {
				s.countFlaggedErrors("at the end", "blocked")
			}
			if log := s.consumers["A table"].Log(); !strings.Contains(log, variant.cure) {
				t.Errorf("the consumer doesn't name %s", variant.cure)
			}
		})
	}
}
