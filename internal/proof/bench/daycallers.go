package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/report"
)

// caller is the runner's view of one load process of a bad day.
type caller struct {
	*child
	worker int
	result string
	state  callerState
	cpu    time.Duration // as last read, so that it outlasts the process

	// successor has been started already, so that the pages which it faults in disturb no measured second. It dials only when its zone returns.
	successor *caller
	killedAt  time.Duration // from the plan's start, or 0
	ranBots   bool
}

// startCallers starts the load and the bare packets.
func (d *day) startCallers(ctx context.Context) error {
	var children []*child
	spawn := func(i int, w worker) (*caller, error) {
		result := filepath.Join(d.dir, fmt.Sprint("result-", len(children)))
		child, err := d.spawn(ctx, d.group, w, result)
		children = append(children, child)
		return &caller{child: child, worker: i, result: result}, err
	}
	for i, w := range d.planWorkers() {
		host := d.site.hostOfWorker(i)
		if w.cpus = d.site.cpus[host]; len(w.cpus) > 0 {
			w.threads = len(w.cpus)
		}
		w.prepare = func() error { return d.site.Enter(host) }
		c, err := spawn(i, w)
		if err == nil && d.has(lostZone) && d.site.zones[host] == d.site.schedule.victimOf(lostZone)%zones {
			w.args = []string{"--replaces"}
			c.successor, err = spawn(i, w)
		}
		if err != nil {
			return err
		}
		d.callers = append(d.callers, c)
	}
	d.living = slices.Clone(d.callers)

	// The bare packets have a real-time priority at both ends. So they show the machine's stalls, and not the CPU time that Lately takes.
	var err error
	if d.bare, err = spawn(0, worker{name: bareWorker, cpus: d.ClientCPUs, threads: 1, prepare: d.site.urgent}); err != nil {
		return err
	}
	for node := range d.Nodes {
		host := d.site.hostOfNode(node)
		w := worker{name: "echo", cpus: d.site.cpus[host], threads: 1, prepare: func() error { return errors.Join(d.site.Enter(host), d.site.urgent()) }}
		echo, err := startChild(d.group, exec.CommandContext(ctx, d.self[0], d.subcommand("echo")...), w)
		if err != nil {
			return err
		}
		d.echoes, children = append(d.echoes, echo), append(children, echo)
	}
	if err := awaitChildren(children); err != nil {
		return err
	}
	d.start = time.Now().Add(startLead)
	return d.startSending(append(slices.Clone(d.callers), d.bare))
}

// startSending returns once the callers have dialed.
func (d *day) startSending(callers []*caller) error {
	for _, c := range callers {
		c.startAt(d.start)
	}
	return readStates(callers)
}

// tell gives all the callers one order at once, and updates their states.
func tell(callers []*caller, o order) error {
	for _, c := range callers {
		if err := json.NewEncoder(c.in).Encode(o); err != nil {
			return fmt.Errorf("giving load process %d an order: %w", c.worker, err)
		}
	}
	if o.Stop {
		return nil
	}
	return readStates(callers)
}

func readStates(callers []*caller) error {
	for _, c := range callers {
		line, err := c.out.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(line, &c.state)
		}
		if err != nil {
			return fmt.Errorf("waiting for load process %d: %w", c.worker, err)
		}
	}
	return nil
}

// allCallers returns every load process that has sent, living or not.
func (d *day) allCallers() []*caller {
	all := slices.Clone(d.callers)
	for _, c := range d.living {
		if !slices.Contains(all, c) {
			all = append(all, c)
		}
	}
	return all
}

// loadCPU returns the CPU time of all load processes so far.
func (d *day) loadCPU() (total time.Duration) {
	for _, c := range d.allCallers() {
		if c.killedAt == 0 {
			c.cpu = probe.ProcessCPU(c.process.Pid)
		}
		total += c.cpu
	}
	return total
}

// stopCallers lets the load end, and waits until it has written its results.
func (d *day) stopCallers() error {
	for _, c := range d.callers {
		if c.successor != nil && !slices.Contains(d.living, c.successor) {
			c.successor.kill()
		}
	}
	if err := tell(append(slices.Clone(d.living), d.bare), order{Stop: true}); err != nil {
		return err
	}
	for _, echo := range d.echoes {
		echo.kill()
	}
	return d.group.Wait()
}

// mergeCallers adds up the ordinary traffic. It leaves out the checks of the lost zone's callers in that trouble.
func (d *day) mergeCallers() (*report.Part, error) {
	var parts []*report.Part
	for _, c := range d.callers {
		part, err := report.ReadPart(c.result)
		if err != nil {
			return nil, err
		}
		if slices.Contains(d.living, c.successor) {
			later, err := report.ReadPart(c.successor.result)
			if err != nil {
				return nil, err
			}
			part.Continue(later)
		}
		for _, row := range d.rows {
			if row.Name == lostZone && c.killedAt != 0 {
				part.LeaveOutChecks(row.From, row.To)
			}
		}
		parts = append(parts, part)
	}
	run, err := report.Merge(parts)
	if err != nil {
		return nil, err
	}
	return run.Main, nil
}

// mergeBot adds up one bot's traffic.
func (d *day) mergeBot(bot int) (*report.Part, error) {
	var results []string
	for _, c := range d.allCallers() {
		if c.ranBots {
			results = append(results, botResult(c.result, bot))
		}
	}
	run, err := report.MergeFiles(results)
	if err != nil {
		return nil, err
	}
	return run.Main, nil
}
