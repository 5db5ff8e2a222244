//go:build real

package servers

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// Connect is one worker of Kafka Connect. It keeps its connectors and their positions in Kafka, so they outlast a kill.
type Connect struct {
	*Process
	url string
}

// StartConnect starts a worker with the JSON converters. A cluster of Kafka has room for one.
func StartConnect(t testing.TB, owner Owner, kafka *Kafka) *Connect {
	t.Helper()
	dir := tempDir(t, owner)
	c := &Connect{url: "http://" + freeAddr(t)}
	settings := Settings{
		"bootstrap.servers":                kafka.Bootstrap(),
		"listeners":                        c.url,
		"group.id":                         "connect",
		"key.converter":                    "org.apache.kafka.connect.json.JsonConverter",
		"value.converter":                  "org.apache.kafka.connect.json.JsonConverter",
		"plugin.discovery":                 "service_load", // a scan of all jars would take most of the start
		"scheduled.rebalance.max.delay.ms": "0",
		"offset.storage.partitions":        "1",
		"status.storage.partitions":        "1",
	}
	for _, stored := range []string{"config", "offset", "status"} {
		settings[stored+".storage.topic"], settings[stored+".storage.replication.factor"] = "connect-"+stored, "-1"
	}
	properties := filepath.Join(dir, "worker.properties")
	settings.write(t, properties)
	c.Process = &Process{
		command: func() *exec.Cmd { return java("org.apache.kafka.connect.cli.ConnectDistributed", properties) },
		isReady: func() error { return c.Call(http.MethodGet, "/health", nil) },
		logPath: filepath.Join(dir, "log"),
	}
	owner.Cleanup(func() { c.Stop(syscall.SIGKILL) })
	c.Start(t)
	return c
}

// Call makes a request of the worker's REST interface, with settings as its body unless they are nil.
func (c *Connect) Call(method, path string, settings Settings) error {
	var body bytes.Buffer
	if settings != nil {
		if err := json.NewEncoder(&body).Encode(settings); err != nil {
			return err
		}
	}
	request, err := http.NewRequest(method, c.url+path, &body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Client{Timeout: startTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, reply)
	}
	return err
}

// Follow has Debezium follow a database, with the connector's defaults but for the settings, and returns once it streams.
// The connector and its slot have the database's name, and a table's topic is DATABASE.public.TABLE.
func (c *Connect) Follow(t testing.TB, database *Database, settings Settings) {
	t.Helper()
	settings = Settings{
		"connector.class":   "io.debezium.connector.postgresql.PostgresConnector",
		"plugin.name":       "pgoutput",
		"database.hostname": "127.0.0.1",
		"database.port":     database.server.port,
		"database.user":     "postgres",
		"database.dbname":   database.Name,
		"topic.prefix":      database.Name,
		"slot.name":         database.Name,
	}.with(settings)
	// The worker refuses a change while it rebalances for another test's connector.
	c.await(t, "to take a connector", func() error { return c.Call(http.MethodPut, "/connectors/"+database.Name+"/config", settings) })
	c.AwaitStreaming(t, database)
}

// AwaitStreaming returns once a database's connector has ended its snapshot, and streams changes.
func (c *Connect) AwaitStreaming(t testing.TB, database *Database) {
	t.Helper()
	// A slot is also active while it is being created, before the snapshot.
	streams := fmt.Sprintf("SELECT 1 FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid "+
		"WHERE slot_name = '%s' AND state IN ('catchup', 'streaming')", database.Name)
	c.await(t, "to stream changes", func() error {
		if database.SQL(t, streams) == "" {
			return errors.New("no connector streams from the slot")
		}
		return nil
	})
}
