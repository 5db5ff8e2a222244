# One check's answers come from two moments

State: partly fixed

Found by an independent tester.

**How it showed.** A check that saved first asked about one card with and without `exclude_event`. Beside other senders it got 1204 and 1191, both complete. Its `exclude_event` also counted other checks' events that were not saved yet. Each value was right for some moment.

**Cause.** `Check.ask` (`internal/client/check.go`) asked the excluding questions in a round trip of their own, before the save, and a primary answered those with its pending events.

The fix that holds an event back until those questions are answered gave a check that saves after two round trips as well, and so the same bug. One that doesn't save always had two reads.

**Fix.** Under rules 4, an entity's two kinds of question are one query.

- For a check that saves after or not at all, the shard answers the excluding questions, adds the event, and answers the others under the same lock.
- A check that saves first sends that query with its write, one write for each entity. The applier answers it just before the write's command, when the entry is committed (`engine.ReadBefore`).
  So the answer has only durable events, racing checks see one another in the order of the log, and the log's entries are what they were.
- Such an answer can lack an event that a check which saves after has counted and not yet sent. It then has `may_miss_concurrent`.
- If the acknowledgement is lost, the client asks the same query as a read. The event is saved by then, so the excluding answers are incomplete.
- If the schema changes, the query is planned again with the event. A named check keeps all of an entity's earlier answers or none.

**Other ways,** weighed and not built. Answering at admission and holding the reply until the commit would count earlier entries that can still fail. Keeping both round trips, and flagging the answers when they differ,
would leave every burst and every busy entity incomplete.

**A wrong guess.** The simulator's new check failed for checks that save after in 5 of 503 seeds. That looked like the documented rule for an event that was sent before, so the check was narrowed.
But an independent tester's checker then found it in 110 of 4,877 pairs of answers on real nodes, some before any fault. The likely cause there is a large answer: it is read twice, and the second read takes the check's own event for one sent before.
The excluding questions left out what was admitted after that event, and the others counted it. In a joined query both count it (`overlayRead.judgeAllBut`), and the simulator's check covers both ways of saving.
The tester's checker then found none in 4,239. Two tests in `internal/engine` had expected the difference, and expect none.

**What remains,** and came with the fix. An answer from inside an entry names that entry's position, and lacks the entry's later events. So two answers with one position can differ, as those of checks that save after do.
Ending the entry after each such check was tried, and not kept. With 5,000 callers on one card it cut 53,600 checks a second to 8,600, and failed 107,787 in 4 s where none had failed.
`TestKnownAnswersThatExcludeAnEventHaveOneValueAtEachPosition` in `internal/proof/sim` shows it.

**Measured.** On three real nodes, through a rolling upgrade from 18b4357 and then changes of the schema, planned stops, kills and pauses, none of 14,731 checks through a new gateway had two moments once the cluster had switched.
Those through a gateway of 18b4357 went on having them, as did all before the switch. No burst passed a limit.

**Cost.** Such a check takes one round trip instead of two, but a write for each entity. Its excluding answers are incomplete if a crash or a broken connection loses the acknowledgement, or if one run of the applier
has given 16 MiB of answers. The applier's loop builds those answers, large ones too. Its answers don't count the unsaved events of checks that save after, and are flagged instead. Clients of the last release, and a cluster that has not switched to rules 4, keep the two round trips.

**Tests.** `TestAnswersWithAndWithoutAnEventComeFromOneMoment` in `internal/proof/e2e`, `TestANamedCheckKeepsAllOfAnEntitysAnswersOrNone` in `internal/transport`, and `TestRacingChecksThatSaveFirstEachSeeOneMoment` with its neighbours in
`internal/proof/sim`, whose random seeds hold every such check to one moment (`judgeMoments`). These failed without the fix. `TestOneReadAnswersWithAndWithoutTheEvent` is in `internal/engine`.
