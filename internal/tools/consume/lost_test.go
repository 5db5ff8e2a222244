package consume

import (
	"bytes"
	"context"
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

func TestTheLogNamesAllThatUnreadRecordsMark(t *testing.T) {
	const now, old, later = 1799100000000, 1799100000000 - 180*minuteMillis, 1799100000000 + 60*minuteMillis
	for name, c := range map[string]struct {
		since []int64 // of each record
		lines int
	}{
		"a steady flood":          {slices.Repeat([]int64{now}, 30), 1},
		"an older record follows": {[]int64{now, now, old}, 2},
		"an older record leads":   {[]int64{old, now, now}, 1},
		"another incident":        {[]int64{now, later}, 2},
	} {
		var log bytes.Buffer
		f, p := &Feed{Log: slog.New(slog.NewTextHandler(&log, nil))}, new(partition)
		for _, since := range c.since {
			f.now.Store(max(now, since))
			f.logUnread(p, &Rejection{Record: new(kgo.Record), Err: errArrivedLate, lost: lostSince(since)})
		}
		from, _ := RepairPeriod(lostSince(slices.Min(c.since)))
		if !strings.Contains(log.String(), "from="+from) || strings.Count(log.String(), "\n") != c.lines {
			t.Errorf("%s: want %d lines, one from %s, and got:\n%s", name, c.lines, from, &log)
		}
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
	e := &event{Record: new(kgo.Record), before: codec.Position{Clock: unjudged + 60*minuteMillis}}
	if lost, err := f.lostPeriod(t.Context(), r, new(partition), e, 0); err != nil || lost != lostSince(unjudged) {
		t.Errorf("got %v and %v, want a period from the record's timestamp", lost, err)
	}
}
