package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/latelydb/lately/internal/proof/bench/report"
	"github.com/latelydb/lately/internal/proof/bench/testnet"
)

// program is what all the subcommands share.
type program struct {
	targets  map[string]Target
	endpoint func() (Endpoint, error)
	json     bool
}

// Command returns the bench command. The caller gives it a persistent --addr
// flag, which endpoint reads, and may add peers to Lately's own targets.
func Command(endpoint func() (Endpoint, error), peers map[string]Target) *cobra.Command {
	p := &program{targets: map[string]Target{"lately": latelyTarget{}, "http": latelyTarget{overHTTP: true}}, endpoint: endpoint}
	p.targets["features"] = latelyTarget{named: true, features: true}
	p.targets["named"] = latelyTarget{overHTTP: true, named: true}
	for name, peer := range peers {
		p.targets[name] = peer
	}
	o := options{traffic: defaultTraffic()}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload against a cluster, and check the answers",
		Long: `Run a workload against a cluster, and check the answers.

Requests leave on a schedule, and each wait counts from its scheduled moment.
Answers are judged against a model, and one wrong answer fails the command.

It starts a cluster of its own unless it is given --addr. There it saves made-up
entities, which stay until they expire.`,
		Example: `  lately bench
  lately bench --nodes 3 --size small --checks-per-s 5000 --duration 30s --server-cpus 0-5
  lately bench --scenario capacity --callers pods --checks-per-s 10000 --server-cpus 0-5
  lately bench --scenario bad-day --check-capacity 40000 --trouble kill`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return p.runRounds(cmd, o) },
	}
	// The long lists follow the flags, in each command that has their flags.
	cmd.SetHelpTemplate(cmd.HelpTemplate() + `{{if .Flags.Lookup "scenario"}}
Callers:
` + describeShapes() + `

Scenarios:
` + describeScenarios() + `
{{end}}`)
	o.traffic.addFlags(cmd.Flags())
	o.addFlags(cmd.Flags())
	cmd.Flags().SortFlags = false
	cmd.PersistentFlags().BoolVar(&p.json, "json", false, "end each run's report with one line of JSON")
	cmd.AddCommand(p.loadCommand(), p.driveCommand(), p.mergeCommand(), plotCommand(), routeCommand(), echoCommand())
	return cmd
}

// runRounds runs each target in turn, round after round.
func (p *program) runRounds(cmd *cobra.Command, o options) error {
	if o.Fleet {
		fleetDefaults(&o, cmd.Flags().Changed)
	}
	o.workloadDefaults(cmd.Flags().Changed)
	if o.Processes < 0 || o.Clients > 0 && o.Processes > o.Clients {
		return errors.New("--processes must be at least 1, and at most --clients")
	}
	if o.LoopCallers < 1 || o.LoopCallers > maxClients {
		return fmt.Errorf("--loop-callers must be from 1 to %d", maxClients)
	}
	if !(o.WriteCapacity >= 0 && o.OverloadFactor > 0) {
		return errors.New("--write-capacity and --overload-factor must be above 0")
	}
	if o.Rounds < 1 {
		return errors.New("--rounds must be at least 1")
	}
	scenario, _ := findScenario(o.Scenario)
	if scenario.defaults != nil {
		scenario.defaults(&o, cmd.Flags().Changed)
	}
	names := strings.Split(o.Target, ",")
	for _, name := range names {
		if _, err := p.target(name); err != nil {
			return err
		}
	}
	if scenario.conducted {
		if err := o.checkBadDay(cmd.Flags().Changed); err != nil {
			return err
		}
		if err := testnet.Isolate(); err != nil {
			return err
		}
	}
	if (o.Scenario == "check-overload" || o.Scenario == "gateway-overload" || o.Scenario == "surge") && !(o.CheckCapacity > 0 && o.CheckCapacity >= o.ChecksPerSec) {
		return fmt.Errorf("--scenario %s needs a --check-capacity that is at least --checks-per-s", o.Scenario)
	}
	if o.Pause < 0 || o.Pause > time.Minute {
		return errors.New("--pause must be from 0s to 1m")
	}
	if err := o.chooseCPUs(); err != nil {
		return err
	}
	var summaries []*report.Summary
	for range o.Rounds {
		round := o
		if err := round.settle(); err != nil {
			return err
		}
		for _, round.Target = range names {
			summary, err := p.runScenario(cmd, round)
			if err != nil {
				return err
			}
			if err := p.print(cmd.OutOrStdout(), summary); err != nil {
				return err
			}
			summaries = append(summaries, summary)
		}
		if o.Seed != 0 {
			o.Seed++
		}
	}
	if len(summaries) > 1 && !p.json {
		return report.WriteComparison(cmd.OutOrStdout(), summaries)
	}
	return nil
}

func (p *program) target(name string) (Target, error) {
	if target := p.targets[name]; target != nil {
		return target, nil
	}
	var names []string
	for name := range p.targets {
		names = append(names, name)
	}
	slices.Sort(names)
	return nil, fmt.Errorf("--target is %q, not one of %s", name, strings.Join(names, ", "))
}

// print reports a run, and fails if an answer was wrong or a rule was broken.
func (p *program) print(out io.Writer, s *report.Summary) error {
	if err := s.WriteText(out); err != nil {
		return err
	}
	if p.json {
		if err := json.NewEncoder(out).Encode(s); err != nil {
			return err
		}
	}
	if s.Wrong > 0 {
		return fmt.Errorf("%d of %d judged answers were wrong (seed %d)", s.Wrong, s.Judged, s.Seed)
	}
	if len(s.Violations) > 0 {
		return fmt.Errorf("%s (seed %d)", strings.Join(s.Violations, "; "), s.Seed)
	}
	return nil
}

func (p *program) mergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: `Report on one run from the files that "bench drive" wrote`,
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			run, err := report.MergeFiles(paths)
			if err != nil {
				return err
			}
			return p.print(cmd.OutOrStdout(), run.Summary())
		},
	}
}
