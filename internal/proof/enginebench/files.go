package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A recording is two files. PREFIX.state has each shard's snapshot pages, followed by an empty page. PREFIX.trace has
// the rounds.

// message is a log entry or a query, with the number of its shard.
type message struct {
	shard int
	data  []byte
}

// round is the traffic of roundMillis.
type round struct {
	now     int64
	entries []message
	// Each check is recorded twice: as a plain read, and with its own event.
	plain, withEvent []message
	checks           int
}

func (r *round) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(codec.AppendTime(dst, r.now), uint64(r.checks))
	for _, messages := range [][]message{r.entries, r.plain, r.withEvent} {
		dst = binary.AppendUvarint(dst, uint64(len(messages)))
		for _, m := range messages {
			dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(m.shard)), m.data)
		}
	}
	return dst
}

// read overwrites the round with the next one of a trace. It copies the messages to buffer, so that they are as warm
// as if they had just come from a socket, and returns the buffer.
func (r *round) read(trace *codec.Reader, buffer []byte) []byte {
	r.now = trace.Time()
	r.checks = int(trace.Uvarint())
	for _, messages := range []*[]message{&r.entries, &r.plain, &r.withEvent} {
		*messages = (*messages)[:0]
		for range trace.Uvarint() {
			shard := trace.Int(shardCount - 1)
			start := len(buffer)
			buffer = append(buffer, trace.Bytes()...)
			*messages = append(*messages, message{shard, buffer[start:]})
		}
	}
	return buffer
}

// writeFile creates a file from what write produces. The writer keeps its first error for the end.
func writeFile(path string, write func(*bufio.Writer)) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, 1<<20)
	write(out)
	return errors.Join(out.Flush(), file.Close())
}

// mapFile maps a file for the rest of the process's life.
func mapFile(path string) (codec.Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return codec.Reader{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return codec.Reader{}, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	return codec.NewReader(data), err
}

func saveState(prefix string, shards []*engine.Shard) error {
	return writeFile(prefix+".state", func(out *bufio.Writer) {
		var page, framed []byte
		for _, shard := range shards {
			snapshot := shard.Snapshot()
			for done := false; !done; {
				page, done = snapshot.Next(page[:0])
				if len(page) > 0 {
					framed = codec.AppendBytes(framed[:0], page)
					_, _ = out.Write(framed)
				}
			}
			snapshot.Close()
			_ = out.WriteByte(0)
		}
	})
}

func loadState(prefix string, pool *engine.Pool) ([]*engine.Shard, error) {
	state, err := mapFile(prefix + ".state")
	if err != nil {
		return nil, err
	}
	shards := make([]*engine.Shard, shardCount)
	for i := range shards {
		shards[i] = engine.NewShard(pool, secret, i, shardCount)
		for page := state.Bytes(); len(page) > 0 && err == nil; page = state.Bytes() {
			err = shards[i].Load(page)
		}
		if err := errors.Join(err, shards[i].FinishLoad()); err != nil {
			return nil, fmt.Errorf("shard %d of %s.state: %w", i, prefix, err)
		}
	}
	return shards, nil
}
