# No judged fault run covers much of the product

State: partly fixed

**Found by** a review of the tests and the manual.

**How it showed.** No judged run under faults had a gateway, a change of fields, an erasure or a restore, and many bugs were found where two of those meet.

**Cause.** `lately verify` calls only nodes, and the simulator replaces the shells in which those bugs were.

**Fix.** `TestAJudgedLoadThroughHandoversChangesOfFieldsErasuresAndARestore` in `internal/proof/e2e` sends the load of `lately verify`, partly through a gateway. While nodes are stopped, slowed
and killed, it changes the fields, erases two cards and takes a backup. The same judge then reads the record of the cluster, and that of its restore. On 18b4357 it found 20 breaches of "Once", and 12 of "Well-formed replies".

**What it found.** At first about a third of the runs had answers that were incomplete for no cause that the judge knew. They were those of checks that save after, on entities with an unsaved event from before a schema change.
A copy that has restarted since, or has seen over eight changes, can't read such an event, and says so. Without that flag, 20 of 20 runs passed. The flag is true, so the judge allows it for just those checks and entities.
It still bounds their values.

**Imports and a recovery.** `TestAJudgedLoadThroughImportsAndARecovery` imports past events of the load's own entities, twice each, while a node is stopped, slowed or killed. It then loses two disks under load, and runs `lately recover`.
The disks go one after the other, so the survivor has every acknowledged write, and the judge demands them all, and a flag on every window that begins before the recovery. It found no bug.

**Repairs.** `TestAJudgedLoadThroughRepairs` repairs the past of the load's entities three times, while a node is stopped, slowed or killed. Each repair adds events, and the last also removes a wrong import.
The judge knows no repair, so the test takes two kinds of answer about the repaired events out of the record: those that are flagged while a repair runs, and those from the wrong import until its repair has ended.
All others must be exact, and no flag may outlast its repair.

**A recovery that loses writes.** In `TestAJudgedLoadThroughARecoveryThatLosesWrites`, the survivor has missed the end of the load. It must have all that came before, nothing later, and a flag on every window.
Neither test found a bug.

**Erasures.** `TestAJudgedLoadThroughErasuresOfItsBusiestCards` erases three of the load's own cards beside faults, and then imports more of their past. The judge reads the record twice: as it is, for the answers that no erasure concerns,
and with the erased events taken from those cards, for their later answers. Only the answers about a card during its own command go unjudged. It found no bug.

**Repairs of live events.** `TestAJudgedLoadThroughRepairsOfLiveEvents` runs the load through three faults, and on until that period is five minutes old. It then repairs the period three times beside faults,
from an export of all that the load sent, including the events that were rejected as late or left unknown. It takes about seven minutes, so it needs `-patient`.
The judge took a rejection as final. Dropping the late tries from the record failed one run of two, by one event: that also dropped the judge's allowance for a check that counts a racer which is then rejected.
So the judge itself now wants a rejected event to count from its import on, and not before.

**What remains.** No load runs during the recovery that loses writes. Top-ups and fills from a topic meet real brokers in CI only in their search for offsets,
and CI skips the long test of a restore's gap.

No expected-to-fail test holds this. What remains is runs that are missing, and no wrong answer is known that such a test could assert.

**Cost.** Each other test takes about 20 s.
