package report

import (
	"fmt"
	"math"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/oracle"
)

// The limits within which a load counts as held.
const (
	CheckLimit Millis = 8
	AckLimit   Millis = 50
	// In a fleet these replace AckLimit. The second is for the events of checks that save after.
	FleetAckLimit, FleetLaterAckLimit Millis = 100, 1000
	// Plain reads must count the event of such a check within FleetCountedLimit, and any other within FleetAckLimit.
	FleetCountedLimit Millis = 50
)

// Summary is a run's result. A figure that wasn't measured is zero.
type Summary struct {
	Target   string `json:"target"`
	Scenario string `json:"scenario"`
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	Accounts uint64 `json:"accounts"`
	Traffic
	Held bool `json:"held"` // within all limits, with nothing failed or wrong
	Cost
	// Machine includes the load, and MachineCPUPerCheck is its CPU time for a check.
	Machine            *probe.Machine `json:"machine,omitempty"`
	MachineCPUPerCheck float64        `json:"machine_cpu_us_per_check"`
	Floors             *probe.Floors  `json:"floors,omitempty"`

	Attack  *Traffic           `json:"attack,omitempty"`
	Figures map[string]float64 `json:"figures,omitempty"` // the scenario's own
	Marks   []Mark             `json:"marks,omitempty"`
	Steps   []Step             `json:"steps,omitempty"`
	Series  Timeline           `json:"series"`

	// Troubles are the rows of a bad day, and Violations are the rules that it broke, other than by a wrong answer.
	Troubles   []Trouble `json:"troubles,omitempty"`
	Violations []string  `json:"violations,omitempty"`
	// Departures are the flags that made the run easier, shorter or otherwise unlike the bad day.
	Departures []string `json:"departures,omitempty"`
}

// Traffic is what callers saw.
type Traffic struct {
	Callers          string            `json:"callers"`
	Clients          int               `json:"clients"`
	Processes        int               `json:"load_processes"`
	Seconds          int               `json:"seconds"`
	OfferedPerSec    float64           `json:"offered_checks_per_s"`
	ChecksPerSec     float64           `json:"checks_per_s"`
	EventsPerSec     float64           `json:"events_per_s"`
	CheckP50         Millis            `json:"check_p50_ms"`
	CheckP99         Millis            `json:"check_p99_ms"`
	CheckP999        Millis            `json:"check_p999_ms"`
	CheckMax         Millis            `json:"check_max_ms"`
	WorstSecondP99   Millis            `json:"worst_second_p99_ms"`
	AckP50           Millis            `json:"ack_p50_ms"`
	AckP99           Millis            `json:"ack_p99_ms"`
	AckMax           Millis            `json:"ack_max_ms"`
	SendLagP99       Millis            `json:"send_lag_p99_ms"`
	Failed           uint64            `json:"failed"`
	FailedChecks     uint64            `json:"failed_checks"`
	FailedEvents     uint64            `json:"failed_events"`
	Failures         map[string]uint64 `json:"failures,omitempty"`
	ClientCPUPerCall float64           `json:"client_cpu_us_per_check"` // with its share of events, the generator and the model
	ClientWork       probe.Work        `json:"client_per_check"`        // likewise
	oracle.Verdict
}

// Cost is what the servers spent. CPU for a check includes its share of events.
// Bytes are for one copy.
type Cost struct {
	Nodes                   int        `json:"nodes"`
	ServerCores             int        `json:"server_cores"`
	ServerCoresUsed         float64    `json:"server_cores_used"`
	ServerCPUPerCheck       float64    `json:"server_cpu_us_per_check"`
	ServerWork              probe.Work `json:"server_per_check"`
	ChecksPerCore           float64    `json:"checks_per_s_per_core"`
	BytesPerAccount         float64    `json:"bytes_per_account"` // resident, less remembered IDs, before the run
	BytesPerAccountAfter    float64    `json:"bytes_per_account_after"`
	StateBytesPerAccount    float64    `json:"state_bytes_per_account"` // before the run, as the store's allocator counts
	BytesPerRememberedEvent float64    `json:"bytes_per_remembered_event"`
	ResidentBytes           float64    `json:"resident_bytes"` // of all nodes, after the run
	LogBytesPerEvent        float64    `json:"log_bytes_per_event"`
	CheckpointBytesPerEvent float64    `json:"checkpoint_bytes_per_event"`
	DataBytesPerAccount     float64    `json:"data_bytes_per_account,omitempty"`
	DataReadsPerCheck       float64    `json:"data_reads_per_check,omitempty"`
	MergeBytesPerEvent      float64    `json:"merge_bytes_per_event,omitempty"`
	Checkpoints             float64    `json:"checkpoints"`
	FsyncsPerSec            float64    `json:"fsyncs_per_s"` // of all nodes
	Elections               float64    `json:"elections"`
	Handovers               float64    `json:"handovers"`
}

