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

	refusal := c.refused("only renamed", "erase", "card", "--repeat", writeFile(t, "erasures.log", log))
	cure := regexp.MustCompile(`replace "(.+)" with "(.+)" in the file, or give --in (\S+)`).FindStringSubmatch(refusal)
	if cure == nil {
		t.Fatalf("the refusal names no cure: %s", refusal)
	}
	c.lately("erase", "card", "--repeat", writeFile(t, "renamed.log", strings.ReplaceAll(log, cure[1], cure[2])))
	c.lately("erase", "card", "c2", "--as-of", asOf, "--in", cure[3])

	c.lately("import", "--only", "card.n", "--since", old.Add(-48*time.Hour).UTC().Format(time.RFC3339), export("card_id"))
	client := dial(t, c.Addrs())
	for key, want := range map[string]int64{"c1": 0, "c2": 0, "c3": 1} {
		if got := ask(t, client, lately.Question{Entity: "card", Key: key, Object: "n", Window: 24 * time.Hour}); got.Value != want {
			t.Errorf("after the fill %s has %d events, want %d", key, got.Value, want)
		}
	}
}
