package archive

import (
	"context"
	"errors"
	"time"
)

// CheckpointRequestPoll is how often a node calls CheckpointsRequested and SizesRequested.
const CheckpointRequestPoll = 5 * time.Second

func (t Timeline) checkpointRequestName() string { return t.folder() + "requests/c" }

// RequestCheckpoints asks the timeline's nodes to archive a checkpoint of each shard whose last one precedes a time.
func (t Timeline) RequestCheckpoints(ctx context.Context, at int64) error {
	return t.archive.putJSON(ctx, t.checkpointRequestName(), at)
}

// CheckpointsRequested returns the time of the last RequestCheckpoints, or 0.
func (t Timeline) CheckpointsRequested(ctx context.Context) (int64, error) {
	return t.readRequest(ctx, t.checkpointRequestName())
}

func (t Timeline) readRequest(ctx context.Context, name string) (at int64, _ error) {
	if err := t.archive.getJSON(ctx, name, &at); !errors.Is(err, ErrUnreadable) {
		return at, err
	}
	return 0, nil
}
