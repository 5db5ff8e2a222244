package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/store/disk"
)

// inOnePage joins a stream's pages, which a shard reads as one run of bytes.
func inOnePage(t *testing.T, b *busyShard, stream *bytes.Buffer) *bytes.Buffer {
	r, err := checkpoint.NewStreamReader(stream, b.config.Map.Cluster)
	if err != nil {
		t.Fatal(err)
	}
	var all []byte
	readErr := eachPage(r, func(page []byte) error {
		all = append(all, page...)
		return nil
	})
	joined := new(bytes.Buffer)
	w, err := checkpoint.NewStreamWriter(joined, b.config.Map.Cluster, 0, 1, r.Meta())
	if err != nil || errors.Join(readErr, w.Page(all), w.Commit()) != nil {
		t.Fatal("the stream could not be rewritten")
	}
	return joined
}

func TestACopyIsLoadedAndSavedInPieces(t *testing.T) {
	b := newBusyShard(t, 1)
	b.rounds(6)
	var stream bytes.Buffer
	if err := b.store.Send(b.last, &stream); err != nil {
		t.Fatal(err)
	}
	other, _ := bootstrap(t, disk.NewMem(2))
	pauses := 0
	c, received, err := other.Receive(0, inOnePage(t, b, &stream), func() { pauses++ })
	if err != nil || received.Shard.Digest() != b.digest {
		t.Fatalf("a peer got another shard: %v", err)
	}
	if pieces := int(c.Bytes / pause.PieceBytes); pieces < 3 || pauses < 2*pieces {
		t.Errorf("loading and saving %d pieces took %d pauses", pieces, pauses)
	}
	saved, err := other.loadFile(&c)
	if err != nil || saved.Shard.Digest() != b.digest {
		t.Fatalf("the file has another shard: %v", err)
	}
	saved.Close()
	received.Close()
}
