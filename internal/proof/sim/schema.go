package sim

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// schemaText makes an answer name its events: the nth event of a key has the amount, or for a device the weight, 2^n.
// The other objects put every kind of state into digests and checkpoints.
const schemaText = `
fields: {key: string, amount: int, ballast: string, device: string, weight: int}
entities:
  card:
    key: key
    objects:
      count:   {counter: {}, keep: 1h, bucket: 1s}
      sum:     {counter: {sum: amount}, keep: 1h, bucket: 1s}
      amounts: {distinct: {of: amount}, keep: 1h, bucket: 1m}
      latest:  {sequence: {fields: [amount, ballast], limit: 3}, keep: 1h}
  device:
    key: device
    objects:
      count:   {counter: {}, keep: 1h, bucket: 1s}
      sum:     {counter: {sum: weight}, keep: 1h, bucket: 1s}
`

// diskSchemaText leaves the counts in memory, where they can be judged beside a sum that lacks the disk.
var diskSchemaText = regexp.MustCompile(`(sum|amounts|latest): +\{`).ReplaceAllString(schemaText, "${0}store: disk, ")

var eventSchema, diskSchema = mustParse(schemaText), mustParse(diskSchemaText)

func mustParse(text string) *schema.Schema {
	s, err := schema.Parse([]byte(text))
	if err != nil {
		panic(err)
	}
	return s
}

// changeSchema publishes a version that differs in a named check, so every answer keeps its meaning. Probes use it at
// once. Nodes and clients each hear of it at their own time.
func (p *planner) changeSchema() { p.publishSchema(false) }

// overlapSchema is changeSchema, but shards take the previous version too for a while, if the rules allow that.
func (p *planner) overlapSchema() { p.publishSchema(p.latest.Rules >= codec.RulesV7) }

func (p *planner) publishSchema(overlaps bool) {
	c, present := p.c, p.latest.Schema
	check := fmt.Sprintf("checks: {c%d: {count: {ask: card.count, window: 1m}}}", present.Version)
	text := schemaText
	if c.onDisk {
		text = diskSchemaText
	}
	next, _, err := schema.Evolve(present, mustParse(text+check), true)
	if err != nil {
		panic(err)
	}
	next.Overlaps = overlaps
	p.latest = p.latest.Clone()
	p.latest.Version++
	p.latest.Schema = next
	if overlaps {
		p.latest.SchemaChanged = p.latest.Version
	}
	c.logf("map %d: schema %d", p.latest.Version, next.Version)
	c.stats["changes of the schema"]++

	c.codec = codec.New(next, p.latest.Secret, c.shards)
	c.probes.encoder = c.codec.NewEncoder()
	for _, keys := range slices.Concat(c.oracle.keys, c.oracle.devices) {
		for _, k := range keys {
			k.query = c.oracle.plan(k).Queries[0]
		}
	}
}
