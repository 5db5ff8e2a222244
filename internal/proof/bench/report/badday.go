package report

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/proof/oracle"
)

// A bad day is held if goodTarget percent of its checks are good, or at most bareAllowance points fewer than of bare packets,
// and worstTarget percent in its worst worstSeconds.
const (
	goodTarget    = 99.9
	bareAllowance = 0.05
	worstTarget   = 99
	worstSeconds  = 10
)

// Trouble is one row of a bad day. It runs from the trouble's start until the cluster is whole again.
type Trouble struct {
	Name   string `json:"name"`
	Victim string `json:"victim,omitempty"`
	// From and To are seconds from the end of the warm-up.
	From int `json:"from_s"`
	To   int `json:"to_s"`

	// The runner fills these in.
	Handovers       float64 `json:"handovers"`
	NodeCores       float64 `json:"node_cores"`
	LoadCores       float64 `json:"load_cores"`
	RouterCores     float64 `json:"router_cores"`
	StolenCores     float64 `json:"stolen_cores"`
	RouterLateP999  Millis  `json:"router_late_p999_ms"`
	RouterOverflows uint64  `json:"router_overflows"`

	// BadDay.Summary fills these in.
	Checks            uint64  `json:"checks"`
	GoodPercent       float64 `json:"good_percent"`
	WorstSecond       float64 `json:"worst_second_good_percent"`
	LatePercent       float64 `json:"late_percent"`
	FlaggedPercent    float64 `json:"flagged_percent"`
	UnansweredPercent float64 `json:"unanswered_percent"`
	CheckP99          Millis  `json:"check_p99_ms"`
	AckMax            Millis  `json:"ack_max_ms"`
	FailedEvents      uint64  `json:"failed_events"`
	BareGoodPercent   float64 `json:"bare_good_percent"`
	SendLagP99        Millis  `json:"send_lag_p99_ms"`
}

// BadDay is what was measured in one.
type BadDay struct {
	Main, Bare *Part // with one warm-up
	Troubles   []Trouble
}

// LeaveOutChecks forgets the checks of some seconds after the warm-up. Their events still count.
func (p *Part) LeaveOutChecks(from, to int) {
	clear(p.Measured(p.Checks).Slice(from, to))
	clear(p.measuredScores()[from:to])
}

func (p *Part) measuredScores() Scores { return p.Scores[p.Warmup/time.Second:] }

// endAt cuts a part that was stopped early to some seconds after the warm-up. Events that were due later still count.
func (p *Part) endAt(seconds int) {
	end := int(p.Warmup/time.Second) + seconds
	p.Plan.Length = time.Duration(end) * time.Second
	p.Acks[end-1].Add(p.Acks[end:].Total())
	p.Checks, p.Acks, p.SendLag, p.Scores = p.Checks[:end], p.Acks[:end], p.SendLag[:end], p.Scores[:end]
}

// Summary computes the day's figures and rows. It cuts the parts at the end of the last row.
func (d *BadDay) Summary() *Summary {
	seconds := d.Troubles[len(d.Troubles)-1].To
	d.Main.endAt(seconds)
	d.Bare.endAt(seconds)
	s := (&Run{Main: d.Main}).Summary()
	scores, bare := d.Main.measuredScores(), d.Bare.measuredScores()
	for _, t := range d.Troubles {
		during := func(series Series) *Histogram { return d.Main.Measured(series).Slice(t.From, t.To).Total() }
		score, acks := scores[t.From:t.To].Total(), during(d.Main.Acks)
		t.Checks, t.GoodPercent, t.WorstSecond = score.Checks(), score.Percent(Good), scores[t.From:t.To].WorstGoodPercent(1)
		t.LatePercent, t.FlaggedPercent, t.UnansweredPercent = score.Percent(Late), score.Percent(Flagged), score.Percent(Unanswered)
		t.CheckP99, t.SendLagP99 = during(d.Main.Checks).Quantile(0.99), during(d.Main.SendLag).Quantile(0.99)
		t.AckMax, t.FailedEvents = acks.Quantile(1), acks.Failed()
		t.BareGoodPercent = bare[t.From:t.To].Total().Percent(Good)
		s.Troubles = append(s.Troubles, t)
	}
	s.Series.GoodPercent, s.Series.BareGoodPercent = scores.goodPercents(), bare.goodPercents()

	good, worst, bareGood := scores.Total().Percent(Good), scores.WorstGoodPercent(worstSeconds), bare.Total().Percent(Good)
	s.Figures["good_percent"], s.Figures["worst_10s_good_percent"] = good, worst
	s.Figures["bare_good_percent"], s.Figures["bare_worst_10s_good_percent"] = bareGood, bare.WorstGoodPercent(worstSeconds)
	bareWaits := d.Bare.Measured(d.Bare.Checks).Total()
	s.Figures["bare_p50_ms"], s.Figures["bare_p99_ms"] = float64(bareWaits.Quantile(0.5)), float64(bareWaits.Quantile(0.99))
	s.Held = (good >= goodTarget || Ratio(bareGood-good, 1) <= bareAllowance) && worst >= worstTarget && s.Wrong == 0
	if s.FailedEvents > 0 {
		s.Violate("%d events failed", s.FailedEvents)
	}
	return s
}

// Violate notes a rule that the run has broken.
func (s *Summary) Violate(format string, args ...any) {
	s.Violations, s.Held = append(s.Violations, fmt.Sprintf(format, args...)), false
}

// JudgeAttempts judges the answers of a bot that sent from every process, once their parts are merged.
func (p *Part) JudgeAttempts() oracle.Verdict {
	verdict, _ := judgeAttempts(p.Attempts, p.ClockSlack)
	return verdict
}

// writeTroubles ends the text of a bad day.
func (s *Summary) writeTroubles(w io.Writer, verdict string) {
	fmt.Fprintln(w, "\ntrouble\tvictim\ts\tgood %\tworst second\tlate %\tflagged %\tunanswered %\tp99\thandovers\tbare good %\tsent late p99\trouter late p99.9\tcores: nodes, load, router, stolen")
	for _, t := range s.Troubles {
		fmt.Fprintf(w, "%s\t%s\t%d\t%.3f\t%.2f\t%.3f\t%.3f\t%.3f\t%v\t%.0f\t%.3f\t%v\t%v\t%.1f, %.1f, %.1f, %.2f\n",
			t.Name, t.Victim, t.To-t.From, t.GoodPercent, t.WorstSecond, t.LatePercent, t.FlaggedPercent, t.UnansweredPercent, t.CheckP99,
			t.Handovers, t.BareGoodPercent, t.SendLagP99, t.RouterLateP999, t.NodeCores, t.LoadCores, t.RouterCores, t.StolenCores)
	}
	fmt.Fprintf(w, "\n%.3f%% of checks were good, and %.3f%% in the worst ten seconds; of bare packets, %.3f%% and %.3f%%\n",
		s.Figures["good_percent"], s.Figures["worst_10s_good_percent"], s.Figures["bare_good_percent"], s.Figures["bare_worst_10s_good_percent"])
	fmt.Fprintf(w, "%s (%g%% good, or within %g points of bare packets; %d%% in the worst ten seconds; no event failed, no answer wrong)\n",
		verdict, goodTarget, bareAllowance, worstTarget)
	if len(s.Departures) > 0 {
		fmt.Fprintf(w, "These are not the figures of the whole bad day, because of %s.\n", strings.Join(s.Departures, ", "))
	}
}
