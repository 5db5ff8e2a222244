package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// warmUpTurns aren't counted. A loaded record has no room to grow, so the first write to each one moves it.
const warmUpTurns = 60

// contender is a running replay.
type contender struct {
	name    string
	process *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
	turns   []turn
}

func startContender(arg string) (*contender, error) {
	binary, prefix, ok := strings.Cut(arg, "=")
	if !ok {
		return nil, fmt.Errorf("%q is not BINARY=PREFIX", arg)
	}
	process := exec.Command(binary, "replay", prefix)
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &contender{name: binary, process: process, input: input, output: json.NewDecoder(output)}, process.Start()
}

// takeTurn reports false once the replay has ended. Its exit status then says whether it failed.
func (c *contender) takeTurn() bool {
	var t turn
	if _, err := io.WriteString(c.input, "\n"); err != nil || c.output.Decode(&t) != nil {
		return false
	}
	c.turns = append(c.turns, t)
	return true
}

// compare prints each contender's mean cost, and the median over the turns of its ratio to the first contender's.
func compare(args []string) (err error) {
	flags := flag.NewFlagSet("compare BINARY=PREFIX...", flag.ExitOnError)
	core := flags.String("core", "0", "the core that all run on, once they have loaded their state")
	_ = flags.Parse(args) // it exits on an error
	contenders := make([]*contender, flags.NArg())
	for i, arg := range flags.Args() {
		if contenders[i], err = startContender(arg); err != nil {
			return err
		}
	}
	for _, c := range contenders {
		c.takeTurn()
		pin := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", *core, strconv.Itoa(c.process.Process.Pid))
		if output, err := pin.CombinedOutput(); err != nil {
			return fmt.Errorf("pinning %s: %w: %s", c.name, err, output)
		}
	}
	for going := len(contenders) > 0; going; {
		for _, c := range contenders {
			going = c.takeTurn() && going
		}
	}
	for _, c := range contenders {
		if err := errors.Join(c.input.Close(), c.process.Wait()); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		if len(c.turns) <= warmUpTurns || len(c.turns) != len(contenders[0].turns) {
			return fmt.Errorf("%s took %d turns: the traces must be of one length, and longer than the warm-up", c.name, len(c.turns))
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "build\tns an update\tratio\tns a check\tratio\twith its event\tratio\tchecksum of results")
	for _, c := range contenders {
		fmt.Fprint(table, c.name)
		for kind := range workKinds {
			mean, ratio := summarize(c.turns[warmUpTurns:], contenders[0].turns[warmUpTurns:], kind)
			fmt.Fprintf(table, "\t%.0f\t%.3f", mean, ratio)
		}
		fmt.Fprintf(table, "\t%08x\n", c.turns[len(c.turns)-1].Checksum)
	}
	return table.Flush()
}

func summarize(turns, baseline []turn, kind int) (mean, medianRatio float64) {
	var cpu, count float64
	ratios := make([]float64, len(turns))
	for i, t := range turns {
		cpu += float64(t.CPU[kind])
		count += float64(t.Count[kind])
		ratios[i] = float64(t.CPU[kind]) / float64(baseline[i].CPU[kind])
	}
	slices.Sort(ratios)
	return cpu / count, ratios[len(ratios)/2]
}
