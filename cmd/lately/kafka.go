package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/latelydb/lately/internal/ingest"
)

// kafkaConnection holds the flags that say how to reach the brokers and the schema registry. Passwords come from the
// environment, where other users of the machine can't see them.
type kafkaConnection struct {
	brokers                []string
	useTLS                 bool
	ca, cert, key          string
	mechanism, user        string
	registry, registryUser string
}

func (k *kafkaConnection) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&k.brokers, "brokers", nil, "any broker's `HOST:PORT`, or several with commas")
	flags.BoolVar(&k.useTLS, "kafka-tls", false, "reach the brokers by TLS, trusting the system's CAs")
	flags.StringVar(&k.ca, "kafka-ca", "", "trust this CA certificate `FILE` too, for the brokers and the registry; turns TLS on")
	flags.StringVar(&k.cert, "kafka-cert", "", "the consumer's own certificate `FILE`; turns TLS on")
	flags.StringVar(&k.key, "kafka-key", "", "the `FILE` with that certificate's key")
	flags.StringVar(&k.mechanism, "sasl", "", "the SASL `MECHANISM`: plain, scram-sha-256 or scram-sha-512")
	flags.StringVar(&k.user, "sasl-user", "", "the SASL user's `NAME`; the password is $LATELY_SASL_PASSWORD")
	flags.StringVar(&k.registry, "schema-registry", "", "read Avro, with the schemas at this `URL`")
	flags.StringVar(&k.registryUser, "registry-user", "", "the registry user's `NAME`; the password is $LATELY_REGISTRY_PASSWORD")
}

func (k *kafkaConnection) options() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(k.brokers...), kgo.ClientID("lately")}
	if k.useTLS || k.ca != "" || k.cert != "" {
		config, err := k.tlsConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	if k.mechanism == "" && k.user == "" {
		return options, nil
	}
	password := os.Getenv("LATELY_SASL_PASSWORD")
	mechanism := map[string]sasl.Mechanism{
		"plain":         plain.Auth{User: k.user, Pass: password}.AsMechanism(),
		"scram-sha-256": scram.Auth{User: k.user, Pass: password}.AsSha256Mechanism(),
		"scram-sha-512": scram.Auth{User: k.user, Pass: password}.AsSha512Mechanism(),
	}[k.mechanism]
	switch {
	case mechanism == nil:
		return nil, errors.New("--sasl: must be plain, scram-sha-256 or scram-sha-512")
	case k.user == "" || password == "":
		return nil, errors.New("--sasl needs --sasl-user and $LATELY_SASL_PASSWORD")
	}
	return append(options, kgo.SASL(mechanism)), nil
}

func (k *kafkaConnection) tlsConfig() (*tls.Config, error) {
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

// schemaRegistry returns nil if there is none.
func (k *kafkaConnection) schemaRegistry() (*ingest.Registry, error) {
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
	return ingest.NewRegistry(client), nil
}
