package main

// longTestOf names a test for each guard that no short test notices, or only one of the last. A quick run tries it first, since all the long tests take minutes.
var longTestOf = map[string]string{

	"a caller on the node's own machine is no witness of its clock":        "TestAClientOnAFrozenPrimarysMachineGetsNoStaleAnswer",
	"a connection's operations keep their order":                           "TestAWriteDoesNotOvertakeAReadOfItsConnection",
	"a failed successor isn't tried again at once":                         "TestWritesGoOnWhileOnlyAPrimarysEntriesAreLost",
	"a heartbeat leaves a connection that has lost one":                    "TestALeaseOutlastsAStallOfTheConnectionsThatItsHeartbeatsShared",
	"a holder without room holds nothing":                                  "TestFullTailsLeaveTheEventsToTheLog",
	"a named key's answers are flagged":                                    "TestAnswersAboutACardAreFlaggedWhileClientsMayHoldItsEvents",
	"a node pushes back the writes that yield":                             "TestNodesPushBackTheWritesOfABotThatWouldFillThem",
	"a node that is avoided is pinged":                                     "TestNoCheckOfACrowdNoticesAFailedNode",
	"a primary outlasts a stall for want of disk":                          "TestABurstOnFullDisksDeposesNoPrimary",
	"a primary that awaits room lets go of its writes":                     "TestABurstOnFullDisksDeposesNoPrimary",
	"a refused key's answers say so":                                       "TestAKeyWhoseIDsFillItsNodesIsRefusedAlone",
	"a reserve loses its name before it holds records":                     "TestCrashAtEveryStepOfAMove",
	"a shard refuses a chunk that an erasure has overtaken":                "TestHistoryThatWasLookedUpBeforeAnEvictedErasureIsRefusedUntilItIsSentAgain",
	"a step of the wall clock holds reads":                                 "TestAWallClockThatIsSetOnWakingTellsAPrimaryThatWasFrozenWithItsCaller",
	"a stream brings no event from before an evicted erasure":              "TestANewStreamCannotBringBackAKeyThatLeftTheBlocklists",
	"a successor that can't commit soon gives up":                          "TestWritesGoOnWhileOnlyAPrimarysEntriesAreLost",
	"a successor that fails again rests for longer":                        "TestWritesGoOnWhileOnlyAPrimarysEntriesAreLost",
	"a tail exchange among four needs two replies with one end":            "TestATailExchangeAmongFourVotersCommitsOnlyWhatThreeHold",
	"an erasure passes the cutoff that a failed call left on some shards":  "TestTheNextErasureFinishesOneThatFailedBesideAnother",
	"an idle client forgets an old failure":                                "TestAnIdleClientForgetsThatANodeWasGone",
	"an import's block doesn't count as a shard's part of an erasure":      "TestAnImportLeavesAWholeErasureWhole",
	"clients hear which checks to hold back":                               "TestTwiceTheChecksCostOnlyTheExcess",
	"finishing an older erasure keeps a bucket that may have later events": "TestFinishingAnErasureThatBlockedNothingKeepsAndFlagsTheBucket",
	"one peer's word makes no node slow":                                   "TestNoPrimaryMovesUnlessOneNodeIsSlow",
	"retries come out of a budget":                                         "TestEventsThatAreRefusedForMemoryDoNotMultiply",
	"the checks of hot keys are cut first":                                 "TestABotThatSavesAfterSparesItsNeighbours",
	"the lease check":                                                      "TestLeaseOutlastsDrift",
	"the log is trimmed behind a durable record":                           "TestPowerCuts",
}
