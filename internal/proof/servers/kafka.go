//go:build real

package servers

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
)

// clusterID can be the same for all clusters, since none meets another.
const clusterID = "bGF0ZWx5LXRlc3Qta2Fma2E"

// Kafka is a cluster of Apache Kafka. Its controller is a process of its own, so a test may stop any number of brokers.
type Kafka struct {
	Brokers []*Process // by their IDs
	Addrs   []string   // likewise

	controller *Process
}

// StartKafka starts brokers that keep up to three replicas of each partition, and acknowledge writes with up to two.
// The settings are those of server.properties.
func StartKafka(t testing.TB, owner Owner, brokers int, settings Settings) *Kafka {
	t.Helper()
	k, dir, controllerAddr := new(Kafka), tempDir(t, owner), freeAddr(t)
	replicas, inSync := strconv.Itoa(min(brokers, 3)), strconv.Itoa(min(brokers, 2))
	common := Settings{
		"controller.quorum.voters":                 fmt.Sprintf("%d@%s", brokers, controllerAddr),
		"controller.listener.names":                "CONTROLLER",
		"default.replication.factor":               replicas,
		"offsets.topic.replication.factor":         replicas,
		"transaction.state.log.replication.factor": replicas,
		"min.insync.replicas":                      inSync,
		"transaction.state.log.min.isr":            inSync,
		"offsets.topic.num.partitions":             "3",
		"transaction.state.log.num.partitions":     "3",
		"group.initial.rebalance.delay.ms":         "0",
		"initial.broker.registration.timeout.ms":   strconv.FormatInt(startTimeout.Milliseconds(), 10),
	}.with(settings)

	launch := func(id int, role, listener string) *Process {
		base := filepath.Join(dir, strconv.Itoa(id))
		properties := base + ".properties"
		common.with(Settings{"node.id": strconv.Itoa(id), "process.roles": role, "listeners": listener, "log.dirs": base}).write(t, properties)
		output(t, java("kafka.tools.StorageTool", "format", "--cluster-id", clusterID, "--config", properties))
		p := &Process{command: func() *exec.Cmd { return java("kafka.Kafka", properties) }, logPath: base + ".log"}
		p.launch(t)
		owner.Cleanup(func() { p.Stop(syscall.SIGKILL) })
		return p
	}
	k.controller = launch(brokers, "controller", "CONTROLLER://"+controllerAddr)
	for id := range brokers {
		addr := freeAddr(t)
		broker := launch(id, "broker", "PLAINTEXT://"+addr)
		broker.isReady = func() error { return listsItself(addr, id) }
		k.Brokers, k.Addrs = append(k.Brokers, broker), append(k.Addrs, addr)
	}
	for _, broker := range k.Brokers {
		broker.await(t, "to start", broker.isReady)
	}
	return k
}

// listsItself succeeds once the controller has unfenced a broker, and the broker knows that.
func listsItself(addr string, id int) error {
	client, err := kgo.NewClient(kgo.SeedBrokers(addr))
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	metadata, err := kadm.NewClient(client).BrokerMetadata(ctx)
	if err == nil && !slices.Contains(metadata.Brokers.NodeIDs(), int32(id)) {
		return fmt.Errorf("broker %d is fenced", id)
	}
	return err
}

// Bootstrap is what --brokers takes.
func (k *Kafka) Bootstrap() string { return strings.Join(k.Addrs, ",") }

// Handle gives a test producers and an admin client.
func (k *Kafka) Handle(t testing.TB) *kafkatest.Brokers { return kafkatest.At(t, k.Addrs...) }

// CreateTopic returns once the leader of each partition answers.
func (k *Kafka) CreateTopic(t testing.TB, name string, partitions int32, settings Settings) {
	t.Helper()
	configs := map[string]*string{}
	for setting, value := range settings {
		configs[setting] = &value
	}
	admin := k.Handle(t).Admin()
	_, err := admin.CreateTopic(t.Context(), partitions, -1, configs, name)
	must(t, err)
	k.controller.await(t, "to serve "+name, func() error {
		admin := k.Handle(t).Admin() // a new one, since a client keeps the metadata in which the topic is unknown
		defer admin.Close()
		ends, err := admin.ListEndOffsets(t.Context(), name)
		if err != nil {
			return err
		}
		if len(ends[name]) != int(partitions) {
			return fmt.Errorf("%d partitions are known", len(ends[name]))
		}
		return ends.Error()
	})
}
