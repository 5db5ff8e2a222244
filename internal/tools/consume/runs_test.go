package consume

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestATimeInAWindowsFirstBucketIsNoPlaceholder(t *testing.T) {
	hour := time.Hour.Milliseconds()
	s, err := schema.Parse([]byte("fields: {card: string}\nentities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1h}}}}"))
	if err != nil {
		t.Fatal(err)
	}
	if got := s.LongestWindow(); got != 2*hour {
		t.Errorf("windows reach back %d ms, want keep and a bucket", got)
	}
}

func TestTheLogNamesAllThatARunMarks(t *testing.T) {
	const now, old = 1799100000000, 1799100000000 - 180*minuteMillis
	present, backdated, late := letter{period: lostSince(now)}, letter{period: lostSince(old)}, letter{late: make([]codec.Update, 1)}
	times := func(n int, l letter) []letter { return slices.Repeat([]letter{l}, n) }
	for name, c := range map[string]struct {
		letters []letter
		since   int64
		lines   int
	}{
		"a steady run":                                  {times(30, present), now, 1},
		"an older record joins a run":                   {append(times(runLength, present), backdated), old, 2},
		"a run takes in an older, single record":        {append(times(1, backdated), times(runLength, present)...), old, 1},
		"a run of late records takes in an invalid one": {append(times(runLength, late), present), now, 2},
	} {
		var log bytes.Buffer
		f, run := &Feed{Log: slog.New(slog.NewTextHandler(&log, nil))}, new(letters)
		for i, l := range c.letters {
			l.number = int64(i)
			f.logRun(new(partition), run, run.add(&l, false), "a run")
		}
		from, _ := RepairPeriod(lostSince(c.since))
		if !strings.Contains(log.String(), "from="+from) || strings.Count(log.String(), "\n") != c.lines {
			t.Errorf("%s: want %d lines, the last from %s, and got:\n%s", name, c.lines, from, &log)
		}
	}
}

// A consumer reads a record again amid a flood of which the saved tally has only the end.
func TestATallyThatOverflowsMissesNoRun(t *testing.T) {
	const shards = 1 << 16
	var flood letters
	for n := range int64(10 * maxSavedLetters) {
		flood.add(&letter{number: 1<<50 + 2*n, offset: 1 << 50}, false)
	}
	encoded := flood.appendTo(nil)
	if 2*len(encoded)+4*binary.MaxVarintLen64 > codec.MaxTallyBytes {
		t.Errorf("one of a tally's two lists takes %d bytes", len(encoded))
	}
	saved := readLetters(new(codec.NewReader(encoded)), shards)
	if due := saved.add(&letter{number: 1<<50 + 1}, false); len(due) != 1 {
		t.Errorf("%d letters are marked, want the new one", len(due))
	}
}

func TestARecordThatASearchPassedOverStandsInForTheEarlierEvent(t *testing.T) {
	if testing.Short() {
		t.Skip("waits until a search stops asking the registry")
	}
	const unjudged = 1799100000000
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(100 * time.Millisecond)
		http.Error(w, `{"error_code": 40403}`, http.StatusNotFound)
	}))
	defer registry.Close()
	client, err := sr.NewClient(sr.URLs(registry.URL))
	if err != nil {
		t.Fatal(err)
	}
	s, err := schema.Parse([]byte("fields: {card: string}\nentities: {card: {key: card, seen: {keep: 1h}}}"))
	if err != nil {
		t.Fatal(err)
	}
	r, err := NewReader(codec.New(s, [16]byte{}, 1), new(ingest.Mapping), Format{Registry: ingest.NewRegistry(client, "")})
	if err != nil {
		t.Fatal(err)
	}
	f := &Feed{ReadAgain: func(_ context.Context, _ int, _, _ int64, look func(*kgo.Record) bool) error {
		for id := range byte(200) { // the registry has none of these schemas
			look(&kgo.Record{Value: []byte{0, 0, 0, 0, 1 + id, '{', '}'}, Timestamp: time.UnixMilli(unjudged)})
		}
		return nil
	}}
	l := &letter{isUndated: true, period: lostSince(unjudged + 60*minuteMillis)}
	if err := f.recall(t.Context(), r, new(partition), []*letter{l}); err != nil || l.period != lostSince(unjudged) {
		t.Errorf("got %v and %v, want a period from the record's timestamp", l.period, err)
	}
}
