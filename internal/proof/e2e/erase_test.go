package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// holds reports whether any file of the cluster, its logs included, contains text.
func (c *cluster) holds(text string) (found bool) {
	// Files come and go meanwhile, so errors are expected.
	_ = filepath.WalkDir(c.Dir(), func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		found = found || bytes.Contains(data, []byte(text))
		return nil
	})
	return found
}

func TestEraseHoldsThroughFailoverRestartAndImport(t *testing.T) {
	t.Parallel()
	const card, neighbour = "card-of-a-customer-who-left", "card-of-one-who-stays"
	const within = 6 * time.Second
	c := start(t, dev.Options{NodeArgs: func(int) []string { return []string{"--erase-within", within.String()} }})
	first := payment("e1", card, 1, time.Now())
	c.record(first, payment("e2", neighbour, 1, time.Now()))
	if !c.holds(card) {
		t.Fatal("the key isn't on disk to begin with, so this test can't see it leave")
	}

	// One copy is down during the erasure, and then the primary dies.
	primary := c.primaryOf(card)
	away := (primary + 1) % 3
	must(t, c.Kill(away))
	c.lately("erase", "card", card)
	must(t, c.Kill(primary))
	must(t, c.Restart(away))
	c.want(card, "attempts", 0, true)
	c.restart(0, 1, 2)

	eventually(t, "the key to leave every file", within, func() bool {
		time.Sleep(200 * time.Millisecond)
		return !c.holds(card)
	})
	c.restart(0, 1, 2)

	if results, _ := c.client.Record(t.Context(), first); results[0].Status != lately.Rejected || results[0].Err.Code != lately.CodeErased {
		t.Errorf("a retry of an erased event got %+v", results[0])
	}
	c.lately("import", onlyCards, "--absent=outcome", writeFile(t, "history.csv",
		fmt.Sprintf("id,time,type,card_id\nh1,%d,payment,%s\n", time.Now().Add(-20*time.Minute).UnixMilli(), card)))
	c.want(card, "attempts", 0, true)
	c.want(neighbour, "attempts", 1, true)
	// A retry or an import puts the key in the log again, and must not leave it there.
	eventually(t, "the key to leave again", within, func() bool {
		time.Sleep(200 * time.Millisecond)
		return !c.holds(card)
	})

	c.record(payment("e3", card, 1, time.Now().Add(time.Second)))
	c.want(card, "attempts", 1, true)
}

// Shards of this size are checkpointed by age only because of the erasure.
func TestAnErasedKeyLeavesTheFilesOfLargeShards(t *testing.T) {
	t.Parallel()
	const card, within = "card-of-a-customer-who-left", time.Second
	c := start(t, dev.Options{Shards: 2, NodeArgs: func(int) []string { return []string{"--erase-within", within.String()} }})
	for batch := range 20 {
		events := []lately.Event{payment(fmt.Sprint(batch), card, 1, time.Now())}
		for i := range 500 {
			other := fmt.Sprintf("%0100d", 500*batch+i)
			events = append(events, payment(other, other, 1, time.Now()))
		}
		c.record(events...)
	}
	time.Sleep(2 * within) // for the checkpoints that follow a start
	c.lately("erase", "card", card)
	eventually(t, "the key to leave every file", waitTimeout, func() bool {
		time.Sleep(200 * time.Millisecond)
		return !c.holds(card)
	})
}

func TestEraseTakesAFileAndReachesSequences(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	c.lately("record", "type=payment", "outcome=ok", "amount=5", "card_id=c1", "account_id=a1", "merchant_id=m1")
	c.refused("one key of merchant", "erase", "merchant", "--file", writeFile(t, "table.csv", "m1,2027-01-05\n"))
	if out := c.refused("matched nothing", "erase", "merchant", "--file", writeFile(t, "keys.csv", "\ufeffmerchant_id\r\nm0\r\n\r\n\"m1\"\r\n")); !strings.Contains(out, "1 of 2 keys") || !strings.Contains(out, `not found: "m0"`) {
		t.Errorf("it printed %q", out)
	}
	wrong := writeFile(t, "list.txt", "- c1\nC1\na1\n")
	c.refused("matched nothing: check", "erase", "card", "--file", wrong)
	c.refused("matched nothing: check", "erase", "card", "--file", wrong)
	c.want("c1", "attempts", 1, true)
	c.lately("erase", "merchant", "m1")

	late := payment("late", "c1", 5, time.Now().Add(-time.Minute))
	late.Fields = []lately.Field{lately.String("type", "payment"), lately.String("account_id", "a1"), lately.String("merchant_id", "m1")}
	if results, _ := c.client.Record(t.Context(), late); results[0].Status != lately.Rejected || results[0].Err.Code != lately.CodeErased {
		t.Errorf("an event from before the erasure got %+v", results[0])
	}
	if actions := c.lately("ask", "account", "a1", "actions"); strings.Contains(actions, "m1") || !strings.Contains(actions, "amount=5") {
		t.Errorf("the account's actions are %q", actions)
	}
}

