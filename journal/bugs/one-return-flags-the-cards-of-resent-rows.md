# One returning outcome flags the cards of resent rows

State: fixed

Found by an independent tester. It was a cost of [marking all of a return's entities](a-return-without-an-earlier-id-is-dropped.md).

**How it showed.** One row's outcome returned at a shop, and the connector then resent 100 healthy rows of that shop. All 100 cards were flagged until a repair.

Under `--absent __before`, a paused consumer that resumed after another had taken over also flagged up to 48 of 400 cards, in three of six runs.

**Cause.** `markReturns` took any duplicate at a marked entity for a return, and marked the event's other entities too. It also judged records that the shard had passed, and so found its successor's IDs.

**Fix.** A step that only a mark makes doubtful can be new only if the row's earlier event was a return, or followed one. That event marked each of its entities. So an entity that keeps its key and has no mark gets none.

Before it marks anything, a consumer reads the shard's offsets, and leaves out the records below them. It reads them after the IDs, so no ID that it saw can come from a record that it still judges.

**Not built.** Letting each entity that keeps its key judge alone needs no further query. But its shard may run ahead of the one that finds the return, and would then miss the repeated step.

**Test.** `TestAShopsMarkSpreadsOnlyToTheCardsWhoseOutcomesReturn` and `TestADeposedConsumerMarksNothingThatItsSuccessorHasSaved` in `internal/tools/backfill`.

**Cost.** A command with a doubtful step costs a query for the offsets, and one to each shard of its other entities. A resend at a marked shop still marks an entity whose key that update changes.
