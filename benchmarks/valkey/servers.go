package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/proof/bench"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/subprocess"
	"github.com/latelydb/lately/internal/wire/retry"
)

type settings struct {
	server       string
	primaries    int
	pin          bool
	primarySyncs bool
}

// valkey is a bench.Target: independent primaries, each with copies-1 replicas.
type valkey struct {
	*settings
	copies   int
	consumer atomic.Pointer[store] // the last client that was dialed for batches
}

type server struct {
	addr    string
	process *os.Process
	ended   <-chan error
	conn    *conn
}

type cluster struct {
	copies    int
	servers   []*server
	primaries []string
}

func (v *valkey) Start(ctx context.Context, setup bench.Setup) (bench.Cluster, error) {
	c := &cluster{copies: v.copies}
	for shard := range cmp.Or(v.primaries, len(setup.CPUs), 6) {
		for replica := range v.copies {
			// No RDB snapshots, and no replica is dropped for lagging.
			args := []string{"--save", "", "--client-output-buffer-limit", "replica 0 0 0", "--repl-diskless-sync-delay", "0", "--latency-tracking", "no"}
			if replica > 0 || v.copies > 1 && v.primarySyncs {
				// A rewrite of the log stalls acknowledgements, so none falls inside a run.
				args = append(args, "--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-min-size", "4gb")
			}
			cpus := setup.CPUs
			if v.pin && len(cpus) > 0 {
				cpus = probe.CPUs{cpus[(shard+replica)%len(cpus)]}
			}
			if err := c.start(ctx, v.server, filepath.Join(setup.Dir, fmt.Sprint(shard, "-", replica)), cpus, args); err != nil {
				return nil, errors.Join(err, c.Stop())
			}
			if replica == 0 {
				c.primaries = append(c.primaries, c.servers[len(c.servers)-1].addr)
			}
		}
	}
	return c, nil
}

func (c *cluster) start(ctx context.Context, program, dir string, cpus probe.CPUs, args []string) error {
	free, err := dev.FreePort()
	if err != nil {
		return err
	}
	port := strconv.Itoa(free)
	s := &server{addr: net.JoinHostPort("127.0.0.1", port)}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	cmd := exec.Command(program, append([]string{"--bind", "127.0.0.1", "--port", port, "--dir", dir, "--logfile", "log"}, args...)...)
	cmd.Stderr = os.Stderr
	s.ended, err = subprocess.Start(cmd, cpus)
	if err != nil {
		return err
	}
	s.process, c.servers = cmd.Process, append(c.servers, s)
	return retry.Within(ctx, 10*time.Second, func(context.Context) (err error) {
		s.conn, err = dial(ctx, s.addr)
		return err
	})
}

func (s *server) info() (map[string]string, error) {
	text, err := s.conn.ask("INFO", "memory", "persistence", "replication", "cpu")
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields, err
}

// waitIdle waits until every replica follows its primary, and no log is being rewritten.
func (c *cluster) waitIdle(ctx context.Context) error {
	return retry.Within(ctx, 2*time.Minute, func(context.Context) error {
		for _, s := range c.servers {
			info, err := s.info()
			if err != nil {
				return err
			}
			if info["master_link_status"] == "down" || info["aof_rewrite_in_progress"] != "0" || info["aof_rewrite_scheduled"] != "0" {
				return fmt.Errorf("the server at %s is still copying", s.addr)
			}
		}
		return nil
	})
}

// Settle attaches the replicas once the history is loaded, which is three times
// as fast, and leaves no rewrite under way and no freed memory resident.
func (c *cluster) Settle(ctx context.Context) error {
	for i, s := range c.servers {
		if i%c.copies != 0 {
			if _, err := s.conn.ask("REPLICAOF", strings.Split(c.primaries[i/c.copies], ":")...); err != nil {
				return err
			}
		}
	}
	if err := c.waitIdle(ctx); err != nil {
		return err
	}
	for _, s := range c.servers {
		if _, err := s.conn.ask("MEMORY", "PURGE"); err != nil {
			return err
		}
	}
	probe.SleepUntil(ctx, time.Now().Add(time.Second)) // the resident size in INFO lags
	return nil
}

func (c *cluster) Endpoint() bench.Endpoint { return bench.Endpoint{Addrs: c.primaries} }

func (c *cluster) Copies() int { return c.copies }

func (c *cluster) Read(context.Context) probe.Readings {
	readings := probe.Readings{}
	for _, s := range c.servers {
		info, err := s.info()
		if err != nil {
			continue
		}
		sum := func(names ...string) (total float64) {
			for _, name := range names {
				value, _ := strconv.ParseFloat(info[name], 64) // a missing field is 0
				total += value
			}
			return total
		}
		readings[s.addr] = probe.Reading{
			Levels: probe.Levels{Resident: sum("used_memory_rss"), StateBytes: sum("used_memory")},
			Counters: probe.Counters{
				CPUSeconds:  sum("used_cpu_sys", "used_cpu_user", "used_cpu_sys_children", "used_cpu_user_children"),
				Checkpoints: sum("aof_rewrites"),
			},
		}
	}
	return readings
}

// Stop asks first, so that each server ends a child that is rewriting its log.
func (c *cluster) Stop() error {
	for _, s := range c.servers {
		if s.conn != nil {
			_, _ = s.conn.ask("SHUTDOWN", "NOSAVE", "NOW", "FORCE") // it succeeds by not answering
			s.conn.close()
		}
		_, _ = s.process.Kill(), <-s.ended // it is usually gone already
	}
	return nil
}
