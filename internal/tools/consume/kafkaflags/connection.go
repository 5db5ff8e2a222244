// Package kafkaflags turns command-line flags into connections to Kafka's brokers and its schema registry.
package kafkaflags

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/latelydb/lately/internal/ingest"
)

// Connection holds the flags that say how to reach the brokers and the schema registry. Passwords come from the
// environment, where other users of the machine can't see them.
type Connection struct {
	Brokers                []string
	useTLS                 bool
	ca, cert, key          string
	sasl                   saslFlags
	registry, registryUser string
	indexes                ingest.MessageIndexes
}

// AddBrokerFlags adds the flags that Options reads.
func (k *Connection) AddBrokerFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&k.Brokers, "brokers", nil, "any broker's `HOST:PORT`, or several with commas")
	flags.BoolVar(&k.useTLS, "kafka-tls", false, "reach the brokers by TLS, trusting the system's CAs")
	flags.StringVar(&k.ca, "kafka-ca", "", "trust this CA certificate `FILE` too, for the brokers and the registry; turns TLS on")
	flags.StringVar(&k.cert, "kafka-cert", "", "this program's own certificate `FILE`; turns TLS on")
	flags.StringVar(&k.key, "kafka-key", "", "the `FILE` with that certificate's key")
	k.sasl.add(flags)
}

// AddFlags adds all the flags that fill in k.
func (k *Connection) AddFlags(flags *pflag.FlagSet) {
	k.AddBrokerFlags(flags)
	flags.StringVar(&k.registry, "schema-registry", "", "read Avro and Protobuf, with the schemas at this `URL`")
	flags.StringVar(&k.registryUser, "registry-user", "", "the registry user's `NAME`; the password is $LATELY_REGISTRY_PASSWORD")
	flags.Func("protobuf-indexes", "`HOW` producers number nested messages after a map: declared (Java) or compiled (Python)", func(text string) error {
		if k.indexes = ingest.MessageIndexes(text); k.indexes != ingest.DeclaredIndexes && k.indexes != ingest.CompiledIndexes {
			return errors.New("must be declared or compiled")
		}
		return nil
	})
}

// dialTimeout leaves a request the time to try another broker, if the first one's machine is gone.
const dialTimeout = 2 * time.Second

// Options returns what a client needs to reach the brokers.
func (k *Connection) Options() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(k.Brokers...), kgo.ClientID("lately"), kgo.DialTimeout(dialTimeout)}
	if k.useTLS || k.ca != "" || k.cert != "" {
		config, err := k.tlsConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	mechanism, err := k.sasl.mechanism()
	if mechanism != nil {
		options = append(options, kgo.SASL(mechanism))
	}
	return options, err
}

func (k *Connection) tlsConfig() (*tls.Config, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: roots}
	if k.ca != "" {
		text, err := os.ReadFile(k.ca)
		if err != nil {
			return nil, fmt.Errorf("--kafka-ca: %w", err)
		}
		if !roots.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("--kafka-ca: %s holds no certificate in PEM", k.ca)
		}
	}
	if k.cert != "" || k.key != "" {
		own, err := tls.LoadX509KeyPair(k.cert, k.key)
		if err != nil {
			return nil, fmt.Errorf("--kafka-cert and --kafka-key: %w", err)
		}
		config.Certificates = []tls.Certificate{own}
	}
	return config, nil
}

// SchemaRegistry returns nil if there is none.
func (k *Connection) SchemaRegistry() (*ingest.Registry, error) {
	if k.registry == "" {
		return nil, nil
	}
	config, err := k.tlsConfig()
	if err != nil {
		return nil, err
	}
	options := []sr.ClientOpt{sr.URLs(k.registry), sr.DialTLSConfig(config)}
	if k.registryUser != "" {
		options = append(options, sr.BasicAuth(k.registryUser, os.Getenv("LATELY_REGISTRY_PASSWORD")))
	}
	client, err := sr.NewClient(options...)
	if err != nil {
		return nil, fmt.Errorf("--schema-registry: %w", err)
	}
	return ingest.NewRegistry(client, k.indexes), nil
}
