package main

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/latelydb/lately/internal/decisions"
	"github.com/latelydb/lately/internal/tools/consume/kafkaflags"
	"github.com/latelydb/lately/internal/wire/codec"
)

// decisionFlags say where a gateway logs its decisions. The log is off by default, since it holds personal data that no erasure
// reaches. Turn it on to explain declines or to try a shadow rule; journal/the-decision-log.md has its cost.
type decisionFlags struct {
	dir, topic string
	kafka      kafkaflags.Connection
}

func (f *decisionFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.dir, "decisions-dir", "", "log each named check's event and values to files in this `DIR`")
	flags.StringVar(&f.topic, "decisions-topic", "", "log them to this Kafka `TOPIC` instead")
	addSection(flags, kafkaSection, f.kafka.AddBrokerFlags)
}

// sink returns nil if there is to be no log.
func (f *decisionFlags) sink() (decisions.Sink, error) {
	switch {
	case f.dir != "" && f.topic != "":
		return nil, errors.New("give --decisions-dir or --decisions-topic, and not both")
	case (f.topic != "") != (len(f.kafka.Brokers) > 0):
		return nil, errors.New("--decisions-topic and --brokers go together")
	case f.dir != "":
		sink, err := decisions.Files(f.dir)
		if err != nil {
			return nil, fmt.Errorf("--decisions-dir: %w", err)
		}
		return sink, nil
	case f.topic == "":
		return nil, nil
	case !codec.ValidStreamName(f.topic):
		return nil, errors.New("--decisions-topic: a topic's name has only letters, digits, dots, dashes and underscores")
	}
	brokers, err := f.kafka.Options()
	if err != nil {
		return nil, err
	}
	return decisions.Topic(f.topic, brokers)
}
