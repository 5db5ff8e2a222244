//go:build real

package e2e

import (
	"sync"
	"testing"

	"github.com/latelydb/lately/internal/proof/servers"
)

// The tests whose names begin with TestReal run against Apache Kafka, Debezium and PostgreSQL. They share one set of servers,
// with topics and databases of their own. A test that stops a server starts its own, with itself as the owner.
var shared struct {
	sync.Mutex
	owner    servers.Shared
	kafka    *servers.Kafka
	postgres *servers.Postgres
	connect  *servers.Connect
}

func TestMain(m *testing.M) {
	defer shared.owner.Close()
	m.Run()
}

// sharedKafka has one broker.
func sharedKafka(t *testing.T) *servers.Kafka {
	t.Helper()
	shared.Lock()
	defer shared.Unlock()
	if shared.kafka == nil {
		shared.kafka = servers.StartKafka(t, &shared.owner, 1, nil)
	}
	return shared.kafka
}

// sharedDatabase creates a database, and returns it with a worker that writes to sharedKafka.
func sharedDatabase(t *testing.T, name string) (*servers.Database, *servers.Connect) {
	t.Helper()
	kafka := sharedKafka(t)
	shared.Lock()
	defer shared.Unlock()
	if shared.connect == nil {
		shared.postgres = servers.StartPostgres(t, &shared.owner)
		shared.connect = servers.StartConnect(t, &shared.owner, kafka)
	}
	return shared.postgres.CreateDatabase(t, name), shared.connect
}

// streamFromRealBrokers is streamTo, with brokers that no other test uses.
func streamFromRealBrokers(c *cluster, kafka *servers.Kafka) *streamed {
	for _, topic := range []string{"payments", "rejected"} {
		kafka.CreateTopic(c.t, topic, streamPartitions, nil)
	}
	s := &streamed{cluster: c, brokers: kafka.Handle(c.t)}
	s.producer = s.newProducer()
	return s
}
