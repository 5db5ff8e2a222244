# After wrong clocks and `recover`, retries counted twice, good events were rejected, and erased keys stayed on disk

State: fixed

**Found by** an independent tester, who put all clocks a day ahead for five seconds, set them right, and ran `lately recover`.

The rewind set the shard's stamp back, and flagged the objects that had expired. Four other things had followed the wrong time.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A retry was `saved` again, and counted twice in a complete window. | The leap had expired the IDs. | Windows are incomplete for as long as those IDs would have been remembered. |
| A card that was erased during the leap had later payments rejected as `erased`. | The erasure's note kept its time in the future. | The rewind dates such notes at the present. |
| A stream's punctual records became dead letters, in complete windows. | Each partition's clock was set to the time of the recovery, and not to where it had got. | The period from where it had got is incomplete. |
| An erased key stayed in the files past `--erase-within`, also on one node whose clock was behind. | A checkpoint fell due by the wall clock less the oldest entry's stamp, which was in the future. | The monotonic clock counts too. |

To know where a partition had got, a shard with streams sums its stamp's leaps of over a minute. It can't tell an outage from a wrong clock, so the period may
begin earlier than it need.

**Considered and dropped.** Keeping IDs through a leap would give exact counts, but would change how long they live after every outage. Setting a partition's clock
back to zero would not help a running consumer, which has its own copy.

**Tests.** `internal/engine/rewind_test.go`, and `TestAClockThatIsBehindDelaysNoCheckpoint` in the simulator.

**Cost.** After a rewind, windows are incomplete for up to 11 minutes more, by default. The stream's records are flagged and not saved, so they need a repair. A rewind
scans the shard's index if the shard has erasures. The first three fixes need rules 4, whose checkpoints have one more number.
