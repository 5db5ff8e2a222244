package codec

import "github.com/latelydb/lately/internal/poison"

// Poison is for a plan that goes back to a pool. See package poison.
func (p *Plan) Poison() {
	for i := range p.Queries {
		if poison.Enabled {
			q := &p.Queries[i]
			poison.Bytes(q.Data)
			q.Shard, q.Update = -1, -1
		}
	}
}
