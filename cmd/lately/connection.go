package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/daemon/security"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/socket"
)

// defaultAddr is the first node of "lately dev".
const (
	defaultPort = "7400"
	defaultAddr = "127.0.0.1:" + defaultPort
)

// callTimeout is how long a command waits for one reply. It outlasts any failover.
const callTimeout = 15 * time.Second

// connection holds the flags that say how to reach a cluster. A flag wins over
// its environment variable, which is read late so that help never shows a token.
type connection struct {
	addrFlag, tokenFlag, caFlag, certsFlag string
}

// addConnectionFlags gives cmd and its subcommands --addr, --token and --ca.
func addConnectionFlags(cmd *cobra.Command) *connection {
	var c connection
	addSection(cmd.PersistentFlags(), connectionSection, func(flags *pflag.FlagSet) {
		flags.StringVar(&c.addrFlag, "addr", "", "any node's `HOST:PORT`, or several with commas (default $LATELY_ADDR, else "+defaultAddr+")")
		flags.StringVar(&c.tokenFlag, "token", "", "access `TOKEN` (default $LATELY_TOKEN)")
		flags.StringVar(&c.caFlag, "ca", "", "the cluster's CA certificate `FILE`; turns TLS on (default $LATELY_CA)")
	})
	return &c
}

// addNodeCertsFlag is for the commands that must work when no admin token does.
func (c *connection) addNodeCertsFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.certsFlag, "certs", "", "show the nodes' certificate from this `DIR`, in place of --token and --ca")
}

// addrs returns at least one HOST:PORT. An address may be typed as a URL, or without its port.
func (c *connection) addrs() []string {
	if addrs := splitAddrs(c.addrList()); len(addrs) > 0 {
		return addrs
	}
	return []string{defaultAddr}
}

// explainDefaultAddr adds advice to a failure to connect to defaultAddr, which a user gets by naming no cluster.
func explainDefaultAddr(err error) error {
	if failed, _ := errors.AsType[*net.OpError](err); admin.IsUnreachable(err) && fmt.Sprint(failed.Addr) == defaultAddr {
		return fmt.Errorf(`%w (start a cluster with "lately dev", or name one with --addr or $LATELY_ADDR)`, err)
	}
	return err
}

func splitAddrs(list string) []string {
	var addrs []string
	for addr := range strings.SplitSeq(list, ",") {
		addr = strings.TrimSpace(addr)
		if _, rest, isURL := strings.Cut(addr, "://"); isURL {
			addr = strings.TrimSuffix(rest, "/")
		}
		if addr != "" && !strings.Contains(addr, ":") {
			addr += ":" + defaultPort
		}
		if addr != "" {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (c *connection) caFile() string { return cmp.Or(c.caFlag, os.Getenv("LATELY_CA")) }

func (c *connection) addrList() string { return cmp.Or(c.addrFlag, os.Getenv("LATELY_ADDR")) }

func (c *connection) token() string {
	return strings.TrimSpace(cmp.Or(c.tokenFlag, os.Getenv("LATELY_TOKEN")))
}

// tlsConfig returns nil for a cluster without TLS.
func (c *connection) tlsConfig() (*tls.Config, error) {
	if c.certsFlag != "" {
		credentials, err := security.Load(c.certsFlag)
		if err != nil {
			return nil, fmt.Errorf("--certs: %w", err)
		}
		return credentials.PeerTLS(), nil
	}
	path := c.caFile()
	if path == "" {
		if strings.Contains(c.addrList(), "https://") {
			return nil, errors.New("an https address needs --ca, the cluster's ca.crt")
		}
		return nil, nil
	}
	config, err := security.ClientTLS(path)
	if err != nil {
		return nil, fmt.Errorf("--ca: %w", err)
	}
	return config, nil
}

// admin returns a client for the admin interface. It connects only when it is used.
func (c *connection) admin() (*admin.Client, error) {
	config, err := c.tlsConfig()
	if err != nil {
		return nil, err
	}
	return admin.NewClient(c.addrs(), c.token(), config), nil
}

// runAdmin gives a command's RunE, which calls run with an admin client and then closes it.
func (c *connection) runAdmin(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		cluster, err := c.admin()
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(cmd, cluster, args)
	}
}

// withAdmin makes a few short admin calls, and gives up on a cluster that doesn't answer.
func (c *connection) withAdmin(ctx context.Context, call func(context.Context, *admin.Client) error) error {
	cluster, err := c.admin()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx, cluster)
}

// adminWithFailover is admin for a long task: it goes on to other nodes if those at --addr die.
func (c *connection) adminWithFailover(ctx context.Context) (all *admin.Client, err error) {
	err = c.withAdmin(ctx, func(ctx context.Context, cluster *admin.Client) error {
		m, err := cluster.At(socket.WithSecondTry(c.addrs())...).Map(ctx)
		if err != nil {
			return err
		}
		addrs := c.addrs()
		for _, node := range m.Nodes {
			addrs = append(addrs, node.Addr)
		}
		all = cluster.At(addrs...)
		return nil
	})
	return all, err
}

func (c *connection) clientConfig() (transport.Config, error) {
	config, err := c.tlsConfig()
	return transport.Config{Addrs: c.addrs(), Token: c.token(), TLS: config}, err
}

// dial returns a data client. Unlike transport.Dial, it doesn't wait for an address where nothing listens, and it fails
// if no node can be reached at its advertised address.
func (c *connection) dial(ctx context.Context) (client *transport.Client, err error) {
	config, err := c.clientConfig()
	if err != nil {
		return nil, err
	}
	err = c.withAdmin(ctx, func(ctx context.Context, cluster *admin.Client) error {
		if err := cluster.At(socket.WithSecondTry(config.Addrs)...).Call(ctx, http.MethodGet, "/healthz", nil, nil); admin.IsUnreachable(err) {
			return err
		}
		dialed, err := transport.DialCluster(ctx, config, transport.Binding{OneJob: true})
		if err != nil {
			return err
		}
		if err := cluster.Of(dialed.Cluster()).ReachAdvertised(ctx, dialed.Addrs()...); err != nil {
			_ = dialed.Close() // it has made no call
			return err
		}
		client = dialed
		return nil
	})
	return client, err
}
