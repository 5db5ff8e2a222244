package workload

import (
	"regexp"
	"slices"
	"strconv"
	"time"
)

var keepOption = regexp.MustCompile(`keep: (\d+)([hd])`)

// OnDisk returns a schema with `store: disk` on each object whose keep is at least so long. Each object must be written on one line.
func OnDisk(schema []byte, leastKeep time.Duration) []byte {
	return keepOption.ReplaceAllFunc(schema, func(option []byte) []byte {
		parts := keepOption.FindSubmatch(option)
		count, _ := strconv.Atoi(string(parts[1])) // the pattern matches only digits
		if unit := map[string]time.Duration{"h": time.Hour, "d": day}[string(parts[2])]; time.Duration(count)*unit < leastKeep {
			return option
		}
		return []byte(string(option) + ", store: disk")
	})
}

// KeepOnDisk gives `store: disk` to each object whose keep is at least so long.
func (w *Workload) KeepOnDisk(leastKeep time.Duration) {
	w.Schema, w.Objects = OnDisk(w.Schema, leastKeep), slices.Clone(w.Objects)
	for i := range w.Objects {
		w.Objects[i].OnDisk = w.Objects[i].Keep >= leastKeep
	}
}