// Mark is something that a scenario did, in seconds from the end of the warm-up.
type Mark struct {
	At   float64 `json:"at_s"`
	What string  `json:"what"`
}

// Step is one load that a search tried.
type Step struct {
	ChecksPerSec      float64 `json:"checks_per_s"`
	CheckP50          Millis  `json:"check_p50_ms"`
	CheckP99          Millis  `json:"check_p99_ms"`
	AckP99            Millis  `json:"ack_p99_ms"`
	ServerCPUPerCheck float64 `json:"server_cpu_us_per_check"`
	Held              bool    `json:"held"`
}

// Timeline has a value for each second after the warm-up.
type Timeline struct {
	CheckP99     []Millis  `json:"check_p99_ms,omitempty"`
	AckP99       []Millis  `json:"ack_p99_ms,omitempty"`
	FailedShare  []float64 `json:"check_failed_share,omitempty"`
	Answered     []uint64  `json:"checks_answered,omitempty"`
	Failed       []uint64  `json:"checks_failed,omitempty"`
	NeighbourP99 []Millis  `json:"neighbour_p99_ms,omitempty"`
	BotSaved     []uint64  `json:"bot_saved,omitempty"` // from the start of a flood
	ServerCores  []float64 `json:"server_cores_used,omitempty"`
	ResidentMiB  []float64 `json:"resident_mib,omitempty"`
	// These are of a bad day.
	GoodPercent     []float64 `json:"good_percent,omitempty"`
	BareGoodPercent []float64 `json:"bare_good_percent,omitempty"`
}

// idMemory is how long a store must remember an event's ID.
const idMemory = 10 * time.Minute

// Summary computes the run's figures.
func (r *Run) Summary() *Summary {
	p := r.Main
	s := &Summary{
		Target: p.Target, Scenario: p.Scenario, Workload: p.Workload, Seed: p.Plan.Seed, Accounts: p.Accounts,
		Traffic: p.traffic(), Floors: p.Floors, Figures: map[string]float64{},
		Series: Timeline{
			CheckP99:     p.Measured(p.Checks).Quantiles(0.99),
			AckP99:       p.Measured(p.Acks).Quantiles(0.99),
			NeighbourP99: p.Measured(p.Neighbours).Quantiles(0.99),
		},
	}
	checks := p.Measured(p.Checks)
	for i := range checks {
		s.Series.FailedShare = append(s.Series.FailedShare, checks[i].FailedShare())
		s.Series.Answered = append(s.Series.Answered, checks[i].Succeeded())
		s.Series.Failed = append(s.Series.Failed, checks[i].Failed())
	}
	if r.Attack != nil {
		attack := r.Attack.traffic()
		if len(r.Attack.Attempts) > 0 {
			verdict, approved := judgeAttempts(r.Attack.Attempts, r.Attack.ClockSlack)
			attack.Add(verdict)
			s.Figures[fmt.Sprint("bot_checks_within_limit_of_", BurstLimit)] = float64(approved)
		}
		s.Attack = &attack
		s.Add(attack.Verdict)
		r.compareWithQuiet(s)
	}
	acks, later := p.Measured(p.Acks), p.Measured(p.LaterAcks)
	if p.isFleet() {
		s.Figures["load_collections"] = float64(p.Collections)
		ofChecks, ofOthers := fleetAckP99s(acks, later)
		s.Figures["check_event_ack_p99_ms"], s.Figures["other_event_ack_p99_ms"] = float64(ofChecks), float64(ofOthers)
	}
	s.Held = s.CheckP99 <= CheckLimit && p.acknowledgedInTime(acks, later) && s.Failed == 0 && s.Wrong == 0
	s.addCounted("check_event", &p.CheckEventsCounted, FleetCountedLimit)
	s.addCounted("other_event", &p.OtherEventsCounted, FleetAckLimit)
	if u := p.Servers; u != nil {
		s.Cost = r.cost(s.ChecksPerSec)
		s.Series.ServerCores, s.Series.ResidentMiB = u.CoresUsed, u.ResidentMiB
		if s.Machine = u.Machine; s.Machine != nil {
			s.MachineCPUPerCheck = Ratio(s.Machine.CoresUsed*1e6, s.ChecksPerSec)
		}
		if u.During.GatewayCPUSeconds > 0 {
			s.Figures["gateway_cpu_share"] = Ratio(u.During.GatewayCPUSeconds, u.During.CPUSeconds)
		}
	}
	return s
}

