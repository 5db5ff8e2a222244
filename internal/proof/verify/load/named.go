package load

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/schema"
)

// Schema is the example schema with its named check. The load also runs on a cluster that lacks the check.
var Schema = slices.Concat(examples.Tallowmere, examples.Checkout)

// DiskSchema keeps some of each entity's objects on disk.
var DiskSchema = workload.OnDisk(Schema, history.LeastKeepOnDisk)

const checkName = "checkout"

// valueNames are those that the check gives the workload's questions, in their order.
var valueNames = []string{
	"attempts_1m", "attempts_1h", "spend_6h", "declines_24h", "merchants_24h", "failed_logins_30m",
	"activity_1m", "device_cards_1h", "known_device", "actions", "merchant_declines", "merchant_cards",
}

// hasExampleCheck reports whether a cluster's check of that name is the example's.
func hasExampleCheck(cluster *schema.Schema) (bool, error) {
	example, err := schema.Parse(Schema)
	if err != nil {
		return false, err
	}
	return reflect.DeepEqual(cluster.Check(checkName), example.Check(checkName)), nil
}

// namedQuestions returns what the named check should ask about a payment.
func (p *population) namedQuestions(e history.Event) (questions []history.Question) {
	for _, q := range p.workload.Questions {
		o := &p.workload.Objects[q.Object]
		question := history.Question{Entity: o.Entity, Key: e.Key(o.Entity), Object: o.Name, Window: q.Window, Last: o.Last()}
		if q.Member {
			question.Member = e.Account
		}
		questions = append(questions, question)
	}
	return questions
}

// httpValues is the reply to a named check. It doesn't say who answered, or where each window starts.
type httpValues struct {
	Values      map[string]json.RawMessage
	Incomplete  map[string]string
	At          time.Time
	StalenessMs int64 `json:"staleness_ms"`
	StreamLagMs int64 `json:"stream_lag_ms"`
	MayMiss     bool  `json:"may_miss_concurrent"`
}

func (v *httpValues) reads(questions []history.Question) ([]history.Read, error) {
	if len(v.Values) != len(valueNames) {
		return nil, fmt.Errorf("%d values for %d questions", len(v.Values), len(valueNames))
	}
	reads := make([]history.Read, len(valueNames))
	for i, name := range valueNames {
		var value *int64
		var items []httpItem
		var into any = &value
		if questions[i].Last > 0 {
			into = &items
		}
		if err := json.Unmarshal(v.Values[name], into); err != nil || value == nil && items == nil {
			return nil, fmt.Errorf("the value %s is %.50q", name, v.Values[name])
		}
		reads[i] = history.Read{
			Question: questions[i], Items: historyItems(items), AtMs: v.At.UnixMilli(), LacksDisk: lacksDisk(v.Incomplete[name]),
			Incomplete: v.Incomplete[name] != "", StalenessMs: v.StalenessMs, StreamLagMs: v.StreamLagMs, MayMiss: v.MayMiss,
		}
		if value != nil {
			reads[i].Value = *value
		}
	}
	return reads, nil
}
