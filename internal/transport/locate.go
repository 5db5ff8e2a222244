package transport

import (
	"context"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Location says which nodes hold an entity.
type Location struct {
	Shard       int      `json:"shard"`
	Epoch       uint64   `json:"epoch"`
	Primary     string   `json:"primary"`
	Secondaries []string `json:"secondaries"`
}

// Locate asks an entity's shard who its primary is now, waiting for one if need be.
func (c *Client) Locate(ctx context.Context, entity string, key ...string) (Location, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	ctx = pinShards(ctx, c.Shards())
	var shard int
	err := c.withFreshSchema(ctx, func(current *codec.Codec) (err *api.Error) {
		shard, err = current.ShardOf(entity, key...)
		return err
	})
	if err != nil {
		return Location{}, err
	}
	read, failure := c.queryPrimary(ctx, shard, nil)
	if failure != nil {
		return Location{}, failure
	}

	_ = c.refresh(ctx, false) // copies may have moved; if this fails, the old map is the best there is
	v := c.directory.view()
	location := Location{Shard: shard, Epoch: read.Epoch, Primary: read.Primary, Secondaries: []string{}}
	for _, id := range v.Shards[shard].Have {
		if name := v.Name(id); name != location.Primary {
			location.Secondaries = append(location.Secondaries, name)
		}
	}
	return location, nil
}
