package decisions

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
)

// wantAllKept logs some lines after each trouble, and compares what can then be read with what was logged. None may be dropped.
func wantAllKept(t *testing.T, sink Sink, read func() []string, troubles ...func()) {
	log := NewLog(sink, slog.New(slog.DiscardHandler))
	defer log.Close(time.Second)
	for round, trouble := range troubles {
		trouble()
		var added []string
		for i := range 2000 {
			added = append(added, fmt.Sprintf("%d-%d-%s%s%s", round, i, rand.Text(), rand.Text(), rand.Text())) // which no compression shrinks much
			log.Add([]byte(added[i] + "\n"))
		}
		for log.waiting() > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		found := slices.DeleteFunc(read(), func(line string) bool { return !strings.HasPrefix(line, fmt.Sprint(round, "-")) })
		slices.Sort(found)
		if slices.Sort(added); !slices.Equal(found, added) || log.dropped() > 0 {
			t.Fatalf("after trouble %d, the log has %d of %d lines, and counts %d as dropped", round, len(found), len(added), log.dropped())
		}
	}
}

func TestNoEditOfAFileLosesALaterDecision(t *testing.T) {
	dir := t.TempDir()
	paths := func() []string {
		found, _ := filepath.Glob(filepath.Join(dir, "*.jsonl"))
		return found
	}
	edit := func(change func(path string) error) func() {
		return func() {
			for _, path := range paths() {
				must(t, change(path))
			}
		}
	}
	read := func() (lines []string) {
		for _, path := range paths() {
			text, err := os.ReadFile(path)
			must(t, err)
			lines = append(lines, strings.Split(string(text), "\n")...)
		}
		return lines
	}
	sink, err := Files(dir)
	must(t, err)
	wantAllKept(t, sink, read, func() {},
		edit(func(path string) error { // as sed -i does, even if it changes nothing
			text, _ := os.ReadFile(path)
			must(t, os.WriteFile(path+".new", text, 0o600))
			return os.Rename(path+".new", path)
		}),
		edit(func(path string) error { // as logrotate does
			must(t, os.Rename(path, path+".1"))
			return os.WriteFile(path, nil, 0o600)
		}),
		edit(func(path string) error { return os.Truncate(path, 0) }),
		edit(os.Remove))
}

func TestNoChangeOfATopicLosesALaterDecision(t *testing.T) {
	const name = "decisions"
	brokers := kafkatest.Start(t, 1, []string{name})
	admin := brokers.Admin()
	recreate := func(configs map[string]*string) func() {
		return func() {
			time.Sleep(time.Second) // a producer makes only one new client in that time
			_, err := admin.DeleteTopic(t.Context(), name)
			must(t, err)
			_, err = admin.CreateTopic(t.Context(), 1, 1, configs, name)
			must(t, err)
		}
	}
	refuseOnce := func() {
		brokers.ControlKey(kmsg.InitProducerID.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			response := request.ResponseKind().(*kmsg.InitProducerIDResponse)
			response.ErrorCode = kerr.ClusterAuthorizationFailed.Code
			return response, nil, true
		})
	}
	read := func() (lines []string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		reader := brokers.Client(kgo.ConsumeTopics(name))
		for end := brokers.PartitionInfo(name, 0).HighWatermark; int64(len(lines)) < end && ctx.Err() == nil; {
			reader.PollFetches(ctx).EachRecord(func(r *kgo.Record) { lines = append(lines, string(r.Value)) })
		}
		return lines
	}
	sink, err := Topic(name, []kgo.Opt{kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.MetadataMinAge(50 * time.Millisecond)})
	must(t, err)
	wantAllKept(t, sink, read, refuseOnce, recreate(nil), recreate(map[string]*string{"max.message.bytes": new("8000")}))
}
