package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// collisions returns a secret, and users whose keys all have one hash in the first release's index. That hash ends
// with a product, of which one factor is the key's last 16 bytes but 8, masked by a number that the secret gives.
func collisions(n int) (secret [16]byte, users []string) {
	plain := regexp.MustCompile(`^[0-9A-Za-z]{8}$`)
	var mask []byte
	for try := uint64(1); !plain.Match(mask); try++ {
		binary.LittleEndian.PutUint64(secret[:], try)
		hasher := codec.NewHasher(secret)
		mask = binary.LittleEndian.AppendUint64(mask[:0], hasher.Sum64([]byte("\x00each")))
	}
	for i := range n {
		users = append(users, fmt.Sprintf("u%s%08d", mask, i))
	}
	return secret, users
}

func everyKind(t *testing.T) string {
	text, err := os.ReadFile("testdata/every-kind.yaml")
	must(t, err)
	return string(text)
}

func (c *cluster) initEveryKind(secret [16]byte, shards int) {
	c.t.Helper()
	parsed, err := schema.Parse([]byte(everyKind(c.t)))
	must(c.t, err)
	_, err = c.Admin().Init(c.t.Context(), admin.InitRequest{Schema: parsed, Shards: shards, Secret: secret})
	must(c.t, err)
	c.awaitReady()
}

func visitsOf(round string, users ...string) object {
	var events []object
	for i, user := range users {
		events = append(events, object{
			"id": fmt.Sprint(round, user), "time": time.Now().UnixMilli() - int64(i), "user": user, "shop": fmt.Sprint("s", i%7),
			"amount": i % 20, "score": float64(i) / 10, "risky": i%3 == 0,
		})
	}
	return object{"events": events}
}

// life takes the first release through every kind of entry, and returns the users that it touched.
func (c *cluster) life(round string, colliding []string, from int) []string {
	c.t.Helper()
	name := func(user string) string { return user + round }
	file := func(user string, rows int) string {
		return writeFile(c.t, "h.csv", sampleHistory(name(user), from, from+rows))
	}
	save := func(request object) { must(c.t, post(c.t.Context(), c.Addrs()[0], "/v1/events", request, new(object))) }
	apply := func(text string) {
		c.lately("schema", "apply", "--allow-drop", "--yes", writeFile(c.t, "s.yaml", text))
	}

	big := file("big", 2000)
	c.lately("import", big)
	c.lately("import", big)
	c.lately("import", "--unique-ids", "--disjoint", file("small", 2))
	c.lately("import", file("gone", 5))
	live := visitsOf(round, slices.Concat(colliding, []string{name("live"), name("gone"), name("back")})...)
	save(live)
	for _, user := range []string{name("gone"), name("back"), colliding[from%len(colliding)]} {
		c.lately("erase", "user", user)
	}
	save(live)
	save(visitsOf(round+"again", name("back")))
	c.lately("import", file("gone", 9))

	// One object loses its past, one is dropped and added again, and two are added, of which one is filled.
	whole := everyKind(c.t)
	apply(strings.NewReplacer("sum: amount}, keep: 7320d", "sum: amount}, keep: 30d", "      lowest:", "      #").Replace(whole))
	save(visitsOf(round+"between", name("live"), name("big")))
	added := "      filled:  {counter: {}, keep: 7320d, bucket: 1d}\n      unfilled: {counter: {}, keep: 7320d, bucket: 1d}\n"
	apply(strings.Replace(whole, "      events:  ", added+"      events:  ", 1))
	c.lately("import", "--only", "user.filled", big)
	save(visitsOf(round+"last", name("live"), name("small")))
	return []string{name("big"), name("small"), name("gone"), name("back"), name("live")}
}

