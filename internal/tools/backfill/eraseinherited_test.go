package backfill

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

var usersFile = []payment{{id: "1", time: noon - hour, card: "c1", device: "17", shop: "5"}, {id: "2", time: noon - hour, card: "c2", device: "99", shop: "17"}}

func keyedType(name, key string) string {
	return cards("  " + name + ": {key: " + key + ", objects: {n: {counter: {}, keep: 24h, bucket: 1s}}}")
}

// returnWithKey erases the user with device 17, drops the type and adds it with a key, under the given rules. It ends under the newest.
func returnWithKey(t *testing.T, key string, atDrop, atReturn codec.Rules) *cluster {
	c := newCluster(t, 1, atDrop, keyedType("user", "device"))
	c.loadChunk(usersFile)
	c.erase("user", "17")
	c.evolve(cards())
	c.everywhere(codec.SetRules(atReturn))
	c.evolve(keyedType("user", key))
	c.everywhere(codec.SetRules(codec.NewestRules))
	c.everywhere(codec.SchemaInForce(c.codec.Schema().Version))
	c.pass(2 * minute)
	return c
}

func (c *cluster) fillUsers(name string) error {
	return c.fill(usersFile, Fill{Objects: []string{name + ".n"}, Since: time.UnixMilli(noon - 2*day)})
}

func userCount(name string) api.Question {
	return api.Question{Entity: name, Key: "17", Object: "n", Window: api.Day}
}

func (c *cluster) wantInheritedRefused() {
	c.t.Helper()
	err := c.fillUsers("user")
	if refusal, ok := errors.AsType[*Refusal](err); !ok || !strings.Contains(refusal.Message, "erased user 17 as of ") {
		c.t.Fatalf("the fill got %v", err)
	}
	if _, _, err := c.eraser().FindKeysIn(c.t.Context(), []api.Event{usersFile[0].event(), usersFile[1].event()}); err == nil {
		c.t.Fatal("a chunk of the API may be sent")
	}
	c.wantOf(userCount("user"), "0?")
}

func TestATypeWithANewKeyInheritsNoErasure(t *testing.T) {
	c := returnWithKey(t, "shop", codec.NewestRules, codec.NewestRules)
	c.must(c.fillUsers("user"))
	c.wantOf(userCount("user"), 1)
}

func TestAFillRefusesTheErasuresOfATypeDroppedBeforeVersion4(t *testing.T) {
	for _, rules := range [][2]codec.Rules{{codec.RulesV2, codec.RulesV2}, {codec.RulesV3, codec.RulesV3}, {codec.RulesV3, codec.NewestRules}} {
		c := returnWithKey(t, "shop", rules[0], rules[1])
		c.wantInheritedRefused()
		c.evolve(keyedType("customer", "shop"))
		c.pass(2 * minute)
		c.must(c.fillUsers("customer"))
		c.wantOf(userCount("customer"), 1)

		c = returnWithKey(t, "device", rules[0], rules[1])
		c.wantInheritedRefused()
		c.eraseEverywhere("user", "17")
		c.must(c.fillUsers("user"))
		c.wantOf(userCount("user"), 0)
	}
}

func TestOneRefusalHasAllThatConfirmsInheritedErasures(t *testing.T) {
	for _, restores := range []bool{false, true} {
		var file []payment
		for n := range 150 {
			file = append(file, payment{id: strconv.Itoa(n), time: noon - hour, card: "c1", device: strconv.Itoa(n), shop: "5"})
		}
		c := newCluster(t, 1, codec.RulesV3, keyedType("user", "device"))
		c.loadChunk(file)
		for _, p := range file {
			c.erase("user", p.device)
		}
		c.evolve(cards())
		c.evolve(keyedType("user", "device"))
		c.everywhere(codec.SetRules(codec.NewestRules))
		c.everywhere(codec.SchemaInForce(c.codec.Schema().Version))
		c.pass(2 * minute)
		file = append(file, payment{id: "later", time: c.now, card: "c1", device: "17", shop: "5"})
		c.load(file[len(file)-1:], Import{})
		c.pass(10 * minute)
		if restores {
			c.restore(c.backUp())
		}

		fill := Fill{Objects: []string{"user.n"}, Since: time.UnixMilli(noon - 2*day)}
		refusal, ok := errors.AsType[*Refusal](c.fill(file, fill))
		if !ok {
			t.Fatal("the fill wasn't refused")
		}
		request := erasure.Request{Entity: "user"}
		for _, line := range regexp.MustCompile(`(?m)^  erased user (\d+) as of (\S+), in (\S+)$`).FindAllStringSubmatch(refusal.Message, -1) {
			asOf, err := api.ParseTime(line[2])
			c.must(err)
			request.Keys = append(request.Keys, erasure.Key{Parts: line[1:2], AsOf: asOf.UnixMilli(), In: erasure.ParsePlaces(line[3])})
		}
		if len(request.Keys) != 150 {
			t.Fatalf("the refusal has %d erasures to repeat, want 150:\n%s", len(request.Keys), refusal.Message)
		}
		for _, result := range c.eraseBy(request).Results {
			if !result.Earlier {
				t.Fatalf("confirming %v made a new erasure", result.Parts)
			}
		}
		c.must(c.fill(file, fill))
		if restores {
			c.wantOf(userCount("user"), "1?")
		} else {
			c.wantOf(userCount("user"), 1)
		}
	}
}

func TestAnInheritedErasureIsStillRefusedAfterAFillOfLaterEvents(t *testing.T) {
	c := returnWithKey(t, "shop", codec.RulesV3, codec.RulesV3)
	command, _ := c.codec.MarkFilled([]string{"user.n"}, time.UnixMilli(noon-minute))
	c.everywhere(command)
	c.wantInheritedRefused()
}

func TestAnEarlierReleasesErasureOfAnAddedTypeIsNotRefused(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV3, cards())
	c.loadChunk(usersFile)
	c.evolve(keyedType("user", "device"))
	c.pass(second)
	c.erase("user", "17")
	c.everywhere(codec.SetRules(codec.NewestRules))
	c.everywhere(codec.SchemaInForce(c.codec.Schema().Version))
	c.pass(2 * minute)
	c.must(c.fillUsers("user"))
	c.wantOf(userCount("user"), 0)
}
