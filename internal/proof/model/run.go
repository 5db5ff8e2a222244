package model

import (
	"fmt"
	"strings"
)

// Bounds limit the runs that are explored.
type Bounds struct {
	Nodes  int // at most 5; those beyond Voters start as learners
	Voters int
	// Fewest is how few the voters may become; zero means Voters.
	Fewest int
	// Epochs and Entries count the first epoch and its first entry. At most 7 and 5.
	Epochs, Entries int
	Delays          int // messages that arrive late or again; at most 2
	Crashes         int // restarts that keep the mark
	Reboots         int // restarts that lose it
	Losses          int // restarts on an old or empty disk
	Stops           int // clean stops that leave a receipt
	Changes         int // voters added or removed
	// Replaced, if not empty, makes the first voter that is added share the vote of one of these. Otherwise each has its own.
	Replaced set
	// Deletions counts copies deleted after their removal. To keep the states few,
	// runs that also lose a disk take this order: changes, deletions, losses.
	Deletions int
	// Leases adds heartbeats, handovers, and primary and secondary reads.
	Leases      bool
	QuorumReads bool
	// StandIns adds the quorum reads that need only the other log's end.
	StandIns bool
	// Hasty lets a candidate among at most three voters ask for votes before its own fsync.
	Hasty bool
	// Revocable lets a primary ask, in any heartbeat, for a lease that binds nobody. The answer then only confirms its epoch.
	Revocable bool
	// OnlyStoppedDisk keeps the states few: a receipt is left before anything else happens, and its disk is the only old one.
	OnlyStoppedDisk bool
	// Vouching lets an operator speak for disks.
	Vouching bool
	// Annexes are the copies that may acknowledge later entries while they are behind.
	Annexes set
	// Without is the rule that is taken out, if any.
	Without Guard
}

// actions are all that can happen. Each takes one or two nodes, and reports
// whether it is possible; if not, it has changed nothing.
var actions = []struct {
	pair bool
	do   func(r *run, a, b node) bool
}{
	{false, (*run).write},
	{false, (*run).finishSync},
	{true, (*run).replicate},
	{true, (*run).sendForAnnex},
	{true, (*run).relay},
	{false, (*run).stand},
	{true, (*run).askForVote},
	{false, (*run).resign},
	{true, (*run).handOver},
	{true, (*run).sendRelease},
	{true, (*run).renewPromise},
	{true, (*run).sendHeartbeat},
	{false, (*run).letLeaseTimePass},
	{false, (*run).crash},
	{false, (*run).reboot},
	{false, (*run).loseDisk},
	{true, (*run).sendProbe},
	{false, (*run).vouch},
	{true, (*run).leaveReceipt},
	{true, (*run).sendDeposit},
	{false, (*run).startAgain},
	{false, (*run).restoreStoppedDisk},
	{true, (*run).changeVoters},
	{true, (*run).beginSwap},
	{false, (*run).keepBoth},
	{true, (*run).dismiss},
	{false, (*run).deleteCopy},
	{true, (*run).askQuorum},
	{true, (*run).askLogEnd},
	{false, (*run).deliverDelayed},
}

// run takes one step from a state.
//
// An action is plain code that calls choose wherever the world has a choice. It
// is run again for every sequence of choices, like an odometer.
type run struct {
	state
	Bounds
	violation string
	choices   []choice
	asked     int

	explaining bool
	story      []string
}

type choice struct{ taken, of int }

func (r *run) without(g Guard) bool { return r.Without == g }

func (r *run) fail(violation string) {
	if r.violation == "" {
		r.violation = violation
	}
}

// choose returns each number below n, in one run or another.
func (r *run) choose(n int) int {
	if r.asked == len(r.choices) {
		r.choices = append(r.choices, choice{0, n})
	}
	r.asked++
	return r.choices[r.asked-1].taken
}

func (r *run) either() bool { return r.choose(2) == 1 }

// nextChoices moves on to the next sequence of choices, if there is one.
func (r *run) nextChoices() bool {
	for len(r.choices) > 0 {
		last := &r.choices[len(r.choices)-1]
		last.taken++
		if last.taken < last.of {
			return true
		}
		r.choices = r.choices[:len(r.choices)-1]
	}
	return false
}

// successors calls visit with r set to each state that can follow from, until
// visit returns false.
func (r *run) successors(from *state, visit func() bool) {
	r.state, r.choices = *from, r.choices[:0]
	for _, action := range actions {
		others := node(1)
		if action.pair {
			others = node(r.Nodes)
		}
		for a := range node(r.Nodes) {
			for b := range others {
				for more := true; more; more = r.nextChoices() {
					r.violation, r.asked, r.story = "", 0, r.story[:0]
					if !action.do(r, a, b) {
						continue
					}
					if r.Leases {
						r.checkPrimaryReads()
					}
					if r.Annexes != 0 {
						r.checkAnnexes()
					}
					if (r.violation != "" || r.state != *from) && !visit() {
						return
					}
					r.state = *from
				}
			}
		}
	}
}

// say adds to the story of this step. The first %s is a node and a second one a
// set of nodes; %d is a number.
func (r *run) say(format string, numbers ...uint8) {
	if !r.explaining {
		return
	}
	args := make([]any, len(numbers))
	for i, number := range numbers {
		switch {
		case i == 0:
			args[i] = only(number)
		case strings.HasSuffix(format, "%s"):
			args[i] = set(number)
		default:
			args[i] = number
		}
	}
	r.story = append(r.story, fmt.Sprintf(format, args...))
}

func (r *run) sayMessage(m message, fate string) {
	if r.explaining {
		r.story = append(r.story, fmt.Sprintf("%s→%s %s (epoch %d) %s", only(m.from), only(m.to), kindNames[m.kind], m.epoch, fate))
	}
}

// String names nodes by letter.
func (s set) String() string {
	var letters []byte
	for n := range node(maxNodes) {
		if s.has(n) {
			letters = append(letters, 'A'+n)
		}
	}
	return string(letters)
}