func TestEraseDropsSpacesOnlyIfTheyAreNoPartOfAKey(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	c.record(payment("e1", "c1", 1, time.Now()), payment("e2", "c2", 1, time.Now()), payment("e3", " c2", 1, time.Now()))
	c.refused("--verbatim", "erase", "card", "--file", writeFile(t, "both.txt", "c1 \n c2\n"))
	c.lately("erase", "card", "--file", writeFile(t, "one.txt", "c1 \n"))
	c.want("c1", "attempts", 0, true)
	c.want("c2", "attempts", 1, true)
}

func TestACheckAfterAnErasureIsAnsweredThoughEventsAreStampedAhead(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	ahead := payment("ahead", "c1", 100, time.Now().Add(5*time.Second))
	c.record(ahead)
	c.lately("erase", "card", "c1")
	next := payment("next", "c1", 1, time.Now())
	checked, err := c.client.Check(t.Context(), lately.Check{
		Event: &next, Save: lately.SaveAfter,
		Questions: []lately.Question{{Entity: "card", Key: "c1", Object: "spend", Window: time.Hour}},
	})
	if err != nil || checked.Answers[0].Value != 1 {
		t.Errorf("got %+v and %v", checked, err)
	}
	if results, _ := c.client.Record(t.Context(), ahead); results[0].Status != lately.Rejected || results[0].Err.Code != lately.CodeErased {
		t.Errorf("a retry of the erased event got %+v", results[0])
	}
}

func TestARepeatedErasureKeepsLaterEvents(t *testing.T) {
	t.Parallel()
	const card = `a "card" as of now`
	c := start(t, dev.Options{})
	c.record(payment("old", card, 1, time.Now().Add(-time.Minute)))
	dir := filepath.Join(t.TempDir(), "backup")
	c.lately("backup", dir)
	printed := c.lately("erase", "card", card)
	later := payment("later", card, 1, time.Now().Add(2*time.Second))
	c.record(later)
	c.refused("give --now", "erase", "card", card)
	c.want(card, "attempts", 1, true)
	c.lately("erase", "card", "--now", card)
	c.want(card, "attempts", 0, true)

	c = start(t, dev.Options{NoInit: true})
	if steps := c.lately("restore", dir); !strings.Contains(steps, "--repeat FILE") {
		t.Errorf("the steps are %s", steps)
	}
	c.client = dial(t, c.Addrs())
	c.refused("--as-of", "erase", "card", card)
	c.lately("erase", "card", "--repeat", writeFile(t, "erasures.log", strings.ReplaceAll(printed, "\n", "\r\n")))
	c.lately("restore", dir, "--erasures-repeated")
	c.want(card, "attempts", 0, false)
	c.record(later)
	c.want(card, "attempts", 1, false)
	c.lately("vouch")
	c.refused("give --now", "erase", "card", card)
	c.want(card, "attempts", 1, false) // the gap awaits its repair
}

func TestASecondErasureKeepsOutAnEventThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	c.record(payment("old", "c1", 1, time.Now().Add(-time.Minute)))
	c.lately("erase", "card", "c1")
	queued := payment("queued", "c1", 1, time.Now().Add(time.Millisecond))
	c.lately("erase", "card", "c1")
	if results, _ := c.client.Record(t.Context(), queued); results[0].Err == nil || results[0].Err.Code != lately.CodeErased {
		t.Errorf("the event got %+v", results[0])
	}
	c.want("c1", "attempts", 0, true)
}

func TestARestoreOntoAnOldReleaseIsRefused(t *testing.T) {
	third := released(t, devtest.ThirdRelease)
	old := startReleased(t, third, dev.Options{})
	old.lately("import", writeFile(t, "old.jsonl", paymentJSON("old", "c1", 1, time.Now().Add(-30*time.Minute))))
	dir := filepath.Join(t.TempDir(), "backup")
	old.lately("backup", dir)
	empty := startEmpty(t, third, dev.Options{})
	empty.using(devtest.Binary(t)).refused(wire.ErrOldRelease.Error(), "restore", dir)
	empty.lately("restore", dir)
	for i := range 3 {
		must(t, empty.Kill(i))
	}
	for i := range 3 {
		empty.run(i, devtest.Binary(t))
	}
	empty.awaitNewestRules()
	empty.client = dial(t, empty.Addrs())
	empty.want("c1", "attempts", 1, false)
}

