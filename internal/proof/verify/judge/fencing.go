package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// term is the span in which answers prove that one node led a shard in one epoch.
type term struct {
	first reading // the answer that came back first
	last  reading // the answer whose question left last
}

// covers reports whether the term began before a call left and outlasted it.
func (r term) covers(c *history.Call) bool {
	return r.first.call.End < c.Start && c.End < r.last.call.Start
}

// judgeFencing checks that a shard has one primary at a time, and that one
// which has been replaced neither answers nor accepts a write.
func (j *judge) judgeFencing() {
	answers := map[int][]reading{}
	for _, l := range j.entities {
		for _, r := range l.readings {
			if r.Role == history.RolePrimary {
				answers[r.Shard] = append(answers[r.Shard], r)
			}
		}
	}
	terms := map[int][]term{}
	for _, shard := range slices.Sorted(maps.Keys(answers)) {
		terms[shard] = j.judgeSuccession(answers[shard])
		j.Seen["changes of primary seen"] += len(terms[shard]) - 1
	}
	for c := range j.Calls {
		if call := &j.Calls[c]; call.Only != "" {
			for w := range call.Writes {
				j.judgeAimedWrite(attempt{&call.Writes[w], call}, terms)
			}
		}
	}
}

// judgeSuccession checks one shard's primary answers, and returns its terms.
func (j *judge) judgeSuccession(answers []reading) []term {
	slices.SortFunc(answers, func(a, b reading) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.call.End, b.call.End))
	})
	var terms []term
	for _, r := range answers {
		if len(terms) == 0 || terms[len(terms)-1].first.Epoch != r.Epoch {
			terms = append(terms, term{first: r, last: r})
		}
		current := &terms[len(terms)-1]
		j.expect(Fenced, r.Node == current.first.Node, func() string {
			return fmt.Sprintf("two primaries in one epoch: %s and %s", j.describe(current.first), j.describe(r))
		})
		if r.call.Start > current.last.call.Start {
			current.last = r
		}
	}
	for i, old := range terms {
		for _, successor := range terms[i+1:] {
			j.expect(Fenced, old.last.call.Start <= successor.first.call.End, func() string {
				return fmt.Sprintf("%s was asked after its successor answered %s", j.describe(old.last), j.describe(successor.first))
			})
		}
	}
	return terms
}

// judgeAimedWrite checks a write that one node had to take or refuse by itself.
// If another node led the shard from before the write until after it, this one
// must have refused.
func (j *judge) judgeAimedWrite(t attempt, terms map[int][]term) {
	l := j.byKey[entityKey{history.Card, j.Events[t.Event].Card}]
	if l == nil {
		return
	}
	located := slices.IndexFunc(l.readings, reading.labelled)
	if located < 0 {
		return
	}
	led := false
	for _, r := range terms[l.readings[located].Shard] {
		if r.first.Node == t.call.Only {
			led = true
		} else if r.covers(t.call) {
			if led {
				j.Seen["writes aimed at a former primary"]++
			}
			j.expect(Fenced, !t.Acknowledged(), func() string {
				return fmt.Sprintf("%s, while %s led shard %d in epoch %d", j.describeTry(t), r.first.Node, r.first.Shard, r.first.Epoch)
			})
		}
	}
}
