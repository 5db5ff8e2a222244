package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestARefusedRepeatSaysHowToFollowARenamedKeyField(t *testing.T) {
	t.Parallel()
	withKey := func(field string) string {
		return fmt.Sprintf("fields: {shop: string, %[1]s: string}\nentities:\n"+
			"  shop: {key: shop, objects: {n: {counter: {}, keep: 30d, bucket: 1m}}}\n"+
			"  card: {key: %[1]s, objects: {n: {counter: {}, keep: 30d, bucket: 1m}}}\n", field)
	}
	const withoutCard = "fields: {shop: string}\nentities:\n  shop: {key: shop, objects: {n: {counter: {}, keep: 30d, bucket: 1m}}}\n"
	old := time.Now().Add(-2 * time.Hour)
	export := func(field string) string {
		return writeFile(t, "export.csv", fmt.Sprintf("id,time,shop,%s\n1,%[2]d,s,c1\n2,%[2]d,s,c2\n3,%[2]d,s,c3\n", field, old.UnixMilli()))
	}
	c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(withKey("card_no"))})
	c.lately("import", export("card_no"))
	log := c.lately("erase", "card", "c1")
	asOf := regexp.MustCompile(`as of ([^ ,]+)`).FindStringSubmatch(c.lately("erase", "card", "c2"))[1]
	c.applyDropping(withoutCard)
	c.applyDropping(withKey("card_id"))

	renamed, in := followRename(t, c.refused("only renamed", "erase", "card", "--repeat", writeFile(t, "erasures.log", log)), log)
	c.lately("erase", "card", "--repeat", writeFile(t, "renamed.log", renamed))
	c.lately("erase", "card", "c2", "--as-of", asOf, "--in", in)

	c.lately("import", "--only", "card.n", "--since", old.Add(-48*time.Hour).UTC().Format(time.RFC3339), export("card_id"))
	client := dial(t, c.Addrs())
	for key, want := range map[string]int64{"c1": 0, "c2": 0, "c3": 1} {
		if got := ask(t, client, lately.Question{Entity: "card", Key: key, Object: "n", Window: 24 * time.Hour}); got.Value != want {
			t.Errorf("after the fill %s has %d events, want %d", key, got.Value, want)
		}
	}
}

// followRename edits a log of erasures as a refusal says. It also returns the value that the refusal gives for --in.
func followRename(t *testing.T, refusal, log string) (edited, in string) {
	t.Helper()
	replace := regexp.MustCompile(`replace "([^"]+)" with "([^"]+)".* give --in ([\w,+]+)`).FindStringSubmatch(refusal)
	if replace == nil {
		t.Fatalf("the refusal names no cure: %s", refusal)
	}
	only := regexp.MustCompile(`only in the lines that begin with "([^"]+)"`).FindStringSubmatch(refusal)
	for line := range strings.Lines(log) {
		if only == nil || strings.HasPrefix(line, only[1]) {
			line = strings.ReplaceAll(line, replace[1], replace[2])
		}
		edited += line
	}
	return edited, replace[3]
}

func TestFollowingOneTypesRenamedKeyFieldSparesAnothersErasures(t *testing.T) {
	t.Parallel()
	const objects = "objects: {n: {counter: {}, keep: 30d, bucket: 1m}}}\n"
	const withoutCard = "fields: {shop: string}\nentities:\n  shop: {key: shop, " + objects
	withKey := func(field string) string {
		return strings.Replace(withoutCard, "string", "string, "+field+": string", 1) +
			"  card: {key: " + field + ", " + objects + "  card_shop: {key: [" + field + ", shop], " + objects
	}
	for _, order := range [][]string{{"card", "card_shop"}, {"card_shop", "card"}} {
		t.Run(order[0]+" first", func(t *testing.T) {
			t.Parallel()
			old := time.Now().Add(-2 * time.Hour)
			export := func(field string) string {
				return writeFile(t, "export.csv", fmt.Sprintf("id,time,shop,%s\n1,%[2]d,s,c1\n2,%[2]d,s,c2\n3,%[2]d,s,c3\n", field, old.UnixMilli()))
			}
			c := start(t, dev.Options{Nodes: 1, Shards: 1, Schema: []byte(withKey("card_no"))})
			c.lately("import", export("card_no"))
			log := c.lately("erase", "card", "c1") + "\n" + c.lately("erase", "card_shop", "c2", "s")
			c.applyDropping(withoutCard)
			c.applyDropping(withKey("card_id"))
			for _, entity := range order {
				log, _ = followRename(t, c.refused("only renamed", "erase", entity, "--repeat", writeFile(t, "erasures.log", log)), log)
				c.lately("erase", entity, "--repeat", writeFile(t, "renamed.log", log))
			}
			c.lately("erase", order[0], "--repeat", writeFile(t, "renamed.log", log)) // the second edit has left its lines alone

			c.lately("import", "--only", "card.n,card_shop.n", "--since", old.Add(-48*time.Hour).UTC().Format(time.RFC3339), export("card_id"))
			client := dial(t, c.Addrs())
			for key, want := range map[string][2]int64{"c1": {0, 0}, "c2": {1, 0}, "c3": {1, 1}} {
				card := ask(t, client, lately.Question{Entity: "card", Key: key, Object: "n", Window: 24 * time.Hour})
				pair := ask(t, client, lately.Question{Entity: "card_shop", KeyParts: []string{key, "s"}, Object: "n", Window: 24 * time.Hour})
				if got := [2]int64{card.Value, pair.Value}; got != want {
					t.Errorf("after the fill %s and its longer key have %v events, want %v", key, got, want)
				}
			}
		})
	}
}
