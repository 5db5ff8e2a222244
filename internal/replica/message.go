package replica

import "github.com/latelydb/lately/internal/cluster/shardmap"

// Kind says what a message asks or answers, and so which fields it uses.
type Kind uint8

// Kinds of message.
const (
	// Append carries Entries that follow Prev, and the primary's Commit. End.Index and Nonce are the Start and ID of its Origin.
	Append Kind = iota + 1
	// Ack says that the sender's log is fsynced up to End. If Refused, the log
	// doesn't hold Prev, and End.Index is where to try next.
	Ack
	// Poll, a pre-vote, asks whether a candidate whose log ends at End could win the epoch after Epoch. It changes nothing.
	Poll
	// PollReply echoes the polled epoch in Nonce. The poller's log must reach End before the reply counts.
	PollReply
	// Vote requests a vote in Epoch, for a candidate whose log ends at End and whose voters are Membership. With Leads, a
	// successor that has its votes asks the old primary to stop.
	Vote
	// VoteReply grants the vote, and echoes Membership and Nonce.
	VoteReply
	// Release gives up Epoch and its lease. Successor, if set, should become a candidate at once, and then Commit is the end of
	// the log. With Leads, the sender serves on until the successor has won.
	Release
	// Offer tells a copy that is too far behind to fetch a checkpoint at or after Prev.
	Offer
	// Probe is a suspect's request for the state of another copy. Token is its receipt, if any.
	Probe
	// ProbeReply has Nonce, Trust, End, Commit, Membership and Leads, and the Token that the probe redeemed.
	ProbeReply
	// Level and LevelReply are the two halves of a tail exchange, for quorum reads.
	Level
	LevelReply
	// Leave asks the primary whether the sender, whose newest membership begins at Prev, may be deleted.
	Leave
	// Dismiss is the primary's yes to a Leave.
	Dismiss
	// Deposit gives a peer the receipt Token, which is valid in the membership logged at Prev. DepositReply echoes Token.
	Deposit
	DepositReply
	// Notice comes only from a primary of version 2, after each of its fsyncs. It was a hint, and the host drops it.
	Notice
	// AskPledge comes only from a stand-in of version 6. It gets no Pledge, and so uses tail exchanges.
	AskPledge
	Pledge
	// Annex carries Entries that follow Prev, for the receiver's annex. With IsWhole, one may begin after Prev. It needs RulesV8, as the next three do.
	Annex
	// AnnexAck is Ack for an annex. If Refused, Commit is an index that is committed without any annex.
	AnnexAck
	// Relay carries Entries that follow Prev in the sender's annex, which ends at End.
	Relay
	// RelayReply asks for more. The sender's log ends at End, and equals the annex up to Commit.
	RelayReply
	// Stored is a copy's message to itself that its log is fsynced up to End.
	Stored
)

var kindNames = [...]string{
	"no kind", "Append", "Ack", "Poll", "PollReply", "Vote", "VoteReply", "Release", "Offer", "Probe", "ProbeReply", "Level", "LevelReply",
	"Leave", "Dismiss", "Deposit", "DepositReply", "Notice", "AskPledge", "Pledge", "Annex", "AnnexAck", "Relay", "RelayReply", "Stored",
}

func (k Kind) String() string { return kindNames[k] }

// IsAppend reports whether a kind brings a primary's entries.
func (k Kind) IsAppend() bool { return k == Append || k == Annex }

// IsAck reports whether a kind is the reply to those.
func (k Kind) IsAck() bool { return k == Ack || k == AnnexAck }

// Message is what copies of one group tell each other. Any may be lost,
// delayed, repeated or reordered.
type Message struct {
	Group    shardmap.ShardID
	From, To NodeID
	Kind     Kind
	Trust    Trust
	Refused  bool
	// Released marks a Vote from the successor that the last primary named.
	Released bool
	// Leads says that the sender is the primary of Epoch.
	Leads bool
	// HasEnd says that a LevelReply's End is where the sender's log ends, even if it is Refused or of another epoch.
	HasEnd bool
	// IsWhole says that an Append's Commit, or an Annex's Prev, is committed without any annex.
	IsWhole   bool
	Successor NodeID

	Epoch      Epoch
	Prev       Position
	End        Position
	Commit     Index
	Nonce      uint64
	Token      uint64
	Entries    []Entry
	Membership *Membership
}

// Claim is one primary's part of its node's heartbeat. It asks the receiving copy to renew the lease.
type Claim struct {
	Group shardmap.ShardID
	Epoch Epoch
	// Applied is the index up to which secondaries may apply.
	Applied Index
	// IsWhole says that Applied is committed without any annex.
	IsWhole bool
	// With Leased, Commit covers every acknowledged write, if the receiver is trusted and still in Epoch.
	Commit Index
	Leased bool
	// Revocable says that the receiver may elect another primary as soon as it has lost this one.
	Revocable bool
	// RefusingWrites says that the primary has lately refused events. The host sets and reads it.
	RefusingWrites bool
}
