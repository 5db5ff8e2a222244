package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"

	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

func (s *streamed) configureTopic(name, value string) {
	s.t.Helper()
	altered, err := s.brokers.Admin().AlterTopicConfigs(s.t.Context(), []kadm.AlterConfig{{Name: name, Value: &value}}, "payments")
	must(s.t, err)
	must(s.t, altered[0].Err)
}

func TestAConsumerFollowsTheSettingForUncleanElections(t *testing.T) {
	const setting = "unclean.leader.election.enable"
	s := startStreamed(t)
	s.configureTopic(setting, "true")
	consumer := s.consume()
	awaitHeartbeats := func() { // the first may have asked the brokers before this call
		for range 3 {
			s.produce(streamCards)
			s.wantAll(true)
		}
	}
	awaitHeartbeats()
	s.configureTopic(setting, "false")
	awaitHeartbeats()
	s.brokers.ShufflePartitionLeaders()
	awaitHeartbeats()

	s.configureTopic(setting, "true")
	s.brokers.ShufflePartitionLeaders()
	s.waitForLog(consumer, "the partition has a new leader")
	s.wantAll(false)
}

func TestACompactedTopicIsRefusedUnlessItsKeysAreUnique(t *testing.T) {
	s := startStreamed(t)
	s.configureTopic("cleanup.policy", "compact,delete")
	s.produce(100)
	s.refused("is compacted", s.consumeArgs()...)
	s.consume("--unique-keys")
	s.wantAll(true)
}

func TestTheConsumerSaysWhoseTimestampsItGoesBy(t *testing.T) {
	s := startStreamed(t)
	s.waitForLog(s.consume(), "the producers' timestamps")
	s.configureTopic("message.timestamp.type", "LogAppendTime")
	s.waitForLog(s.consume(), "the brokers' timestamps")
}

func TestAvroWaitsForItsRegistry(t *testing.T) {
	const schema = `{"type": "record", "name": "Payment", "fields": [{"name": "id", "type": "string"}, {"name": "time", "type": "long"},
		{"name": "type", "type": "string"}, {"name": "outcome", "type": "string"}, {"name": "amount", "type": "long"},
		{"name": "card_id", "type": "string"}, {"name": "account_id", "type": "string"}]}`
	s := startStreamed(t)
	registry := srfake.New()
	defer registry.Close()
	registry.SeedSchema("payments", 1, 7, sr.Schema{Schema: schema})
	var serving atomic.Bool
	registry.Intercept(func(w http.ResponseWriter, _ *http.Request) (handled bool) {
		if serving.Load() {
			return false
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	inAvro, records := avro.MustParse(schema), s.invent(200, time.Now())
	for _, record := range records[100:] { // the others stay JSON
		var value any
		must(t, inAvro.DecodeJSON(record.Value, &value))
		encoded, err := inAvro.AppendEncode(binary.BigEndian.AppendUint32([]byte{0}, 7), value)
		must(t, err)
		record.Value = encoded
	}
	s.send(s.producer, records...)
	s.refused("give --schema-registry", s.consumeArgs()...)
	s.waitForLog(s.consume("--schema-registry", registry.URL(), "--dead-letter", "rejected"), "the schema registry")
	serving.Store(true)
	s.wantAll(true)
}

func TestEachSASLMechanismWithAClientCertificate(t *testing.T) {
	t.Parallel()
	c, certs := start(t, dev.Options{}), t.TempDir()
	_, err := security.Issue(certs, []string{"127.0.0.1"}, time.Hour)
	must(t, err)
	ca, pem := filepath.Join(certs, security.CAFile), filepath.Join(certs, "node", "node.pem")
	own, err := tls.LoadX509KeyPair(pem, pem)
	must(t, err)
	authority, err := os.ReadFile(ca)
	must(t, err)
	mutual := &tls.Config{Certificates: []tls.Certificate{own}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	mutual.ClientCAs.AppendCertsFromPEM(authority)
	mutual.RootCAs = mutual.ClientCAs
	for mechanism, producers := range map[string]sasl.Mechanism{
		"plain":         plain.Auth{User: "lately", Pass: "sesame"}.AsMechanism(),
		"scram-sha-256": scram.Auth{User: "lately", Pass: "sesame"}.AsSha256Mechanism(),
		"scram-sha-512": scram.Auth{User: "lately", Pass: "sesame"}.AsSha512Mechanism(),
	} {
		brokers := kafkatest.Start(t, 1, []string{mechanism}, kfake.TLS(mutual), kfake.EnableSASL(), kfake.Superuser(producers.Name(), "lately", "sesame"))
		record := &kgo.Record{Topic: mechanism, Value: []byte(paymentJSON(mechanism, mechanism, 1, time.Now()))}
		must(t, brokers.Client(kgo.DialTLSConfig(mutual), kgo.SASL(producers)).ProduceSync(t.Context(), record).FirstErr())
		cmd := c.command("consume", "--brokers", brokers.Addrs(), "--topic", mechanism,
			"--kafka-ca", ca, "--kafka-cert", pem, "--kafka-key", pem, "--sasl", mechanism, "--sasl-user", "lately")
		cmd.Env = append(cmd.Env, "LATELY_SASL_PASSWORD=sesame")
		kafkatest.Spawn(t, cmd)
		eventually(t, fmt.Sprint("the event, by ", mechanism), waitTimeout, func() bool { return c.lately("ask", "card", mechanism, "attempts") == "1" })
	}
}
