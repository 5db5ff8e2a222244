# A hot key's flag stays with the old primary

State: fixed

Found by an independent tester.

**How it showed.** A gateway held a bot's attempts on one card back, and the card's primary was stopped cleanly. Through another gateway, 235 trusted answers then lacked up to 7,014 attempts, for 5 s.

**Cause.** Only the node that had called the key hot knew to flag it, and a handover has no roll call.

**Fix.** A primary remembers for each shard until when it flags any held-back key. Its handover passes that time on, as it does for refused events, and the successor flags the whole shard.
Clients also [name their keys](a-hot-checks-other-keys-are-unflagged.md) to a new primary. That alone mended the tester's run, but leaves a moment's gap, and needs a client that is running.

**Test.** `TestASuccessorFlagsWhatClientsHoldBackFromItsPredecessor` in the simulator. With only the names, its 19,971st attempt counted 11,189, trusted.

**Cost.** A shard that moves within 41 s of a hot key's cut has all its answers flagged for the rest of that time. One that has only other held-back keys has them flagged for up to 10 s.