// addCounted reports how soon a kind of event was durable, if that was measured.
func (s *Summary) addCounted(kind string, times *Histogram, limit Millis) {
	if times.Succeeded()+times.Failed() > 0 {
		s.Figures[kind+"_durable_p50_ms"], s.Figures[kind+"_durable_p99_ms"] = float64(times.Quantile(0.5)), float64(times.Quantile(0.99))
		s.Held = s.Held && times.Quantile(0.99) <= limit
	}
}

// compareWithQuiet sets the waits during an attack against those before it.
func (r *Run) compareWithQuiet(s *Summary) {
	p := r.Main
	begins := int(r.Attack.Plan.Start.Sub(p.Plan.Start.Add(p.Warmup)).Round(time.Second) / time.Second)
	if begins <= 0 {
		return
	}
	s.Marks = append(s.Marks, Mark{At: float64(begins), What: "the bot starts"})
	ends := begins + int(r.Attack.Plan.Length/time.Second)
	for name, series := range map[string]Series{"check": p.Measured(p.Checks), "neighbour": p.Measured(p.Neighbours)} {
		if len(series) > 0 {
			quiet, attacked := series.Slice(0, begins).Total().Quantile(0.99), series.Slice(begins, ends).Total().Quantile(0.99)
			s.Figures[name+"_p99_quiet_ms"], s.Figures[name+"_p99_attacked_ms"] = float64(quiet), float64(attacked)
			s.Figures[name+"_p99_ratio"] = Ratio(float64(attacked), float64(quiet))
		}
	}
}

func (p *Part) isFleet() bool { return p.Servers != nil && flow.IsFleet(p.Servers.Nodes) }

// acknowledgedInTime reports whether some seconds' acknowledgements, of which later is a part, kept their limits.
func (p *Part) acknowledgedInTime(acks, later Series) bool {
	if !p.isFleet() {
		return acks.Total().Quantile(0.99) <= AckLimit
	}
	ofChecks, ofOthers := fleetAckP99s(acks, later)
	return ofChecks <= FleetLaterAckLimit && ofOthers <= FleetAckLimit
}

func fleetAckP99s(acks, later Series) (ofChecks, ofOthers Millis) {
	others := acks.Total()
	others.subtract(later.Total())
	return later.Total().Quantile(0.99), others.Quantile(0.99)
}

func (p *Part) traffic() Traffic {
	measured := p.Measured(p.Checks)
	checks, acks, seconds := measured.Total(), p.Measured(p.Acks).Total(), (p.Plan.Length - p.Warmup).Seconds()
	t := Traffic{
		Callers:          p.Callers,
		Clients:          p.Clients,
		Processes:        p.Plan.Workers,
		Seconds:          len(measured),
		OfferedPerSec:    p.Plan.ChecksPerSec,
		ChecksPerSec:     Ratio(float64(checks.Succeeded()), seconds),
		EventsPerSec:     Ratio(float64(acks.Succeeded()), seconds),
		CheckP50:         checks.Quantile(0.5),
		CheckP99:         checks.Quantile(0.99),
		CheckP999:        checks.Quantile(0.999),
		CheckMax:         checks.Quantile(1),
		WorstSecondP99:   measured.Worst(0.99),
		AckP50:           acks.Quantile(0.5),
		AckP99:           acks.Quantile(0.99),
		AckMax:           acks.Quantile(1),
		SendLagP99:       p.Measured(p.SendLag).Total().Quantile(0.99),
		FailedChecks:     p.Checks.Total().Failed(),
		FailedEvents:     p.Acks.Total().Failed(),
		Failures:         p.Failures,
		ClientCPUPerCall: Ratio(float64(p.ClientCPU.Microseconds()), float64(checks.Succeeded())),
		ClientWork:       perCheck(p.ClientWork, checks.Succeeded()),
		Verdict:          p.Verdict,
	}
	t.Failed = t.FailedChecks + t.FailedEvents
	return t
}