func TestAnErasureThroughTheAPIGivesItsTime(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	c.record(payment("e1", "c1", 1, time.Now().Add(-time.Minute)), payment("e2", "c2", 1, time.Now().Add(-time.Minute)))
	fromGo, _, err := c.client.EraseWithTime(t.Context(), "card", "c1")
	must(t, err)
	var reply struct {
		AsOf time.Time `json:"as_of"`
	}
	must(t, post(t.Context(), c.Addrs()[0], "/v1/erase", object{"entity": "card", "key": "c2"}, &reply))
	for card, asOf := range map[string]time.Time{"c1": fromGo, "c2": reply.AsOf} {
		c.record(payment("later", card, 1, asOf.Add(time.Millisecond))) // so that the command keeps the call's erasure, and prints it
		if out := c.refused("--now", "erase", "card", card); !strings.Contains(out, asOf.Format("as of 2006-01-02T15:04:05.000Z")) {
			t.Errorf("the call gave %v, and the command says %s", asOf, out)
		}
	}
}

// The wait for the cutoff is longer than the default timeout of any other call.
func TestAnErasureThroughTheAPIOutwaitsAnEventThatIsStampedAhead(t *testing.T) {
	t.Parallel()
	c, restored := start(t, dev.Options{}), start(t, dev.Options{})
	for card, erase := range map[string]func() time.Time{
		"by HTTP": func() time.Time {
			var reply struct {
				AsOf time.Time `json:"as_of"`
			}
			must(t, post(t.Context(), c.Addrs()[0], "/v1/erase", object{"entity": "card", "key": "by HTTP"}, &reply))
			return reply.AsOf
		},
		"by Go": func() time.Time {
			asOf, _, err := c.client.EraseWithTime(t.Context(), "card", "by Go")
			must(t, err)
			return asOf
		},
	} {
		ahead := payment(card, card, 1, time.Now().Add(6*time.Second))
		c.record(ahead)
		asOf := erase()
		if asOf.Before(ahead.Time) || asOf.After(time.Now()) {
			t.Errorf("%s: the erasure's time is %v, and the event's %v", card, asOf, ahead.Time)
		}
		c.record(payment("next "+card, card, 1, time.Now()))
		c.want(card, "attempts", 1, true)
		restored.record(ahead)
		restored.lately("erase", "card", card, "--as-of", asOf.Format(time.RFC3339Nano))
		restored.want(card, "attempts", 0, true)
	}
}

func TestTheClientsEraseReachesSequences(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	c.lately("record", "type=payment", "outcome=ok", "amount=5", "card_id=c1", "account_id=a1", "merchant_id=m1")
	must(t, c.client.Erase(t.Context(), "merchant", "m1"))
	if actions := c.lately("ask", "account", "a1", "actions"); strings.Contains(actions, "m1") || !strings.Contains(actions, "amount=5") {
		t.Errorf("the account's actions are %q", actions)
	}
}

func TestAnImportThroughTheAPIRevivesNoKeyThatIsOffTheBlocklists(t *testing.T) {
	t.Parallel()
	const merchant = "merchant-that-left"
	c := start(t, dev.Options{Nodes: 1})
	raw, err := transport.Dial(t.Context(), transport.Config{Addrs: c.Addrs(), Timeout: waitTimeout})
	must(t, err)
	defer raw.Close()
	key, _ := raw.Codec().Key("merchant", []string{merchant})
	drop := codec.Erasure{Version: raw.Schema().Version, Action: codec.DropEntity, Key: key, Time: time.Now().UnixMilli()} // which blocks nothing
	_, err = raw.Submit(t.Context(), raw.Codec().ShardOfKey(key), drop.Command())
	must(t, err)

	old := payment("old", "c1", 5, time.Now().Add(-time.Hour))
	old.Fields = append(old.Fields, lately.String("account_id", "a1"), lately.String("merchant_id", merchant))
	results, _ := c.client.Import(t.Context(), lately.Import{Job: "j", Events: []lately.Event{old}})
	if len(results) != 1 || results[0].Status != lately.Rejected {
		t.Fatalf("got %+v", results)
	}
	if items := c.lately("ask", "account", "a1", "actions"); !strings.Contains(items, "payment") || strings.Contains(items, merchant) {
		t.Errorf("the account's actions are %s", items)
	}
}
