package backfill

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnAddressThatComesAsANumberCountsForItsNetwork(t *testing.T) {
	text := strings.Replace(cards("  network: {key: subnet, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}"), "amount: int", `amount: int, subnet: {derive: "ip_prefix(device, 24, 64)"}`, 1)
	s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, text)}, false, false)
	question := api.Question{Entity: "network", Key: "203.0.113.0/24", Object: "n", Window: api.Day}
	s.appendRecord(0, jsonOf(payment{id: "text", time: s.now, card: "c1", device: "203.0.113.1"}), s.now)
	s.catchUp()
	s.wantOf(question, 1)
	s.appendRecord(0, strings.Replace(jsonOf(payment{id: "number", time: s.now, card: "c1", device: "x"}), `"x"`, "3405803777", 1), s.now)
	s.catchUp()
	s.wantOf(question, 2)
}

// streamOfPartitionedRows follows a table whose primary key is id and open.
func streamOfPartitionedRows(t *testing.T) *stream {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping.Flatten, s.mapping.Changes, s.mapping.IDFrom = []string{"after"}, []string{"insert"}, []string{"after.id", "after.open"}
	return s
}

// appendChange produces the insert or the delete of a payment of 100, whose card has its number. A delete has only the primary key.
func (s *stream) appendChange(partition int, op string, id int, isOpen bool, at int64) {
	key := fmt.Sprintf(`{"id":%d,"open":%t}`, id, isOpen)
	rows := fmt.Sprintf(`"before":null,"after":{"id":%d,"open":%t,"time":%d,"card":"c%[1]d","amount":100}`, id, isOpen, at)
	if op == "d" {
		rows = `"after":null,"before":` + key
	}
	s.appendRecord(partition, fmt.Sprintf(`{"op":%q,"source":{"txId":%d},%s}`, op, s.now, rows), s.now)
	s.logs[partition].records[len(s.logs[partition].records)-1].Key = []byte(key)
}

func TestARowThatMovesToAnotherPartitionOfTheTopicIsFlagged(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := streamOfPartitionedRows(t)
		s.appendChange(0, "c", 1, true, s.now)
		s.passAndCatchUp(hour)
		s.appendChange(0, "d", 1, true, 0) // a purge
		s.pass(second)
		inserted := s.now
		for id := 2; id < 2500; id++ { // the search for the first takes several steps
			s.appendChange(0, "c", id, true, inserted)
		}
		if s.pass(4 * minute); restarts {
			s.catchUp()
		}
		s.appendChange(0, "d", 2, true, 0)
		s.appendChange(1, "c", 2, false, inserted)
		s.catchUp()
		s.want("c1", "spend", day, 100)
		s.want("c2", "spend", day, "200?")
		s.want("c3", "spend", day, 100)

		s.appendChange(0, "d", 3, true, 0)
		s.mapping.Absent = []string{"__lsn"}
		s.catchUp()
		s.want("c2", "spend", day, 200)
		s.want("c3", "spend", day, 100)
	}
}

func TestAnOldRowThatMovesIsLateAndSoCountsOnce(t *testing.T) {
	s := streamOfPartitionedRows(t)
	inserted := s.now
	s.appendChange(0, "c", 1, true, inserted)
	s.passAndCatchUp(7 * minute)
	s.appendChange(0, "d", 1, true, 0)
	s.appendChange(1, "c", 1, false, inserted)
	s.catchUp()
	s.want("c1", "spend", day, "100?")
}
