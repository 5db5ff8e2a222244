package main

import (
	"errors"
	"slices"

	"github.com/spf13/pflag"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/backfill"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/tools/consume/kafkaflags"
)

// topicFlags name the topics that a fill or a top-up reads, beside its files or in their place.
type topicFlags struct {
	names      []string
	kafka      kafkaflags.Connection
	mapping    *ingest.Mapping
	tombstone  string
	uniqueKeys bool
}

func (t *topicFlags) add(flags *pflag.FlagSet) {
	flags.StringSliceVar(&t.names, "topic", nil, "read events from the Kafka topic of this `NAME`, with --brokers")
	flags.Func("topic-mapping", "read the topics by this mapping `FILE`, so that the other flags for reading events apply only to files", func(path string) error {
		t.mapping = new(ingest.Mapping)
		return t.mapping.ReadFile(path)
	})
	addRecordFlags(flags, &t.tombstone, &t.uniqueKeys)
	addSection(flags, kafkaSection, t.kafka.AddFlags)
}

// addRecordFlags adds the statements about a topic's records that all its readers need.
func addRecordFlags(flags *pflag.FlagSet, tombstone *string, uniqueKeys *bool) {
	flags.StringVar(tombstone, "tombstone", "", "read a tombstone as this `JSON` object, which deletes a table's row; skip states that tombstones delete none")
	flags.BoolVar(uniqueKeys, "unique-keys", false, "read a topic that is, or may be, compacted, and state that this removes no event")
}

// addTo gives a job's options the topics. paths are the job's files.
func (t *topicFlags) addTo(options *backfill.Options, paths []string) error {
	switch {
	case len(t.names) > 0 && len(t.kafka.Brokers) == 0:
		return errors.New("--topic needs --brokers")
	case len(t.names) > 0:
	case len(t.kafka.Brokers) > 0 || t.mapping != nil || t.tombstone != "" || t.uniqueKeys:
		return errors.New("--brokers, --topic-mapping, --tombstone and --unique-keys go with --topic")
	case len(paths) == 0:
		return errors.New("name at least one file")
	default:
		return nil
	}
	kafka, err := t.kafka.Options()
	if err != nil {
		return err
	}
	registry, err := t.kafka.SchemaRegistry()
	if err != nil {
		return err
	}
	options.TopicMapping = t.mapping
	for _, name := range slices.Compact(slices.Sorted(slices.Values(t.names))) {
		options.Topics = append(options.Topics, &consume.Reread{
			Topic: name, Format: consume.Format{Registry: registry}, Tombstone: t.tombstone, Connect: consume.Brokers(kafka, name, t.uniqueKeys),
		})
	}
	return nil
}
