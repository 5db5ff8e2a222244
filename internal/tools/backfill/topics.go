package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

// A fill or a top-up may take rows from topics. They follow those of the files, and from then on nothing tells the two apart. So a topic
// needs the same evidence as a file that it has every event.

// topicRows says where the topics' rows are in the rowTable. Partitions are read at once, so only each one's own order is fixed.
type topicRows struct {
	period      codec.Period
	first       int
	byPartition map[string][]rowRange
}

type rowRange struct{ first, count int }

// Name is what a message calls all of the job's sources.
func (j *Job) Name() string {
	var names []string
	if len(j.sources) == 1 {
		names = append(names, j.sources[0].Name)
	} else if len(j.sources) > 1 {
		names = append(names, words.Count(len(j.sources), "file"))
	}
	for _, topic := range j.options.Topics {
		names = append(names, topic.Topic)
	}
	return strings.Join(names, ", ")
}

func (j *Job) topicMapping() *ingest.Mapping {
	if j.options.TopicMapping == nil {
		return &j.options.Mapping
	}
	m := j.options.TopicMapping.Merged()
	m.Objects = j.options.Mapping.Objects
	return m
}

func partitionName(topic *consume.Reread, partition int) string {
	return fmt.Sprintf("%s, partition %d", topic.Topic, partition)
}

// readTopics is readFile for all topics.
func (j *Job) readTopics(ctx context.Context, selected selection, probes *spool) error {
	selected.period = selected.inTopics
	j.topicRows = topicRows{selected.period, len(j.rows.fates), map[string][]rowRange{}}
	var mu sync.Mutex
	for _, topic := range j.options.Topics {
		j.enter(ReadingTopic, 0)
		shown := 0
		records, err := topic.Read(ctx, j.codec, j.topicMapping(), selected.period, func(partition int, rows []ingest.Row) error {
			batch, name := j.encode(rows, &selected), partitionName(topic, partition)
			defer encodedPool.Put(batch)
			j.done.Add(int64(len(rows)))
			mu.Lock()
			defer mu.Unlock()
			j.topicRows.byPartition[name] = append(j.topicRows.byPartition[name], rowRange{len(j.rows.fates), len(rows)})
			j.show(batch, BadRow{File: name, IsRecord: true}, &shown)
			return j.keep(batch, probes)
		})
		switch expired, isExpired := errors.AsType[*consume.Expired](err); {
		case isExpired && selected.fills:
			return refuse("%s: %v. Give files with the earlier events, and --before %s. To fill only the later windows, give that time as --since.", topic.Topic, err, formatTime(expired.WholeFrom))
		case isExpired:
			return refuse("%s: %v. Give files with the period's events instead.", topic.Topic, err)
		case err != nil:
			return refuse("%s: %v", topic.Topic, err)
		}
		j.note(topic.Topic, "read %s, of which %s may be of the period", words.Count(records, "record"), humanize.Comma(j.done.Load()))
	}
	return nil
}

// reportBadRecords is reportBadRows for the topics.
func (j *Job) reportBadRecords(ctx context.Context) error {
	if !slices.ContainsFunc(j.rows.fates[j.topicRows.first:], awaitsReport) {
		return nil
	}
	var mu sync.Mutex
	passed := map[string]rowRange{} // how many of a partition's ranges, and how many rows of the next
	for _, topic := range j.options.Topics {
		_, err := topic.Read(ctx, j.codec, j.topicMapping(), j.topicRows.period, func(partition int, rows []ingest.Row) error {
			mu.Lock()
			defer mu.Unlock()
			name := partitionName(topic, partition)
			ranges, at := j.topicRows.byPartition[name], passed[name]
			for i := 0; i < len(rows) && at.first < len(ranges); i++ {
				j.reportIfBad(ranges[at.first].first+at.count, BadRow{File: name, Line: rows[i].Line, Text: rows[i].Text, IsRecord: true})
				if at.count++; at.count == ranges[at.first].count {
					at = rowRange{first: at.first + 1}
				}
			}
			passed[name] = at
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s: %w", topic.Topic, err)
		}
	}
	return nil
}
