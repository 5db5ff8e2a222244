package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/oracle"
)

// Attempt is one check, with save: after, of a bot whose events all go to the same entities. The bot sends from every
// load process, so no process alone knows what its answers may be. They are judged once all parts are merged.
//
// Times are microseconds from the plan's start. Zero means that it never happened.
type Attempt struct {
	Sent     int64 `json:"s"`
	Answered int64 `json:"a,omitempty"`
	Acked    int64 `json:"k,omitempty"`
	// Lowest and Highest are of the answers that should count every attempt so far.
	Lowest     int64 `json:"l,omitempty"`
	Highest    int64 `json:"h,omitempty"`
	Incomplete bool  `json:"i,omitempty"`
}

// BurstLimit is the limit of a rule that is to stop the bot: it approves an attempt whose complete count is within it.
const BurstLimit = 10

// judgeAttempts checks that each answer counts its own attempt and those acknowledged before it left, and no more than
// had been sent when it came. slack is how far the load processes' clocks may differ.
// It also returns how many attempts a rule with BurstLimit would have approved.
func judgeAttempts(attempts []*Attempt, slack time.Duration) (verdict oracle.Verdict, approved int) {
	var sent, acked []int64
	for _, a := range attempts {
		sent = append(sent, a.Sent)
		if a.Acked != 0 {
			acked = append(acked, a.Acked)
		}
	}
	slices.Sort(sent)
	slices.Sort(acked)
	before := func(times []int64, t int64) int64 {
		n, _ := slices.BinarySearch(times, t)
		return int64(n)
	}
	for _, a := range attempts {
		if a.Answered == 0 {
			continue
		}
		least := before(acked, a.Sent-slack.Microseconds()) + 1
		most := before(sent, a.Answered+slack.Microseconds()+1)
		one := oracle.Verdict{Judged: 1}
		if a.Incomplete {
			one.Flagged = 1
		} else if a.Lowest <= BurstLimit {
			approved++
		}
		if a.Highest > most || !a.Incomplete && a.Lowest < least {
			one.Wrong = 1
			one.Examples = []string{fmt.Sprintf("the bot's check at %v counted from %d to %d attempts, and %d to %d are right",
				time.Duration(a.Sent)*time.Microsecond, a.Lowest, a.Highest, least, most)}
		}
		verdict.Add(one)
	}
	return verdict, approved
}
