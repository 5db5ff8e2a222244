// Package probe measures what surrounds a benchmark: the servers' CPU, memory
// and writes, and the machine's own round-trip and fsync times.
package probe

import (
	"context"
	"math"
	"time"

	"github.com/latelydb/lately/internal/wire/retry"
)

// Levels rise and fall.
type Levels struct {
	Resident, StateBytes, IDBytes, IDs, LogTailBytes, DataBytes float64
}

// Counters only rise while a process lives.
type Counters struct {
	CPUSeconds, LogBytes, CheckpointBytes, Checkpoints, Elections, Handovers, Fsyncs float64
	MergeBytes, DataReads                                                            float64

	GatewayCPUSeconds float64 // part of CPUSeconds
	Work
}

// Reading is the state of one server process.
type Reading struct {
	Started float64 // tells one life of the process from the next
	Levels
	Counters
}

// Readings are by process name. A process that can't be read is left out.
type Readings map[string]Reading

// Levels returns the sum over all processes.
func (rs Readings) Levels() (sum Levels) {
	for _, r := range rs {
		sum.Resident += r.Resident
		sum.StateBytes += r.StateBytes
		sum.IDBytes += r.IDBytes
		sum.IDs += r.IDs
		sum.DataBytes += r.DataBytes
		sum.LogTailBytes += r.LogTailBytes
	}
	return sum
}

// Since returns how much the counters of all processes have risen. One that has started meanwhile counts from zero.
func (rs Readings) Since(earlier Readings) (rise Counters) {
	for name, r := range rs {
		var from Counters
		if earlier[name].Started == r.Started {
			from = earlier[name].Counters
		}
		rise.addRise(from, r.Counters)
	}
	return rise
}

// Usage is what all servers together used in one run.
type Usage struct {
	Nodes, Cores, Copies int
	Before, After        Levels   // before the warm-up, and at the end
	During               Counters // after the warm-up
	Machine              *Machine `json:",omitempty"` // likewise, if the servers and the load share one

	// For each reading after the warm-up, if they are a second apart.
	CoresUsed, ResidentMiB, StateMiB []float64
}

// Watch takes readings of the servers from one time to another.
func Watch(ctx context.Context, read func(context.Context) Readings, from, to time.Time, every time.Duration) Usage {
	var u Usage
	SleepUntil(ctx, from)
	last, lastAt := read(ctx), time.Now()
	u.Nodes = len(last)
	for at := from; at.Before(to) && ctx.Err() == nil; {
		at = at.Add(min(every, to.Sub(at)))
		SleepUntil(ctx, at)
		cpuBefore := u.During.CPUSeconds
		readings, now := read(ctx), time.Now()
		for name, r := range readings {
			before, seen := last[name]
			switch {
			case !seen && r.Started < float64(from.Unix()):
				last[name] = r // it was too busy for the first reading, and most of its counts are older than that
			case before.Started != r.Started:
				delete(last, name)
			}
			u.During.addRise(last[name].Counters, r.Counters)
			last[name] = r
		}
		u.After = readings.Levels()
		if every == time.Second {
			u.CoresUsed = append(u.CoresUsed, math.Round((u.During.CPUSeconds-cpuBefore)/now.Sub(lastAt).Seconds()*100)/100)
			u.ResidentMiB = append(u.ResidentMiB, math.Round(u.After.Resident/(1<<20)))
			u.StateMiB = append(u.StateMiB, math.Round(u.After.StateBytes/(1<<20)))
		}
		lastAt = now
	}
	return u
}

func (c *Counters) addRise(from, to Counters) {
	c.CPUSeconds += to.CPUSeconds - from.CPUSeconds
	c.GatewayCPUSeconds += to.GatewayCPUSeconds - from.GatewayCPUSeconds
	c.LogBytes += to.LogBytes - from.LogBytes
	c.CheckpointBytes += to.CheckpointBytes - from.CheckpointBytes
	c.Checkpoints += to.Checkpoints - from.Checkpoints
	c.MergeBytes += to.MergeBytes - from.MergeBytes
	c.DataReads += to.DataReads - from.DataReads
	c.Fsyncs += to.Fsyncs - from.Fsyncs
	c.Handovers += to.Handovers - from.Handovers
	c.Elections += to.Elections - from.Elections
	c.Add(to.Work, 1)
	c.Add(from.Work, -1)
}

// SleepUntil returns at the given time, or when ctx ends.
func SleepUntil(ctx context.Context, t time.Time) {
	retry.Sleep(ctx, time.Until(t))
}
