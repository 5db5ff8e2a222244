package model

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var (
	large  = flag.Bool("large", false, "explore the larger bounds too (CPU-hours, and over 13 GiB)")
	update = flag.Bool("update", false, "search anew for the stories in testdata")
)

// The two secondaries of the first state are alike, so one stands for both.
const thePrimary, aSecondary set = 1 << 0, 1 << 2

const everyCopy set = 1<<maxNodes - 1

// Each scenario spends its states on a few kinds of trouble at once.
var scenarios = []struct {
	name   string
	large  bool
	bounds Bounds
}{
	{"elections", false, three(Bounds{Epochs: 3, Entries: 3, Crashes: 1})},
	{"hasty elections", false, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Hasty: true})},
	{"leases", false, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Leases: true})},
	{"revocable leases", false, three(Bounds{Epochs: 2, Entries: 3, Leases: true, Revocable: true})},
	{"lost disk", false, three(Bounds{Epochs: 2, Entries: 3, Losses: 1})},
	{"two lost disks", false, three(Bounds{Epochs: 2, Entries: 2, Losses: 2})},
	{"power cut", false, three(Bounds{Epochs: 2, Entries: 2, Reboots: 3})},
	{"power cut with vouching", false, three(Bounds{Epochs: 2, Entries: 2, Reboots: 3, Vouching: true})},
	{"two voters and a third", false, Bounds{Nodes: 3, Voters: 2, Epochs: 2, Entries: 3, Changes: 2, Losses: 1}},
	{"a receipt and its old disk", false, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Losses: 1, OnlyStoppedDisk: true})},
	{"membership", false, four(Bounds{Epochs: 2, Entries: 3, Changes: 2})},
	{"swaps", false, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Replaced: thePrimary | aSecondary})},
	{"quorum reads", false, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, QuorumReads: true})},
	{"stand-ins", false, three(Bounds{Epochs: 2, Entries: 3, StandIns: true, QuorumReads: true})},
	{"annexes", false, three(Bounds{Epochs: 2, Entries: 3, Annexes: everyCopy})},

	{"annexes with four entries", true, three(Bounds{Epochs: 2, Entries: 4, Annexes: everyCopy})},
	{"annexes with more elections", true, three(Bounds{Epochs: 3, Entries: 4, Annexes: everyCopy})},
	{"annexes with more entries", true, three(Bounds{Epochs: 2, Entries: 5, Annexes: everyCopy})},
	{"annexes with a crash", true, three(Bounds{Epochs: 2, Entries: 4, Crashes: 1, Annexes: everyCopy})},
	{"annexes with a hasty election", true, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Hasty: true, Annexes: everyCopy})},
	{"annexes with a delay", true, three(Bounds{Epochs: 2, Entries: 3, Delays: 1, Annexes: everyCopy})},
	{"annexes with a lost disk", true, three(Bounds{Epochs: 2, Entries: 3, Losses: 1, Annexes: everyCopy})},
	{"annexes with a lost disk and four entries", true, three(Bounds{Epochs: 2, Entries: 4, Losses: 1, Annexes: aSecondary})},
	{"annexes with a power cut", true, three(Bounds{Epochs: 2, Entries: 3, Reboots: 2, Annexes: aSecondary})},
	{"annexes with leases", true, three(Bounds{Epochs: 2, Entries: 3, Leases: true, Revocable: true, Annexes: everyCopy})},
	{"annexes with stand-ins", true, three(Bounds{Epochs: 2, Entries: 4, StandIns: true, QuorumReads: true, Annexes: everyCopy})},
	{"annexes with membership", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Annexes: everyCopy})},
	{"annexes with two changes", true, four(Bounds{Epochs: 1, Entries: 4, Changes: 2, Annexes: everyCopy})},
	{"annexes with a swap", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Replaced: thePrimary | aSecondary, Annexes: everyCopy})},
	{"annexes with two voters", true, three(Bounds{Fewest: 2, Epochs: 2, Entries: 4, Changes: 2, Annexes: everyCopy})},
	{"annexes among five voters", true, Bounds{Nodes: 5, Voters: 5, Epochs: 1, Entries: 3, Annexes: everyCopy}},
	{"more elections", true, three(Bounds{Epochs: 4, Entries: 4, Crashes: 1})},
	{"elections with a delay", true, three(Bounds{Epochs: 3, Entries: 3, Crashes: 1, Delays: 1})},
	{"hasty elections with a delay", true, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Delays: 1, Hasty: true})},
	{"hasty elections with a lost disk", true, three(Bounds{Epochs: 2, Entries: 2, Crashes: 1, Losses: 1, Hasty: true})},
	{"hasty elections with a lost disk and a delay", true, three(Bounds{Epochs: 2, Entries: 2, Losses: 1, Delays: 1, Hasty: true})},
	{"hasty elections with membership", true, four(Bounds{Epochs: 2, Entries: 2, Changes: 1, Crashes: 1, Losses: 1, Hasty: true})},
	{"more leases", true, three(Bounds{Epochs: 3, Entries: 3, Crashes: 1, Leases: true})},
	{"leases with a delay", true, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Delays: 1, Leases: true})},
	{"leases with a lost disk", true, three(Bounds{Epochs: 2, Entries: 3, Losses: 1, Leases: true})},
	{"revocable leases with more elections", true, three(Bounds{Epochs: 3, Entries: 3, Leases: true, Revocable: true})},
	{"revocable leases with a crash", true, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Leases: true, Revocable: true})},
	{"revocable leases with a delay", true, three(Bounds{Epochs: 2, Entries: 2, Delays: 1, Leases: true, Revocable: true})},
	{"revocable leases with a lost disk", true, three(Bounds{Epochs: 2, Entries: 2, Losses: 1, Leases: true, Revocable: true})},
	{"revocable leases with a swap", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Leases: true, Revocable: true, Replaced: aSecondary})},
	{"revocable leases with stand-ins", true, three(Bounds{Epochs: 3, Entries: 3, StandIns: true, Leases: true, Revocable: true, QuorumReads: true})},
	{"lost disk with a delay", true, three(Bounds{Epochs: 2, Entries: 3, Losses: 1, Delays: 1})},
	{"power cut with a lost disk", true, three(Bounds{Epochs: 2, Entries: 2, Reboots: 3, Losses: 1})},
	{"vouching with a lost disk", true, three(Bounds{Epochs: 2, Entries: 2, Reboots: 2, Losses: 1, Vouching: true})},
	{"two lost disks with more entries", true, three(Bounds{Epochs: 2, Entries: 3, Losses: 2})},
	{"vouching with two lost disks", true, three(Bounds{Epochs: 2, Entries: 2, Reboots: 1, Losses: 2, Vouching: true})},
	{"vouching with leases", true, three(Bounds{Epochs: 2, Entries: 2, Reboots: 2, Leases: true, Vouching: true})},
	{"vouching with a delay", true, three(Bounds{Epochs: 2, Entries: 2, Reboots: 2, Delays: 1, Vouching: true})},
	{"vouching with membership", true, four(Bounds{Epochs: 2, Entries: 2, Changes: 1, Reboots: 2, Vouching: true})},
	{"two voters with more elections", true, Bounds{Nodes: 3, Voters: 2, Epochs: 3, Entries: 4, Changes: 2, Losses: 1}},
	{"two voters with quorum reads", true, Bounds{Nodes: 3, Voters: 2, Epochs: 3, Entries: 3, Changes: 1, Losses: 1, QuorumReads: true}},
	{"two voters and back", true, three(Bounds{Fewest: 2, Epochs: 3, Entries: 4, Changes: 2, Losses: 1})},
	{"two voters, with a delay", true, three(Bounds{Fewest: 2, Epochs: 2, Entries: 3, Changes: 1, Losses: 1, Delays: 1})},
	{"two voters that know what is committed", true, three(Bounds{Fewest: 2, Epochs: 3, Entries: 3, Changes: 1, Losses: 1, QuorumReads: true})},
	{"receipts with a lost disk", true, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Losses: 1})},
	{"receipts, two of them", true, three(Bounds{Epochs: 2, Entries: 2, Stops: 2, Losses: 1, OnlyStoppedDisk: true})},
	{"receipts with more entries", true, three(Bounds{Epochs: 2, Entries: 3, Stops: 1, Losses: 1, OnlyStoppedDisk: true})},
	{"receipts with vouching", true, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Losses: 1, Vouching: true, OnlyStoppedDisk: true})},
	{"receipts with leases", true, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Leases: true})},
	{"receipts with a delay", true, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Losses: 1, Delays: 1, OnlyStoppedDisk: true})},
	{"receipts with membership", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Stops: 1, Losses: 1, OnlyStoppedDisk: true})},
	{"five voters with a lost disk", true, Bounds{Nodes: 5, Voters: 5, Epochs: 2, Entries: 2, Losses: 1}},
	{"more membership", true, four(Bounds{Epochs: 3, Entries: 4, Changes: 2})},
	{"swap of the primary with elections", true, four(Bounds{Epochs: 3, Entries: 4, Changes: 2, Replaced: thePrimary})},
	{"swap of a secondary with elections", true, four(Bounds{Epochs: 3, Entries: 4, Changes: 2, Replaced: aSecondary})},
	{"swap of the primary with leases", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Leases: true, Replaced: thePrimary})},
	{"swap of a secondary with leases", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Leases: true, Replaced: aSecondary})},
	{"swap of the primary with quorum reads", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, QuorumReads: true, Replaced: thePrimary})},
	{"swap of a secondary with quorum reads", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, QuorumReads: true, Replaced: aSecondary})},
	{"swap of the primary with stand-ins", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, StandIns: true, QuorumReads: true, Replaced: thePrimary})},
	{"swap of a secondary with stand-ins", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, StandIns: true, QuorumReads: true, Replaced: aSecondary})},
	{"swap of the primary with vouching", true, four(Bounds{Epochs: 2, Entries: 2, Changes: 1, Reboots: 2, Vouching: true, Replaced: thePrimary})},
	{"swap of a secondary with vouching", true, four(Bounds{Epochs: 2, Entries: 2, Changes: 1, Reboots: 2, Vouching: true, Replaced: aSecondary})},
	{"swap of the primary with receipts", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Stops: 1, Losses: 1, OnlyStoppedDisk: true, Replaced: thePrimary})},
	{"swap of a secondary with receipts", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Stops: 1, Losses: 1, OnlyStoppedDisk: true, Replaced: aSecondary})},
	{"swap of the primary with a deletion", true, four(Bounds{Epochs: 3, Entries: 3, Changes: 2, Deletions: 1, Replaced: thePrimary})},
	{"swap of a secondary with a deletion", true, four(Bounds{Epochs: 3, Entries: 3, Changes: 2, Deletions: 1, Replaced: aSecondary})},
	{"swap of the primary with a lost disk", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Losses: 1, Replaced: thePrimary})},
	{"swap of a secondary with a lost disk", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Losses: 1, Replaced: aSecondary})},
	{"deletion with elections", true, four(Bounds{Epochs: 3, Entries: 3, Changes: 2, Deletions: 1})},
	{"membership with leases", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Leases: true})},
	{"membership with a lost disk", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Losses: 1})},
	{"deletion with a lost disk", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Deletions: 1, Losses: 1})},
	{"membership with quorum reads", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, QuorumReads: true})},
	{"quorum reads among four with a crash", true, Bounds{Nodes: 4, Voters: 4, Epochs: 2, Entries: 2, Crashes: 1, QuorumReads: true}},
	{"quorum reads among four with a lost disk", true, Bounds{Nodes: 4, Voters: 4, Epochs: 2, Entries: 2, Losses: 1, QuorumReads: true}},
	{"quorum reads among four with a delay", true, Bounds{Nodes: 4, Voters: 4, Epochs: 2, Entries: 2, Delays: 1, QuorumReads: true}},
	{"quorum reads with a delay", true, three(Bounds{Epochs: 3, Entries: 3, Delays: 1, QuorumReads: true})},
	{"quorum reads with a lost disk", true, three(Bounds{Epochs: 3, Entries: 3, Losses: 1, QuorumReads: true})},
	{"stand-ins with more elections", true, three(Bounds{Epochs: 3, Entries: 3, StandIns: true, QuorumReads: true})},
	{"stand-ins with a crash", true, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, StandIns: true, QuorumReads: true})},
	{"stand-ins with a delay", true, three(Bounds{Epochs: 2, Entries: 3, Delays: 1, StandIns: true, QuorumReads: true})},
	{"stand-ins with a lost disk", true, three(Bounds{Epochs: 2, Entries: 3, Losses: 1, StandIns: true, QuorumReads: true})},
	{"stand-ins with leases", true, three(Bounds{Epochs: 2, Entries: 3, StandIns: true, Leases: true, QuorumReads: true})},
	{"stand-ins with membership", true, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, StandIns: true, QuorumReads: true})},
	{"stand-ins with two voters", true, three(Bounds{Fewest: 2, Epochs: 2, Entries: 4, Changes: 2, StandIns: true, QuorumReads: true})},
}

