package consume

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/home"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
)

// clusterDialer keeps a consumer's sessions to one cluster. Another at a reused address would take its records.
type clusterDialer struct {
	*Config
	first func(context.Context) (*transport.Client, error)
	home  home.Home
	last  *transport.Client
}

func (d *clusterDialer) dial(ctx context.Context) (client *transport.Client, err error) {
	if d.last == nil {
		client, err = d.first(ctx)
	} else {
		client, err = d.redial(ctx, d.last.Map())
	}
	if err == nil {
		d.home.Adopt(client.Map())
		d.last = client
		client.Connect(ctx)
	}
	return client, err
}

func (d *clusterDialer) redial(ctx context.Context, lastMap *shardmap.Map) (*transport.Client, error) {
	d.home.Adopt(lastMap) // the last session may have seen a promotion, and the cluster that it replaced may still answer
	config := d.Cluster
	config.Addrs = slices.Concat(config.Addrs, home.AddrsOf(lastMap.Nodes))
	dialHome := func() (*transport.Client, error) {
		ctx, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
		defer cancel()
		return transport.DialCluster(ctx, config, transport.Binding{Cluster: d.home.Cluster(), Lineage: d.home.Lineage(), OneJob: true})
	}
	client, err := dialHome()
	if err == nil {
		return client, nil
	}
	nodes := admin.NewClient(d.Cluster.Addrs, d.Cluster.Token, d.Cluster.TLS)
	defer nodes.Close()
	switch restored, refusal := d.home.SeekRestore(home.Search{Nodes: nodes, Addrs: d.Cluster.Addrs, Caller: "consumer"}); {
	case restored != nil:
		d.Log.Warn("a restore of the cluster has taken its place; feeding that from now on")
		d.home = *restored
		return dialHome()
	case refusal != nil:
		return nil, refusal
	}
	return nil, err
}
