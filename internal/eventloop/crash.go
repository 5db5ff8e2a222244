package eventloop

import (
	"fmt"
	"os"

	"github.com/latelydb/lately/internal/buildinfo"
	"github.com/latelydb/lately/internal/store"
)

// nameOfBuild tells apart two programs that have no version. Taking one program for two only costs a crash.
func nameOfBuild() string {
	path, _ := os.Executable()
	if file, err := os.Stat(path); err == nil {
		return fmt.Sprint(buildinfo.Version(), file.Size(), file.ModTime().Unix())
	}
	return buildinfo.Version()
}

// logCrash precedes the trace of a panic, which names no shard.
func (n *Node) logCrash(c store.Crash, unsaved error) {
	if c.Epoch == 0 {
		n.log.Error("a panic while applying one of these entries; the next start applies them one at a time", "group", c.Group.String(), "first", c.First, "last", c.Last)
	} else {
		n.log.Error("this entry has panicked again; the next start leaves its copy stopped, and serves the other shards", "group", c.Group.String(), "index", c.First)
	}
	if unsaved != nil {
		n.log.Error("the data directory has no note of that, so the next start may panic too", "error", unsaved)
	}
}
