package bench

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

const (
	botWorker = "bot"
	// bareWorker sends bare packets, and no traffic of the workload.
	bareWorker = "bare"
	// readyLine tells the runner that this process now waits for its start time.
	readyLine = "ready\n"
)

// process is one of several that load a cluster together. They never talk to
// each other: equal flags are all that they share.
type process struct {
	traffic
	workerFlag, startFlag string

	worker, workers int
	consumerWorkers int
	isBot           bool
	replaces        bool           // it takes the place of a process that was killed
	out             string         // the file for its result
	input           *bufio.Scanner // the runner's lines
	target          Target
	endpoint        Endpoint
}

func (p *program) processCommand(pr *process, cmd *cobra.Command, run func(*process, *cobra.Command) error) *cobra.Command {
	pr.addFlags(cmd.Flags())
	cmd.Flags().StringVar(&pr.workerFlag, "worker", "0/1", "this process's number and their count, as `I/N`; worker 0 judges, and needs --ledger")
	cmd.Flags().StringVar(&pr.startFlag, "start-at", "", "the `TIME` at which all start: Unix seconds, or RFC 3339")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !cmd.Flags().Changed("addr") {
			return errors.New("--addr is needed")
		}
		pr.workloadDefaults(cmd.Flags().Changed)
		if err := pr.settle(); err != nil {
			return err
		}
		pr.target, err = p.target(pr.Target)
		if err != nil {
			return err
		}
		pr.endpoint, err = p.endpoint()
		if err != nil {
			return err
		}
		pr.endpoint.Gateway = pr.Gateway
		return run(pr, cmd)
	}
	return cmd
}

func (p *process) settle() error {
	if p.workerFlag == bareWorker {
		return p.traffic.settle()
	}
	share := p.workerFlag
	if share == botWorker {
		share += ":0/1"
	}
	share, p.isBot = strings.CutPrefix(share, botWorker+":")
	_, err := fmt.Sscanf(share+"\n", "%d/%d\n", &p.worker, &p.workers)
	if err != nil || p.worker < 0 || p.worker >= p.workers {
		return fmt.Errorf("--worker is %q, not I/N with I from 0 to N-1", p.workerFlag)
	}
	if p.worker == 0 && !p.isBot && p.Ledger == "" {
		return errors.New("worker 0 needs --ledger")
	}
	if p.workerFlag != "0/1" && (p.Seed == 0 || p.startFlag == "") {
		return errors.New("every worker needs the same --seed and --start-at")
	}
	if err := p.traffic.settle(); err != nil {
		return err
	}
	if p.consumerWorkers < 0 || p.consumerWorkers > 0 && (!p.shape().SaveAfter || p.Scenario != "steady" || p.consumerWorkers > p.workers-2) {
		return errors.New("--consumer-workers needs --callers service and --scenario steady, and must leave two workers for the checks")
	}
	if checking := p.workers - p.consumerWorkers; p.clients(checking) < checking {
		return errors.New("there are more workers than --clients")
	}
	return nil
}

// startTime reads --start-at. For "-" it tells the runner that it is ready, and reads the answer.
func (p *process) startTime(cmd *cobra.Command) (time.Time, error) {
	text := p.startFlag
	switch text {
	case "":
		return time.Now(), nil
	case "-":
		in, err := runnersPipe()
		if err != nil {
			return time.Time{}, err
		}
		fmt.Fprint(cmd.OutOrStdout(), readyLine)
		p.input = bufio.NewScanner(in)
		p.input.Scan()
		text = p.input.Text()
	}
	start, err := time.Parse(time.RFC3339, text)
	if seconds, notNumber := strconv.ParseInt(text, 10, 64); notNumber == nil {
		start, err = time.Unix(seconds, 0), nil
	}
	if err != nil || time.Until(start).Abs() > 24*time.Hour {
		return start, fmt.Errorf("--start-at is %q, not a time within a day of now, in Unix seconds or RFC 3339", text)
	}
	return start, nil
}