func questionsAbout(users []string) (questions []object) {
	for _, user := range users {
		ask := func(q object) {
			q["entity"], q["key"] = "user", user
			questions = append(questions, q)
		}
		for _, since := range []int64{sampleStart - 86_400_000, time.Now().Add(-time.Hour).UnixMilli()} {
			for _, name := range []string{"events", "spend", "lowest", "largest", "shops", "filled", "unfilled"} {
				ask(object{"object": name, "since": since})
			}
			ask(object{"object": "recent", "since": since, "last": 20})
		}
		for _, end := range []string{"first", "last"} {
			ask(object{"seen": end})
			ask(object{"object": "shops", "member": "s1", "seen": end})
		}
		questions = append(questions, object{"entity": "visit", "key": []string{user, "s1"}, "object": "events", "since": sampleStart})
	}
	return questions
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

// wantAnswers compares all that the first release said, but for who served it. A later one may say more.
func (c *cluster) wantAnswers(when string, questions, want []object, ignored ...string) {
	c.t.Helper()
	for i, got := range c.answers(questions) {
		for field, value := range want[i] {
			// An answer without a window starts where the present time puts it.
			moves := field == "served" || field == "from" && questions[i]["since"] == nil
			if !moves && !slices.Contains(ignored, field) && !reflect.DeepEqual(got[field], value) {
				c.t.Fatalf("%s, %v gets\n%v, and the first release gave\n%v", when, questions[i], got, want[i])
			}
		}
	}
}

func TestTheFirstReleasesDataGivesTheSameAnswers(t *testing.T) {
	first, present := released(t), devtest.Binary(t)
	var quickCheckpoints atomic.Bool
	old := startEmpty(t, first, dev.Options{NodeArgs: func(int) []string {
		if quickCheckpoints.Load() {
			return []string{"--erase-within", "1s"}
		}
		return nil
	}})
	c := old.using(present)
	checkpoint := func() {
		quickCheckpoints.Store(true)
		c.restart(0, 1, 2)
		time.Sleep(2 * time.Second)
		quickCheckpoints.Store(false)
		c.restart(0, 1, 2)
	}
	// Just too few to split a segment of the index, which the first release couldn't do.
	secret, colliding := collisions(300)
	old.initEveryKind(secret, 2)

	// The backup is taken first, as it leaves checkpoints, and the second round is to be in the log alone.
	users := slices.Concat(old.life("A", colliding, 0), colliding[:40])
	backup, backupQuestions := filepath.Join(t.TempDir(), "backup"), questionsAbout(users)
	old.lately("backup", backup)
	backupAnswers := c.answers(backupQuestions)
	checkpoint()
	users = append(users, old.life("B", colliding, 3001)...)
	questions := questionsAbout(users)
	want := c.answers(questions)
	if got := fmt.Sprint(want[0]["value"]); got != "2001" {
		t.Fatalf("the first release counted %s of 2001 events", got)
	}

	// While one node stays behind, the cluster keeps the first rules.
	for i := range 3 {
		must(t, c.Kill(i))
	}
	for i, program := range []string{present, present, first} {
		c.run(i, program)
	}
	c.awaitReady()
	c.wantAnswers("after the replay", questions, want)
	c.wantEqualCopies()

	c.run(2, present)
	c.awaitNewestRules()
	c.wantAnswers("after the switch", questions, want)
	c.restart(0, 1, 2)
	c.wantAnswers("after a replay of the switch", questions, want)
	checkpoint()
	c.wantAnswers("from new checkpoints", questions, want)
	c.wantEqualCopies()

	restored := startEmpty(t, present, dev.Options{Nodes: 1})
	restored.lately("restore", backup)
	restored.wantAnswers("after a restore", backupQuestions, backupAnswers, "complete", "reason")
	if rules := restored.status().Rules; rules != codec.NewestRules {
		t.Errorf("the restored cluster has rules %d", rules)
	}
}

func TestAnEntryThatKilledTheFirstReleaseApplies(t *testing.T) {
	first, present := released(t), devtest.Binary(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs a limit on a process's memory")
	}
	limited := func(program string) string {
		path := writeFile(t, "limited", fmt.Sprintf("#!/bin/sh\nulimit -d 1000000 && exec '%s' \"$@\"\n", program))
		must(t, os.Chmod(path, 0o700))
		return path
	}
	c := startEmpty(t, limited(first), dev.Options{Nodes: 1})
	secret, users := collisions(1000)
	c.initEveryKind(secret, 1)

	// It is sent once only, so whatever counts later comes from the log.
	body, err := json.Marshal(visitsOf("", users...))
	must(t, err)
	if status, _, _ := postOnce(t.Context(), "http://"+c.Addrs()[0]+"/v1/events", body); status == http.StatusOK || c.awaitExit(0) == nil {
		t.Fatal("the first release survived the keys")
	}

	c.run(0, limited(present))
	c.awaitReady()
	var questions []object
	for _, user := range users {
		questions = append(questions, object{"entity": "user", "key": user, "object": "events", "window": "1h"})
	}
	for i, answer := range c.answers(questions) {
		if fmt.Sprint(answer["value"]) != "1" {
			t.Fatalf("%s has %v, want 1 event", users[i], answer)
		}
	}
}