func (r *Run) cost(checksPerSec float64) Cost {
	p, u := r.Main, r.Main.Servers
	copies, accounts := float64(u.Copies), float64(p.Accounts)
	events := float64(p.Measured(p.Acks).Total().Succeeded())
	remembered := float64(p.Acks.Slice(len(p.Acks)-int(idMemory/time.Second), len(p.Acks)).Total().Succeeded())
	if a := r.Attack; a != nil {
		events += float64(a.Acks.Total().Succeeded())
		remembered += float64(a.Acks.Slice(len(a.Acks)-int(idMemory/time.Second), len(a.Acks)).Total().Succeeded())
	}
	coresUsed := u.During.CPUSeconds / (p.Plan.Length - p.Warmup).Seconds()
	c := Cost{
		Nodes:                   u.Nodes,
		ServerCores:             u.Cores,
		ServerCoresUsed:         Ratio(coresUsed, 1),
		ServerCPUPerCheck:       Ratio(coresUsed*1e6, checksPerSec),
		ServerWork:              perCheck(u.During.Work, p.Measured(p.Checks).Total().Succeeded()),
		ChecksPerCore:           Ratio(checksPerSec, float64(u.Cores)),
		BytesPerAccount:         Ratio(u.Before.Resident-u.Before.IDBytes, copies*accounts),
		BytesPerAccountAfter:    Ratio(u.After.Resident-u.After.IDBytes, copies*accounts),
		StateBytesPerAccount:    Ratio(max(u.Before.StateBytes-u.Before.IDBytes, 0), copies*accounts),
		ResidentBytes:           u.After.Resident,
		LogBytesPerEvent:        Ratio(u.During.LogBytes, copies*events),
		CheckpointBytesPerEvent: Ratio(u.During.CheckpointBytes, copies*events),
		DataBytesPerAccount:     Ratio(u.After.DataBytes, copies*accounts),
		DataReadsPerCheck:       Ratio(u.During.DataReads, float64(p.Measured(p.Checks).Total().Succeeded())),
		MergeBytesPerEvent:      Ratio(u.During.MergeBytes, copies*events),
		Checkpoints:             u.During.Checkpoints,
		FsyncsPerSec:            Ratio(u.During.Fsyncs, (p.Plan.Length - p.Warmup).Seconds()),
		Elections:               u.During.Elections,
		Handovers:               u.During.Handovers,
	}
	// IDs left by an earlier run would be charged to this one's events.
	if u.Before.IDs < u.After.IDs/100 {
		c.BytesPerRememberedEvent = Ratio(u.After.IDBytes, copies*remembered)
	}
	return c
}

func perCheck(total probe.Work, checks uint64) probe.Work {
	n := float64(checks)
	return probe.Work{
		Packets:         Ratio(total.Packets, n),
		SystemCalls:     Ratio(total.SystemCalls, n),
		ContextSwitches: Ratio(total.ContextSwitches, n),
		Allocations:     Ratio(total.Allocations, n),
	}
}

// SecondsToRecover returns the first of three seconds in a row in which the load
// is held, counted from the start of a stretch, or Never. One such second may be luck.
func (p *Part) SecondsToRecover(from, to time.Duration) float64 {
	const enough = 3
	stretch := func(s Series) Series { return p.Measured(s).Between(from, to) }
	checks, acks, later := stretch(p.Checks), stretch(p.Acks), stretch(p.LaterAcks)
	inARow := 0
	for i := range checks {
		inARow++
		if checks[i].Quantile(0.99) > CheckLimit || !p.acknowledgedInTime(acks.Slice(i, i+1), later.Slice(i, i+1)) || checks[i].Failed()+acks[i].Failed() > 0 {
			inARow = 0
		}
		if inARow == enough {
			return float64(i + 1 - enough)
		}
	}
	return float64(Never)
}

// Ratio returns a/b to three decimals, or 0 if b is 0.
func Ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(a/b*1000) / 1000
}
