package model

// Guard is one of the protocol's rules.
type Guard uint8

// The rules. Taking out any one of them breaks a promise.
const (
	// SyncBeforeAck: an entry counts only where it is fsynced.
	SyncBeforeAck Guard = iota + 1
	// CommitOwnEpoch: a primary counts copies only for entries of its own epoch.
	CommitOwnEpoch
	// CutDifferingTail: a secondary replaces entries that differ from the primary's.
	CutDifferingTail
	// RefuseOldEpoch: a copy takes no entries from an epoch before its own.
	RefuseOldEpoch
	// OneVote: a copy grants one candidate an epoch.
	OneVote
	// SyncVote: it fsyncs the grant before it replies.
	SyncVote
	// HastyVoteIsForOneProcess: a vote that was asked for before the candidate's fsync counts for no later process.
	HastyVoteIsForOneProcess
	// OwnVoteIsDurable: such a candidate wins only after that fsync.
	OwnVoteIsDurable
	// CompareLogs: it grants only a candidate whose log ends at or after its own.
	CompareLogs
	// ReplayBeforeServing: a primary answers only once an entry of its epoch is committed.
	ReplayBeforeServing

	// CheckLease: a primary answers only under a lease.
	CheckLease
	// HonourLease: a copy that answered a heartbeat backs no new epoch for the lease time.
	HonourLease
	// WaitAfterRestart: nor does a copy that has just started.
	WaitAfterRestart
	// WaitOutlastsRelease: that wait goes on even if its epoch is released.
	WaitOutlastsRelease
	// LeaseFromSend: a lease runs from when the heartbeat was sent.
	LeaseFromSend
	// StopBeforeRelease: a primary stops answering before it releases its epoch.
	StopBeforeRelease
	// PromiseToSuccessor: a primary that hands over backs nobody else for the lease time, while its successor answers reads.
	PromiseToSuccessor
	// HandoverMeetsMajorities: the successor answers only if no majority does without the two of them.
	HandoverMeetsMajorities
	// OverlapNeedsSupport: the old primary answers on only while the successor's last support counts.
	OverlapNeedsSupport
	// SuccessorHoldsItsVote: the successor backs nobody else while the old primary may answer.
	SuccessorHoldsItsVote
	// SuccessorHoldsCommits: nor does it commit then, unless the old primary has entered its epoch.
	SuccessorHoldsCommits
	// FreshFromLease: a secondary learns that it is fresh only from a primary with a lease.
	FreshFromLease
	// FreshOnceApplied: and is so only once it has applied that primary's position.
	FreshOnceApplied
	// RevocableIsNoProof: a revocable lease alone lets a primary say nothing.
	RevocableIsNoProof
	// RevocableEndsBinding: a primary that asks for one relies on no earlier promise, which lets its predecessor take that back.
	RevocableEndsBinding
	// ConfirmationIsMajority: a read, or a secondary's freshness, that rests on no binding lease needs a majority in the primary's epoch.
	ConfirmationIsMajority
	// ConfirmationIsTrusted: a suspect confirms nothing, not even for itself.
	ConfirmationIsTrusted

	// MarkCatchesOldDisk: a copy that is behind its mark is suspect.
	MarkCatchesOldDisk
	// NoMarkIsSuspect: so is a copy without a mark.
	NoMarkIsSuspect
	// PastMarkIsNoProof: and one that finds a mark from before its last run, though it is not behind that.
	PastMarkIsNoProof
	// SuspectsDontCommit: a suspect's acknowledgement counts toward no commit.
	SuspectsDontCommit
	// SuspectsNeedAll: an election that counts a suspect needs every voter.
	SuspectsNeedAll
	// HearBeforeTrust: a suspect first hears from enough others to know the newest epoch.
	HearBeforeTrust
	// SyncLogEndBeforeTrust: it then fsyncs the log end of that epoch's primary.
	SyncLogEndBeforeTrust
	// FreshReplies: replies to an earlier process are ignored.
	FreshReplies
	// RefuseOldIncarnation: what a copy said before it became suspect is refused and forgotten.
	RefuseOldIncarnation
	// TwoLossesWait: if half the voters have gone back, none recovers by itself.
	TwoLossesWait
	// LossBesideUnprovenWaits: beside a voter that has gone back, one that has no mark counts as having gone back too.
	LossBesideUnprovenWaits
	// VouchOnlyUnproven: an operator's word doesn't count for a disk that is known to have gone back.
	VouchOnlyUnproven
	// VouchTruly is the operator's part: not to vouch for a disk that was restored.
	VouchTruly

	// SpendBeforePromising: a copy that left a receipt is suspect until its holder has had a probe from it, even if it has its mark.
	SpendBeforePromising
	// ReceiptIsGoodOnce: the first probe spends the receipt.
	ReceiptIsGoodOnce
	// ReceiptNamesItsDisk: it is redeemed only with its own token.
	ReceiptNamesItsDisk
	// ReceiptEndsWithItsVoters: and only while the holder's log names the same voters.
	ReceiptEndsWithItsVoters
	// ReceiptIsForThree: the holder takes it only if those are the two of them and one more.
	ReceiptIsForThree
	// LateDepositIsRefused: every start with a receipt takes a new incarnation.
	LateDepositIsRefused

	// OneChangeAtATime: voters change only once the last change is committed, in this epoch.
	OneChangeAtATime
	// SwapEndsFirst: while two voters share a vote, no other voter is added or removed.
	SwapEndsFirst
	// TwoVotersCommitsItsThird: when two voters become three, nothing commits until both of the two have fsynced that.
	TwoVotersCommitsItsThird
	// TwoVotersElectsTogether: until then, an election needs both of them too.
	TwoVotersElectsTogether
	// HearAllThree: when three voters become two, a suspect hears from all three until that is committed.
	HearAllThree
	// AllThreeElect: and an election that counts a suspect needs all three until then.
	AllThreeElect
	// HearMajority: "enough" is a majority without the suspect. Meeting every majority
	// of the newest voters is too few until they are committed, as those before them may still elect.
	HearMajority
	// VotesTellIncarnations: a vote tells the candidate of new incarnations of all the
	// candidate's voters, even those that the granting copy doesn't know to be voters.
	VotesTellIncarnations
	// WaitForDismissal: a copy is deleted only once a primary has said that it is no voter.
	WaitForDismissal
	// MapOutlivesCopy: a node that has deleted its copy grants no log that ends
	// before the committed membership in its map.
	MapOutlivesCopy
	// MapBarsStanding: nor does it stand with such a log, if it is given a copy again.
	MapBarsStanding

	// QuorumTrusted: both copies of a quorum read are trusted.
	QuorumTrusted
	// QuorumSameEpoch: they are in one epoch.
	QuorumSameEpoch
	// QuorumOwnEpoch: the later log ends in an entry of that epoch.
	QuorumOwnEpoch
	// QuorumSync: both fsync the levelled log.
	QuorumSync
	// QuorumIsMajority: the copies are a majority of the voters.
	QuorumIsMajority
	// QuorumSameEnd: if that takes two replies, both end at one entry.
	QuorumSameEnd

	// LogEndIsTrusted: a stand-in goes only by the end of a trusted copy's log.
	LogEndIsTrusted
	// LogEndIsMajority: the two copies are a majority of the voters.
	LogEndIsMajority
	// StandInAppliesItsLog: a stand-in answers only once it has applied all that it has had from other copies.
	StandInAppliesItsLog
	// StandInAppliesOtherLog: and as much as the other copy's log holds.
	StandInAppliesOtherLog

	// AnnexBeginsOnWholeLogs: an annex begins only after an entry that was committed without any annex.
	AnnexBeginsOnWholeLogs
	// AnnexOnlyAcrossAGap: and only if its copy's log lacks that entry.
	AnnexOnlyAcrossAGap
	// AnnexNeverGoesBack: a new annex replaces only one that began earlier.
	AnnexNeverGoesBack
	// AnnexStaysUntilWhole: an annex is dropped only once a majority's logs have reached its end.
	AnnexStaysUntilWhole
	// AnnexCommitsNoChange: it counts toward no commit while the voters are changing.
	AnnexCommitsNoChange
	// AnnexBarsStanding: a copy whose annex is ahead of its log is no candidate.
	AnnexBarsStanding
	// VoteCountsAnnex: it grants only a candidate whose log ends at or after the annex.
	VoteCountsAnnex
	// LogEndCountsAnnex: it tells a stand-in where the annex ends.
	LogEndCountsAnnex
	// QuorumWithoutAnnex: it takes no other part in quorum reads.
	QuorumWithoutAnnex
	// RelayOnlyForward: a copy takes another's annex into its log only if that ends later.
	RelayOnlyForward

	endOfGuards
)