func TestPromisesHold(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, scenario := range scenarios {
		if scenario.large && !*large {
			continue
		}
		t.Run(scenario.name, func(t *testing.T) {
			result := Check(scenario.bounds)
			t.Logf("%d states", result.States)
			if result.Violation != "" {
				t.Errorf("%s:\n%s", result.Violation, strings.Join(result.Story, "\n"))
			}
		})
	}
}

// four returns bounds for three copies and a learner.
func four(b Bounds) Bounds {
	b.Nodes, b.Voters = 4, 3
	return b
}

// three returns bounds for three copies.
func three(b Bounds) Bounds {
	b.Nodes, b.Voters = 3, 3
	return b
}

// needs gives, for each rule, bounds within which the protocol fails without it.
var needs = []struct {
	story  string
	guard  Guard
	bounds Bounds
}{
	{"sync-before-ack", SyncBeforeAck, three(Bounds{Epochs: 2, Entries: 2, Crashes: 1})},
	{"commit-own-epoch", CommitOwnEpoch, three(Bounds{Epochs: 4, Entries: 3})},
	{"cut-differing-tail", CutDifferingTail, three(Bounds{Epochs: 2, Entries: 2})},
	{"refuse-old-epoch", RefuseOldEpoch, three(Bounds{Epochs: 2, Entries: 2})},
	{"one-vote", OneVote, three(Bounds{Epochs: 2, Entries: 2})},
	{"sync-vote", SyncVote, three(Bounds{Epochs: 2, Entries: 2, Crashes: 1})},
	{"hasty-vote-is-for-one-process", HastyVoteIsForOneProcess, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Delays: 1, Hasty: true})},
	{"own-vote-is-durable", OwnVoteIsDurable, three(Bounds{Epochs: 2, Entries: 2, Crashes: 1, Hasty: true})},
	{"compare-logs", CompareLogs, three(Bounds{Epochs: 2, Entries: 2})},
	{"replay-before-serving", ReplayBeforeServing, three(Bounds{Epochs: 2, Entries: 3, Leases: true})},
	{"check-lease", CheckLease, three(Bounds{Epochs: 2, Entries: 2, Leases: true})},
	{"honour-lease", HonourLease, three(Bounds{Epochs: 2, Entries: 2, Leases: true})},
	{"wait-after-restart", WaitAfterRestart, three(Bounds{Epochs: 2, Entries: 2, Crashes: 1, Leases: true})},
	{"wait-outlasts-release", WaitOutlastsRelease, three(Bounds{Epochs: 3, Entries: 3, Crashes: 1, Delays: 1, Leases: true})},
	{"lease-from-send", LeaseFromSend, three(Bounds{Epochs: 2, Entries: 2, Delays: 1, Leases: true})},
	{"stop-before-release", StopBeforeRelease, three(Bounds{Epochs: 2, Entries: 2, Leases: true})},
	{"promise-to-successor", PromiseToSuccessor, three(Bounds{Epochs: 2, Entries: 2, Leases: true})},
	{"handover-meets-majorities", HandoverMeetsMajorities, Bounds{Nodes: 5, Voters: 5, Epochs: 2, Entries: 2, Leases: true}},
	{"overlap-needs-support", OverlapNeedsSupport, three(Bounds{Epochs: 2, Entries: 2, Leases: true})},
	{"successor-holds-its-vote", SuccessorHoldsItsVote, three(Bounds{Epochs: 3, Entries: 2, Leases: true})},
	{"successor-holds-commits", SuccessorHoldsCommits, three(Bounds{Epochs: 2, Entries: 2, Leases: true})},
	{"fresh-from-lease", FreshFromLease, four(Bounds{Epochs: 2, Entries: 2, Leases: true})},
	{"fresh-once-applied", FreshOnceApplied, three(Bounds{Epochs: 1, Entries: 2, Leases: true})},
	{"revocable-is-no-proof", RevocableIsNoProof, three(Bounds{Epochs: 2, Entries: 2, Leases: true, Revocable: true})},
	{"revocable-ends-binding", RevocableEndsBinding, three(Bounds{Epochs: 3, Entries: 3, Leases: true, Revocable: true})},
	{"confirmation-is-majority", ConfirmationIsMajority, four(Bounds{Epochs: 2, Entries: 2, Leases: true, Revocable: true})},
	{"confirmation-is-trusted", ConfirmationIsTrusted, three(Bounds{Epochs: 2, Entries: 2, Losses: 1, Leases: true, Revocable: true})},
	{"mark-catches-old-disk", MarkCatchesOldDisk, three(Bounds{Epochs: 2, Entries: 2, Losses: 1})},
	{"no-mark-is-suspect", NoMarkIsSuspect, three(Bounds{Epochs: 2, Entries: 2, Losses: 1})},
	{"past-mark-is-no-proof", PastMarkIsNoProof, three(Bounds{Epochs: 2, Entries: 2, Losses: 1})},
	{"suspects-dont-commit", SuspectsDontCommit, three(Bounds{Epochs: 2, Entries: 2, Losses: 1})},
	{"suspects-need-all", SuspectsNeedAll, three(Bounds{Epochs: 2, Entries: 2, Losses: 1})},
	{"hear-before-trust", HearBeforeTrust, three(Bounds{Epochs: 2, Entries: 2, Losses: 1})},
	{"sync-log-end-before-trust", SyncLogEndBeforeTrust, three(Bounds{Epochs: 2, Entries: 2, Losses: 1})},
	{"fresh-replies", FreshReplies, three(Bounds{Epochs: 2, Entries: 2, Reboots: 1, Losses: 1, Delays: 1})},
	{"refuse-old-incarnation", RefuseOldIncarnation, three(Bounds{Epochs: 2, Entries: 3, Losses: 1, Delays: 1})},
	{"two-losses-wait", TwoLossesWait, three(Bounds{Epochs: 2, Entries: 2, Losses: 2})},
	{"loss-beside-unproven-waits", LossBesideUnprovenWaits, three(Bounds{Epochs: 2, Entries: 2, Losses: 2})},
	{"vouch-only-unproven", VouchOnlyUnproven, three(Bounds{Epochs: 2, Entries: 2, Losses: 1, Vouching: true})},
	{"vouch-truly", VouchTruly, three(Bounds{Epochs: 2, Entries: 2, Losses: 1, Vouching: true})},
	{"spend-before-promising", SpendBeforePromising, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Losses: 1})},
	{"receipt-is-good-once", ReceiptIsGoodOnce, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Losses: 1})},
	{"receipt-names-its-disk", ReceiptNamesItsDisk, three(Bounds{Epochs: 2, Entries: 2, Stops: 2, Losses: 1, OnlyStoppedDisk: true})},
	{"receipt-ends-with-its-voters", ReceiptEndsWithItsVoters, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Stops: 1, Losses: 1, OnlyStoppedDisk: true})},
	{"receipt-is-for-three", ReceiptIsForThree, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Stops: 1, Losses: 1, OnlyStoppedDisk: true})},
	{"late-deposit-is-refused", LateDepositIsRefused, three(Bounds{Epochs: 2, Entries: 2, Stops: 1, Losses: 1, Delays: 1, OnlyStoppedDisk: true})},
	{"one-change-at-a-time", OneChangeAtATime, four(Bounds{Epochs: 2, Entries: 3, Changes: 2})},
	{"swap-ends-first", SwapEndsFirst, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Replaced: thePrimary})},
	{"two-voters-commits-its-third", TwoVotersCommitsItsThird, Bounds{Nodes: 3, Voters: 2, Epochs: 2, Entries: 2, Changes: 1, Losses: 1}},
	{"two-voters-elects-together", TwoVotersElectsTogether, Bounds{Nodes: 3, Voters: 2, Epochs: 2, Entries: 3, Changes: 1, Losses: 1}},
	{"hear-all-three", HearAllThree, three(Bounds{Fewest: 2, Epochs: 2, Entries: 2, Changes: 1, Losses: 1})},
	{"all-three-elect", AllThreeElect, three(Bounds{Fewest: 2, Epochs: 3, Entries: 3, Changes: 1, Losses: 1})},
	{"hear-majority", HearMajority, four(Bounds{Epochs: 2, Entries: 2, Changes: 1, Losses: 1})},
	{"votes-tell-incarnations", VotesTellIncarnations, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Losses: 1})},
	{"wait-for-dismissal", WaitForDismissal, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Deletions: 1})},
	{"map-outlives-copy", MapOutlivesCopy, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Deletions: 1, Losses: 1})},
	{"map-bars-standing", MapBarsStanding, four(Bounds{Epochs: 2, Entries: 3, Changes: 2, Deletions: 1, Losses: 1})},
	{"quorum-trusted", QuorumTrusted, three(Bounds{Epochs: 1, Entries: 2, Losses: 1, QuorumReads: true})},
	{"quorum-same-epoch", QuorumSameEpoch, three(Bounds{Epochs: 3, Entries: 3, QuorumReads: true})},
	{"quorum-own-epoch", QuorumOwnEpoch, three(Bounds{Epochs: 3, Entries: 3, QuorumReads: true})},
	{"quorum-sync", QuorumSync, three(Bounds{Epochs: 2, Entries: 2, Crashes: 2, QuorumReads: true})},
	{"quorum-same-end", QuorumSameEnd, four(Bounds{Epochs: 1, Entries: 3, Changes: 2, QuorumReads: true})},
	{"quorum-is-majority", QuorumIsMajority, four(Bounds{Epochs: 1, Entries: 2, QuorumReads: true})},
	{"log-end-is-trusted", LogEndIsTrusted, three(Bounds{Epochs: 1, Entries: 2, Losses: 1, StandIns: true})},
	{"log-end-is-majority", LogEndIsMajority, four(Bounds{Epochs: 1, Entries: 2, StandIns: true})},
	{"stand-in-applies-its-log", StandInAppliesItsLog, three(Bounds{Epochs: 1, Entries: 2, StandIns: true})},
	{"stand-in-applies-other-log", StandInAppliesOtherLog, three(Bounds{Epochs: 1, Entries: 2, StandIns: true})},
	{"annex-begins-on-whole-logs", AnnexBeginsOnWholeLogs, three(Bounds{Epochs: 1, Entries: 4, Annexes: everyCopy})},
	{"annex-only-across-a-gap", AnnexOnlyAcrossAGap, three(Bounds{Epochs: 1, Entries: 3, Annexes: everyCopy})},
	{"annex-never-goes-back", AnnexNeverGoesBack, three(Bounds{Epochs: 1, Entries: 4, Annexes: everyCopy})},
	{"annex-stays-until-whole", AnnexStaysUntilWhole, three(Bounds{Epochs: 1, Entries: 3, Annexes: everyCopy})},
	{"annex-commits-no-change", AnnexCommitsNoChange, four(Bounds{Epochs: 1, Entries: 4, Changes: 2, Annexes: everyCopy})},
	{"annex-bars-standing", AnnexBarsStanding, three(Bounds{Epochs: 2, Entries: 3, Annexes: everyCopy})},
	{"vote-counts-annex", VoteCountsAnnex, three(Bounds{Epochs: 2, Entries: 3, Annexes: everyCopy})},
	{"log-end-counts-annex", LogEndCountsAnnex, three(Bounds{Epochs: 1, Entries: 3, StandIns: true, Annexes: everyCopy})},
	{"quorum-without-annex", QuorumWithoutAnnex, three(Bounds{Epochs: 1, Entries: 3, QuorumReads: true, Annexes: everyCopy})},
	{"relay-only-forward", RelayOnlyForward, three(Bounds{Epochs: 2, Entries: 3, Crashes: 1, Annexes: everyCopy})},
}

