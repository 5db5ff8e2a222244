//go:build linux

package stress

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/proof/verify/stress/quota"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

var (
	fileSystem = flag.String("fs", "tmpfs", `the small disks' file system: tmpfs, or without the right to mount, "quota"; any other is made by mkfs on a loop device`)
	program    = flag.String("program", "", "the lately program for the tests of small disks, in place of the present one")
)

// onSmallDisks gives each of three nodes a small disk of its own, and returns their roots.
func onSmallDisks(t *testing.T, options *dev.Options, mibs int) (disks []string) {
	if testing.Short() {
		t.Skip("fills disks")
	}
	options.Dir, options.Binary = t.TempDir(), *program
	run := func(argv ...string) {
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", argv, err, out)
		}
	}
	for _, name := range []string{"n1", "n2", "n3"} {
		root := filepath.Join(options.Dir, "disk-"+name)
		run("mkdir", root)
		var err error
		switch image := root + ".image"; *fileSystem {
		case "quota":
		case "tmpfs":
			err = syscall.Mount("tmpfs", root, "tmpfs", 0, fmt.Sprint("size=", mibs, "m"))
		default:
			run("truncate", "--size", fmt.Sprint(mibs, "M"), image)
			run("mkfs", "-t", *fileSystem, image)
			run("mount", "-o", "loop", image, root)
		}
		t.Cleanup(func() { _ = syscall.Unmount(root, syscall.MNT_DETACH) })
		if *fileSystem == "quota" || err != nil {
			if *program != "" {
				t.Fatal("-program needs a mounted file system:", err)
			}
			t.Logf("%s gets a quota in place of a file system (mounting: %v)", name, err)
			options.Binary = devtest.BinaryImporting(t, "github.com/latelydb/lately/internal/proof/verify/stress/quota")
			if err := os.WriteFile(filepath.Join(root, quota.Marker), fmt.Append(nil, mibs*mib), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		run("mkdir", filepath.Join(root, "data"))
		run("ln", "-s", filepath.Join(root, "data"), filepath.Join(options.Dir, name))
		disks = append(disks, root)
	}
	return disks
}

// keepFull plays a runaway program, which takes every block of the disks as soon as it is free.
func (s *subject) keepFull(disks []string) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var fillers sync.WaitGroup
	for _, root := range disks {
		path := filepath.Join(root, "runaway")
		s.must(disk.OS.Allocate(path, 0))
		file, err := disk.OS.Open(path)
		s.must(err)
		fillers.Go(func() {
			block := make([]byte, mib)
			for size := int64(0); ctx.Err() == nil; {
				written, err := file.WriteAt(block, size)
				size += int64(written)
				if err != nil {
					time.Sleep(5 * time.Millisecond)
				}
			}
			if err := errors.Join(file.Close(), os.Remove(path)); err != nil {
				s.Error(err)
			}
		})
	}
	stop = func() { cancel(); fillers.Wait() }
	s.Cleanup(stop)
	return stop
}

func (s *subject) await(what string, holds func() bool) {
	s.Helper()
	began := time.Now()
	for ; !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 2*timeLimit {
			s.Fatalf("waited %s for %s", 2*timeLimit, what)
		}
	}
	s.Logf("waited %s for %s", time.Since(began).Round(time.Millisecond), what)
}

func (s *subject) awaitReady() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), timeLimit)
	defer cancel()
	s.must(s.cluster.WaitReady(ctx))
}

func (s *subject) everyShardHasAPrimary() bool {
	status, err := s.cluster.Admin().FreshStatus(s.Context())
	return err == nil && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.Primary == "" })
}

// burst sends batches from several callers until stop says so.
func (f *flood) burst(stop func() bool) {
	var callers sync.WaitGroup
	for range 6 {
		callers.Go(func() {
			for until := time.Now().Add(timeLimit); !stop() && time.Now().Before(until); {
				f.send(2000, 900)
			}
		})
	}
	callers.Wait()
}

func TestEveryDiskFillsAtOnce(t *testing.T) {
	// Scrubbing, which frees and takes blocks, runs every two seconds.
	options := dev.Options{NodeArgs: func(int) []string { return []string{"--erase-within", "16s"} }}
	disks := onSmallDisks(t, &options, 400)
	s := start(t, options)
	f := s.newFlood()
	for range 10 {
		f.send(2000, 900)
	}

	stop := s.keepFull(disks)
	f.burst(func() bool { return f.refusedFor("disk") })
	if !f.refusedFor("disk") {
		t.Errorf("with every disk full, the refusals were %v", f.refusals)
	}
	// This spans a tick, which every shard logs.
	for until := time.Now().Add(15 * time.Second); time.Now().Before(until); time.Sleep(time.Second) {
		f.audit()
	}
	for node := range disks {
		s.must(s.cluster.Kill(node))
		s.await("a failover", s.everyShardHasAPrimary)
		s.must(s.cluster.Restart(node))
		s.awaitReady()
		f.audit()
	}

	stop()
	s.awaitWrites("once there was room")
	s.finish()
	f.audit()
}

func TestABurstFillsTheDisksAndExpires(t *testing.T) {
	options := dev.Options{Shards: 12, Schema: []byte(`
fields: {type: string, card_id: string, account_id: string}
entities:
  card:    {key: card_id, objects: {attempts: {counter: {}, keep: 1h, bucket: 1m}}}
  account: {key: account_id, objects: {attempts: {counter: {}, keep: 10s, bucket: 1s}}}
`)}
	const diskMiB = 400
	disks := onSmallDisks(t, &options, diskMiB)
	s := &subject{T: t, cluster: devtest.Start(t, options)}
	f := s.newFlood()

	// A slow machine may never outrun the expiry. Its log still passes the disk's size.
	f.burst(func() bool { return f.refusedFor("disk") || f.sent() > 2*diskMiB*mib/(2000*900) })
	t.Log("the disks refused events:", f.refusedFor("disk"))
	f.audit()
	s.await("writes", func() bool { return f.send(100, 10).saved == 100 })
	// What stays is the reserves, and a tail of log that may be a third of the rest.
	s.await("a third of each disk", func() bool {
		return !slices.ContainsFunc(disks, func(root string) bool {
			free, err := disk.OS.Free(root)
			return err != nil || free < diskMiB*mib/3
		})
	})
	for node := range disks {
		s.must(s.cluster.Restart(node))
	}
	s.awaitReady()
	f.audit()
}

func (f *flood) sent() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.batches)
}
