package consume

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestATimeInAWindowsFirstBucketIsNoPlaceholder(t *testing.T) {
	hour := time.Hour.Milliseconds()
	s, err := schema.Parse([]byte("fields: {card: string}\nentities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1h}}}}"))
	if err != nil {
		t.Fatal(err)
	}
	if got := longestReach(s); got != 2*hour {
		t.Errorf("windows reach back %d ms, want keep and a bucket", got)
	}
}

func TestTheLogNamesAllThatARunMarks(t *testing.T) {
	const now, old = 1799100000000, 1799100000000 - 180*minuteMillis
	invalid := api.Errorf(api.CodeInvalid, "broken")
	present, backdated, undated := Rejection{Err: invalid, rowsTime: now}, Rejection{Err: invalid, rowsTime: old}, Rejection{Err: invalid}
	doubtful := Rejection{Err: invalid, rowsTime: now, doubtful: true}
	late := Rejection{Err: errArrivedLate}
	times := func(n int, r Rejection) []Rejection { return slices.Repeat([]Rejection{r}, n) }
	for name, c := range map[string]struct {
		rejections []Rejection
		since      int64
		lines      int
	}{
		"a steady run":                                  {times(30, present), now, 1},
		"a run with no times, after a restart":          {times(30, undated), old, 1},
		"a record with no time joins a run":             {append(times(runLength, present), undated), old, 2},
		"a run takes in an older, single record":        {append(times(1, backdated), times(runLength, doubtful)...), old, 2},
		"a run of late records takes in an invalid one": {append(times(runLength, late), present), now, 2},
	} {
		var log bytes.Buffer
		f := &Feed{Log: slog.New(slog.NewTextHandler(&log, nil)), Rules: func() codec.Rules { return codec.NewestRules }}
		f.recall = func(_ context.Context, _ map[int32]offsetRange, look func(*Reader, *kgo.Record)) (int64, error) {
			look(&Reader{time: old}, nil)
			return 0, nil
		}
		for i := range c.rejections {
			c.rejections[i].Record = &kgo.Record{Offset: int64(i)}
			c.rejections[i].event = &event{number: int64(i), before: codec.Position{Clock: now}, untimely: []codec.Update{}}
		}
		p := &partition{queues: make([]queue, 1)}
		if err := f.flagRejections(t.Context(), p, c.rejections); err != nil {
			t.Fatal(err)
		}
		if got := p.queues[0].lost; got != lostSince(c.since) {
			t.Errorf("%s: marked %v, want %v", name, got, lostSince(c.since))
		}
		from, _ := RepairPeriod(lostSince(c.since))
		if !strings.Contains(log.String(), "from="+from) || strings.Count(log.String(), "\n") != c.lines {
			t.Errorf("%s: want %d lines, the last from %s, and got:\n%s", name, c.lines, from, &log)
		}
	}
}
