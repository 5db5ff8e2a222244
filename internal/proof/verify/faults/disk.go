package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/store/mark"
)

// anyIDFiles reports whether a restart or a transfer could now meet a checkpoint that is in several files.
func (in *Injector) anyIDFiles() bool {
	return slices.ContainsFunc(in.members, func(node int) bool {
		files, _ := os.ReadDir(filepath.Join(in.process(node).Data, "copies", "ids")) // an emptied disk has none
		return len(files) > 0
	})
}

// giveUpDisk follows the manual after a power cut that has cost a node its disk. Each of the node's shards must wait for an operator,
// and the status must name the command. One run of that must then be enough.
func (in *Injector) giveUpDisk(node int) {
	name := in.name(node)
	request := admin.GiveUpRequest{Nodes: []string{name}}
	in.ask(func(ctx context.Context) error {
		status, err := in.cluster.Admin().FreshStatus(ctx)
		if err != nil {
			return err
		}
		// Until an empty node has found its cluster, nothing tells it from a lost one.
		if !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == name && (n.Up || n.Starting) }) {
			return fmt.Errorf("%s has yet to find its cluster", name)
		}
		if notes := strings.Join(status.Notes, " "); !strings.Contains(notes, `"lately give-up `+name+`"`) {
			return fmt.Errorf("the status doesn't say to give up %s: %s", name, notes)
		}
		plan, err := in.cluster.Admin().GiveUp(ctx, request)
		for _, s := range status.Shards {
			if err == nil && slices.Contains(s.Nodes, name) != slices.Contains(plan.Revived, s.ID) {
				err = fmt.Errorf("%v is on %v, and giving up %s would revive %v", s.ID, s.Nodes, name, plan.Revived)
			}
		}
		return err
	})
	in.note("give up the disk of %s", name)
	request.Vouch = true
	in.do(func() error {
		_, err := in.cluster.Admin().GiveUp(in.ctx, request)
		return err
	})
}

// The steps that follow are for a node that is down.

func (in *Injector) oldDisk(node int) string { return in.process(node).Data + ".old" }

// keepDisk takes a snapshot of a node's directory, to be restored some faults later.
func (in *Injector) keepDisk(node int) {
	in.do(func() error { return replaceDir(in.oldDisk(node), in.process(node).Data) })
}

// haveOldDisk makes sure that there is a snapshot of a running node, which is
// older than some acknowledged writes.
func (in *Injector) haveOldDisk(node int) {
	if _, err := os.Stat(in.oldDisk(node)); err != nil {
		in.kill(node)
		in.keepDisk(node)
		in.start(node)
		in.awaitWhole()
	}
}

func (in *Injector) restoreOldDisk(node int) {
	in.note("old disk on %s", in.name(node))
	in.do(func() error { return replaceDir(in.process(node).Data, in.oldDisk(node)) })
}

func replaceDir(dst, src string) error {
	if err := os.RemoveAll(dst); err != nil {
		return err
	}
	return os.CopyFS(dst, os.DirFS(src))
}

func (in *Injector) emptyDisk(node int) {
	in.note("empty disk on %s", in.name(node))
	in.do(func() error { return os.RemoveAll(in.process(node).Data) })
}

// loseMark does to a node's mark what a reboot does.
func (in *Injector) loseMark(node int) {
	in.note("no mark on %s", in.name(node))
	in.do(func() error { return os.Remove(mark.Path(in.cluster.MarkDir(), in.clusterID, in.name(node))) })
}

// damageDisk spoils a few of a node's files. It draws a directory first, so that
// the few log segments are hit as often as the many checkpoints.
func (in *Injector) damageDisk(node int) {
	in.do(func() error {
		root := in.process(node).Data
		var dirs []string
		files := map[string][]string{}
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				dir := filepath.Dir(path)
				if files[dir] == nil {
					dirs = append(dirs, dir)
				}
				files[dir] = append(files[dir], path)
			}
			return err
		})
		if err != nil {
			return err
		}
		for range 1 + in.rand.IntN(3) {
			paths := files[dirs[in.rand.IntN(len(dirs))]]
			path := paths[in.rand.IntN(len(paths))]
			// The same file may be drawn again after it was deleted.
			if err := in.damageFile(path, path[len(root)+1:]); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	})
}

func (in *Injector) damageFile(path, name string) error {
	const sector = 512
	data, err := os.ReadFile(path)
	// A log segment is mostly unwritten zeros, where damage would do nothing.
	used := len(bytes.TrimRight(data, "\x00"))
	if err != nil || used == 0 {
		return err
	}
	at := in.rand.IntN(used)
	if in.either() { // near the end, damage looks like a torn write
		at = used - 1 - in.rand.IntN(min(used, 8*sector))
	}
	switch in.rand.IntN(4) {
	case 0:
		in.note("flip a bit of %s at %d", name, at)
		data[at] ^= 1 << in.rand.IntN(8)
	case 1:
		in.note("zero a sector of %s at %d", name, at)
		at -= at % sector
		clear(data[at:min(at+sector, len(data))])
	case 2:
		in.note("cut %s at %d", name, at)
		data = data[:at]
	default:
		in.note("delete %s", name)
		return os.Remove(path)
	}
	return os.WriteFile(path, data, 0o600)
}
