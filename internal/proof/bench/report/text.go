package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/latelydb/lately/internal/flow"

	"github.com/latelydb/lately/internal/proof/bench/probe"
)

// WriteText writes the summary for a person.
func (s *Summary) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	scheduled := s.Seconds > 0 // a closed loop has only its figures
	if scheduled {
		s.writeText(w, "")
	}
	if s.Troubles == nil && slices.ContainsFunc(s.Series.Failed, func(failed uint64) bool { return failed > 0 }) {
		fmt.Fprintf(w, "failed checks by second\t%s\n", strings.Trim(fmt.Sprint(s.Series.Failed), "[]"))
	}
	if s.Attack != nil {
		s.Attack.writeText(w, "bot's ")
	}
	if s.Nodes > 0 {
		fmt.Fprintf(w, "servers\t%.2f cores busy on %d nodes, %.1f µs a check", s.ServerCoresUsed, s.Nodes, s.ServerCPUPerCheck)
		if s.ServerCores > 0 {
			fmt.Fprintf(w, "; %.0f checks/s for each of %d cores", s.ChecksPerCore, s.ServerCores)
		}
		fmt.Fprintf(w, "\nmemory\t%.0f B an account before the run, %.0f B after; %.1f B a remembered event; %.0f MiB in all\n",
			s.BytesPerAccount, s.BytesPerAccountAfter, s.BytesPerRememberedEvent, s.ResidentBytes/(1<<20))
		fmt.Fprintf(w, "disk\t%.1f B of log and %.1f B of checkpoints an event; %.0f fsyncs/s, %.0f checkpoints, %.0f elections, %.0f handovers\n",
			s.LogBytesPerEvent, s.CheckpointBytesPerEvent, s.FsyncsPerSec, s.Checkpoints, s.Elections, s.Handovers)
	}
	if s.DataBytesPerAccount > 0 {
		fmt.Fprintf(w, "files\t%.0f B of data files an account; %.2f reads a check; %.0f B of merges an event\n", s.DataBytesPerAccount, s.DataReadsPerCheck, s.MergeBytesPerEvent)
	}
	if m := s.Machine; m != nil {
		fmt.Fprintf(w, "machine\t%.2f cores busy, %.1f µs a check; %.2f cores stolen; %s\n", m.CoresUsed, s.MachineCPUPerCheck, m.CoresStolen, m.Processor)
	}
	writeWork(w, "servers", s.ServerWork)
	writeWork(w, "callers", s.ClientWork)
	if f := s.Floors; f != nil {
		fmt.Fprintf(w, "floors\tround trip p50 %.2f ms, p99 %.2f ms; fsync p50 %.2f ms, p99 %.2f ms\n", f.RoundTripP50, f.RoundTripP99, f.FsyncP50, f.FsyncP99)
	}
	for _, m := range s.Marks {
		fmt.Fprintf(w, "at %.1f s\t%s\n", m.At, m.What)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Figures)) {
		fmt.Fprintf(w, "%s\t%.10g\n", name, s.Figures[name])
	}
	for _, example := range s.Examples {
		fmt.Fprintf(w, "WRONG\t%s\n", example)
	}
	for _, violation := range s.Violations {
		fmt.Fprintf(w, "VIOLATED\t%s\n", violation)
	}
	verdict := "held"
	if !s.Held {
		verdict = "not held"
	}
	if s.Troubles != nil {
		s.writeTroubles(w, verdict)
		return w.Flush()
	}
	ackLimit := AckLimit.String()
	if flow.IsFleet(s.Nodes) {
		ackLimit = fmt.Sprintf("%v, or %v for a check's event", FleetAckLimit, FleetLaterAckLimit)
	}
	if scheduled {
		fmt.Fprintf(w, "%s\t(check p99 within %v, acknowledgement p99 within %s, none failed, none wrong)\n", verdict, CheckLimit, ackLimit)
	}
	return w.Flush()
}

// writeWork leaves out the counts that weren't measured.
func writeWork(w io.Writer, whose string, work probe.Work) {
	var counts []string
	add := func(count float64, unit string) {
		if count > 0 {
			counts = append(counts, fmt.Sprintf("%.2f %s", count, unit))
		}
	}
	add(work.Packets, "packets sent")
	add(work.SystemCalls, "system calls")
	add(work.ContextSwitches, "context switches")
	add(work.Allocations, "allocations")
	if counts != nil {
		fmt.Fprintf(w, "%s, for a check\t%s\n", whose, strings.Join(counts, ", "))
	}
}

func (t *Traffic) writeText(w io.Writer, whose string) {
	fmt.Fprintf(w, "%scallers\t%s: %d clients in %d processes, %.1f µs a check; p99 of sending late %v\n",
		whose, t.Callers, t.Clients, t.Processes, t.ClientCPUPerCall, t.SendLagP99)
	fmt.Fprintf(w, "%schecks\t%.0f/s for %d s: p50 %v, p99 %v, p99.9 %v, max %v; worst second's p99 %v\n",
		whose, t.ChecksPerSec, t.Seconds, t.CheckP50, t.CheckP99, t.CheckP999, t.CheckMax, t.WorstSecondP99)
	fmt.Fprintf(w, "%sevents\t%.0f/s acknowledged: p50 %v, p99 %v, max %v\n", whose, t.EventsPerSec, t.AckP50, t.AckP99, t.AckMax)
	fmt.Fprintf(w, "%sanswers\t%d judged, %d wrong, %d flagged as incomplete\n", whose, t.Judged, t.Wrong, t.Flagged)
	for _, cause := range slices.Sorted(maps.Keys(t.Failures)) {
		fmt.Fprintf(w, "%sfailed\t%d × %s\n", whose, t.Failures[cause], cause)
	}
}

// WriteComparison writes each target's median run and its worst.
func WriteComparison(out io.Writer, runs []*Summary) error {
	byTarget := map[string][]*Summary{}
	for _, run := range runs {
		name := run.Target + ", " + run.Callers
		byTarget[name] = append(byTarget[name], run)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nmedian (worst)\truns held\tchecks/s\tcheck p99, ms\tack p99, ms\tserver µs a check\tB an account")
	for _, target := range slices.Sorted(maps.Keys(byTarget)) {
		runs := byTarget[target]
		column := func(format string, worst func([]float64) float64, figure func(*Summary) float64) {
			var values []float64
			for _, run := range runs {
				values = append(values, figure(run))
			}
			slices.Sort(values)
			fmt.Fprintf(w, "\t"+format+" ("+format+")", (values[len(values)/2]+values[(len(values)-1)/2])/2, worst(values))
		}
		held := slices.DeleteFunc(slices.Clone(runs), func(s *Summary) bool { return !s.Held })
		fmt.Fprintf(w, "%s\t%d of %d", target, len(held), len(runs))
		column("%.0f", slices.Min, func(s *Summary) float64 { return s.ChecksPerSec })
		column("%.3g", slices.Max, func(s *Summary) float64 { return float64(s.CheckP99) })
		column("%.3g", slices.Max, func(s *Summary) float64 { return float64(s.AckP99) })
		column("%.0f", slices.Max, func(s *Summary) float64 { return s.ServerCPUPerCheck })
		column("%.0f", slices.Max, func(s *Summary) float64 { return s.BytesPerAccount })
		fmt.Fprintln(w)
	}
	return w.Flush()
}
