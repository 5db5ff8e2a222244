# Six edges of the tail

State: fixed

Found by an independent tester, who read [the tail](../the-tail.md) line by line and wrote a story for each suspicion. None was released.

| How it showed | Cause | Fix | Test, in `internal/proof/sim` |
| --- | --- | --- | --- |
| After one crash, a `pending` event was lost with no mark. Its time was 57 s ahead. | A new primary's first entry had the log's last stamp, which on an idle shard is up to 20 s old. The event was too early for that, and a shard marks no event that no check can have counted. | The stamp is raised until the newest event is on time. That is still before its check. | `TestAnElectionSavesAPendingEventWhoseClockIsAhead` |
| Pending events were lost with no mark, beside a rebooted primary. | Their other holder started on an old disk, whose map didn't give it the shard. It trimmed that tail, and then reported it as empty under its old name. | It takes a new name. The oracle now counts such a disk as lost memory. | `TestAHolderWhoseOldDiskLacksTheShardDoesNotPassForOneWithNoTail` |
| With two copies in one zone, a move of the third made those two the only holders for a moment. | The new voter had yet to reply, so the choice was among the others. | A roster stays as it is until each living voter has replied. | `TestAMoveInTheSmallerOfTwoZonesKeepsAHolderThere` |
| A primary and its peers sent 20,000 frames in a few milliseconds. | A peer that had confirmed a batch became a suspect. Each of its refusals made the primary ask all peers again. | A refusal makes its peer late, so only the first does. | `TestRefusalsOfABatchDoNotBreed` |
| A card was incomplete while its sender still had time. | A hint was picked to be saved early, and a new schema overtook it. It was then marked like an overdue one. | It becomes a hint again. | `TestAChangeOfTheSchemaMarksNoEventWhoseSenderHasTime` |
| Pending events were marked and not saved, after a full disk. | The log refused their entry, and then took a new schema, behind which the shard refused them. | The schema waits until the tail is logged again. | `TestAPrimaryLogsItsTailAgainBeforeANewSchema` |

**Why the random runs had missed most of them.** Their senders mostly live, and send again whatever a tail loses. `TestPendingEventsOfDeadSendersAreSavedOrMarkedUnderRandomFaults`
kills each sender with its first answer, and found the last two. In 5,200 of its seeds, no pending event was lost without a mark. The flood came from 1 of 15,000 ordinary seeds.

**What stays.** After two failures, a holder may report only once the shard has a newer schema. Its events are then marked, each for its own entity. Holding the schema back would
fail that shard's checks for up to 40 s, which is worse.

**A wrong guess.** A long wait for disk space seemed to mark events that were saved. The story's checks had in fact been refused, so the mark was right.

**An older seed.** At 8a4240b9, seed 3204 had a card incomplete "for no cause". A node had marked a span for a deposit that it took for over 9 minutes old, and whose sender was dead.
That run had clock jumps and clean stops. Present nodes leave such deposits out, and log no spans.
