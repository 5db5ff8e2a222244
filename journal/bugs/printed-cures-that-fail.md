# Some printed cures are refused, or leave their flag

State: open

**Found by** independent testers and a review of the code. No answer is wrong. The causes were read, not traced, and no fix has been tried.

| How it shows | Cause | Test |
| --- | --- | --- |
| After a fill from a topic, the import of a late dead letter is refused, and needs a repair. | The fill counts the record that the consumer rejected, and enters it in the ledger. | `TestKnownAFillFromATopicKeepsALateRecordFromBeingImported` |
| After a repeated erasure, the repair of a counter's bucket with `by` flags it again. Only one up to the repeat works. | Its last step takes the key out again, and `splitOffErased` doubts the whole period. | `TestKnownARepairOfAnErasuresBucketLeavesItsGroupsFlagged` |
| A top-up from a topic fails after 30 s beside a transaction that began after its period. | It reads up to the high watermark, and not the last stable offset. | none |
| A top-up or a fill refuses a partition that was only idle, if the brokers have deleted its older records. | It wants a record from before the period. | none |
| The status prints a top-up where an overlapping gap needs a repair. The top-up then prints that. | Each kind of gap chooses its own cure. | none |
| The status offers a flag that confirms an `ambiguous snapshot`, though there is none. | It gives the advice of any other ambiguity. | none |
| `restore --check` passes an archive at which the restore stops, for an erasure that only some shards have. | It loads no checkpoint. | none |
| Beside a table that follows a database, a repair of payments needs `--absent` and `--force`, and flags the rows of its period until a load. | A repair covers all of an entity's objects, and no export has the table's changes. | `TestKnownARepairOfPaymentsFlagsATablesRows` |
| The repair of a day that was imported in the wrong zone is refused several times, each with a period that is an hour wider. | `gather` takes events that are hours inside the period for ones at its edge. | `TestKnownARepairOfADayInTheWrongZoneIsRefused` |
