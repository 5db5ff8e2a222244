package e2e

import (
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/wire/codec"
)

// answersWithoutLag is answers for a cluster whose streams have no consumer any more. If that has made answers incomplete, it tells
// the shards what the consumer of an idle topic would, and asks again.
func (c *cluster) answersWithoutLag(questions []object) []object {
	c.t.Helper()
	answers := c.answers(questions)
	if !slices.ContainsFunc(answers, isFlaggedForLag) {
		return answers
	}
	for shard := range valueOf(c.Admin().Map(c.t.Context())).Shards {
		held := valueOf(codec.ParseStreams(c.queryRaw(shard, codec.Inspection{Kind: codec.InspectStreams}.Query())))
		for _, stream := range held.Streams {
			progress := codec.Progress{Stream: stream.ID}
			for number, p := range stream.Partitions {
				p.Clock = held.Now
				progress.Stretches = append(progress.Stretches, codec.Stretch{Partition: number, From: p.Offset, To: p.Position})
			}
			c.submitRaw(shard, new(codec.Builder).AppendStream(nil, &progress))
		}
	}
	return c.answers(questions)
}

// isFlaggedForLag goes by the words that the reasons of all releases share.
func isFlaggedForLag(answer object) bool {
	reason, _ := answer["reason"].(string)
	return strings.HasSuffix(reason, "been unread for over a minute")
}
