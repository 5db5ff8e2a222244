package decisions

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// stuckSink takes nothing until it is released.
type stuckSink struct {
	released chan struct{}
	lines    map[string]int
}

func (s *stuckSink) Write(ctx context.Context, chunks [][]byte) (int, error) {
	select {
	case <-s.released:
	case <-ctx.Done():
		return countLines(bytes.Join(chunks, nil)), ctx.Err()
	}
	for line := range bytes.Lines(bytes.Join(chunks, nil)) {
		s.lines[string(bytes.TrimSpace(line))]++
	}
	return 0, nil
}

func (*stuckSink) Close() error { return nil }

// messages is a program's log.
type messages struct {
	mu   sync.Mutex
	text strings.Builder
}

func (m *messages) Write(line []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.text.Write(line)
}

func (m *messages) want(t *testing.T, text string) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !strings.Contains(m.text.String(), text) {
		t.Errorf("the program's log lacks %q:\n%s", text, &m.text)
	}
}

func TestAStuckSinkDelaysNobodyAndEveryLineIsWrittenOrCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, each, lineBytes = 4, 5000, 4 << 10
		sink, said := &stuckSink{make(chan struct{}), map[string]int{}}, new(messages)
		log, began := NewLog(sink, slog.New(slog.NewTextHandler(said, nil))), time.Now()
		var adding sync.WaitGroup
		for caller := range callers {
			adding.Go(func() {
				for i := range each {
					log.Add(fmt.Appendf(nil, "%*d\n", lineBytes-1, caller*each+i))
				}
			})
		}
		if adding.Wait(); time.Since(began) > 0 {
			t.Errorf("the callers waited %v", time.Since(began))
		}
		kept := log.waiting()
		if kept > maxWaitingBytes/lineBytes || kept < maxWaitingBytes/lineBytes*9/10 || kept+log.dropped() != callers*each {
			t.Errorf("%d lines wait and %d are dropped, of %d", kept, log.dropped(), callers*each)
		}
		time.Sleep(2*reportInterval + time.Second)
		said.want(t, fmt.Sprint("so_far=", callers*each-kept))
		said.want(t, "wait in memory")

		close(sink.released)
		time.Sleep(time.Second)
		log.Add([]byte("later\n"))
		log.Close(time.Second)
		if written := log.written.Load(); written != kept+1 || len(sink.lines) != int(written) || sink.lines["later"] != 1 {
			t.Errorf("%d lines count as written, and the sink has %d; want %d", written, len(sink.lines), kept+1)
		}
	})
}

func TestAStuckSinkDoesNotKeepAGatewayFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		said := new(messages)
		log := NewLog(&stuckSink{}, slog.New(slog.NewTextHandler(said, nil)))
		log.Add([]byte("one\n"))
		log.Add([]byte("two\n"))
		log.Close(time.Second)
		said.want(t, "so_far=2")
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFilesHaveOnlyWholeLinesThroughAFullDiskAndADeletion(t *testing.T) {
	synctest.Test(t, filesHaveOnlyWholeLines) // its clock stands still, so no hour ends
}

func filesHaveOnlyWholeLines(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "log")
	sink, err := Files(dir)
	must(t, err)
	write := func(letter string, wantLost int) {
		t.Helper()
		if lost, err := sink.Write(t.Context(), [][]byte{bytes.Repeat([]byte(strings.Repeat(letter, 999)+"\n"), 700)}); lost != wantLost || (err != nil) != (lost > 0) {
			t.Fatalf("%d lines were lost, with the error %v; want %d", lost, err, wantLost)
		}
	}
	want := func(letters string) {
		t.Helper()
		paths, _ := filepath.Glob(filepath.Join(dir, "*.jsonl"))
		var text []byte
		for _, path := range paths {
			part, err := os.ReadFile(path)
			must(t, err)
			text = append(text, part...)
		}
		if len(text) != len(letters)*700_000 || text[0] != letters[0] || text[len(text)-2] != letters[len(letters)-1] {
			t.Fatalf("the files have %d bytes, want the lines of %q", len(text), letters)
		}
	}

	// A limit on the size of files stands in for a full disk, and also takes a part of a write.
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	write("a", 0)
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1_000_500, Max: limit.Max}))
	write("b", 700)
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	want("a")
	write("c", 0)
	want("ac")

	must(t, os.RemoveAll(dir))
	write("d", 0)
	must(t, sink.Close())
	want("d")
}
