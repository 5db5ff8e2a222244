# One client's flood flags every answer

State: fixed

Found by an independent tester of [the fix for held-back attempts](held-back-attempts-of-other-keys-are-unflagged.md). No release had this.

**How it showed.** One client sent 8,000 or 15,000 checks a second to three simulated nodes, each with a new card. The other 50 clients lost no check, but all of their answers had `may_miss_concurrent`, where none had before that fix.
A client that flooded with checks that save nothing, and made 50 payments a second, did the same. On real nodes, 3,334 of 3,334 answers were flagged.

**Cause.** A hot client gets deep cuts of its own, and took them for a general flood. It told the nodes of its backlog, and they flagged everybody's answers.

**Fix.** A reply's cuts say whether they are for a hot client. That client tells no node of its backlog, and flags its own answers until it has sent it.

**Not chosen.** The node could ignore a hot client's word. But a backlog outlasts the second for which its client stays hot, and may come on another connection.

**Test.** `TestAHotClientsBacklogFlagsOnlyItsOwnAnswersAndKeys` in the simulator.

**Cost.** Other clients' answers lacked a hot client's held-back attempts with no flag, until it [named their keys](a-hot-checks-other-keys-are-unflagged.md).

**What is left.** A hot client whose events alone fill the nodes still overloads them for everybody, and that can raise the flag.
Three real nodes on one CPU of a busy machine gave 4, 31 and 36% of other clients' answers this flag, and 54 to 70% had some doubt. Before both fixes, one run at a higher rate had 41% with a doubt.