// TestEveryRuleIsNeeded replays, for each rule, a story that breaks a promise
// without it. Searching for some of them takes minutes, so they are kept.
func TestEveryRuleIsNeeded(t *testing.T) {
	covered := map[Guard]bool{}
	for _, need := range needs {
		covered[need.guard] = true
		t.Run(need.story, func(t *testing.T) {
			path, broken := filepath.Join("testdata", need.story+".txt"), need.bounds
			broken.Without = need.guard
			if *update {
				result := Check(broken)
				t.Logf("%d states", result.States)
				text := strings.Join(append(result.Story, result.Violation), "\n") + "\n"
				if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
					t.Fatal(err)
				}
			}
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			lines := strings.Split(strings.TrimSpace(string(text)), "\n")
			story, want := lines[:len(lines)-1], lines[len(lines)-1]
			if got := Replay(broken, story); got == "" || got != want {
				t.Errorf("without the rule, the story ends in %q; want %q", got, want)
			}
			if got := Replay(need.bounds, story); got != "" {
				t.Errorf("with the rule, the story still ends in %q", got)
			}
		})
	}
	for guard := Guard(1); guard < endOfGuards; guard++ {
		if !covered[guard] {
			t.Errorf("rule %d has no story", guard)
		}
	}
}

func TestSearchFindsViolation(t *testing.T) {
	broken := three(Bounds{Epochs: 2, Entries: 2, Losses: 1, Without: MarkCatchesOldDisk})
	result := Check(broken)
	if result.Violation == "" || Replay(broken, result.Story) != result.Violation {
		t.Errorf("got %+v, want a violation that replays", result)
	}
}
