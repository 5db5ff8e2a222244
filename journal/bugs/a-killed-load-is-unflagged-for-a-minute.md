# A killed load was unflagged for a minute

State: fixed, and what remains is [a limit](../inherent-limits.md)

While a later load of a [table](../tables.md) runs, the keys that it hasn't reached give their earlier rows, unflagged. A command that was killed or cut off left them so for a minute.

**Cause.** A shard's only sign of life was the load's rows, and those give way to live traffic. So the limit had to outlast the slowest healthy load, and a load that was slower still flagged healthy use.

**Fix.** The command tells every shard once a second that it goes on, whatever its rows wait for. Five seconds of silence flag the keys: one for the beat, two for a secondary's staleness, and one each for the clocks and a failover.

**What no fix can remove.** A shard can't tell a command that is cut off from one whose next beat is on its way. The silence only starts a flag, and proves no answer: until the command has ended, nobody was promised the new rows.

**Considered and dropped.** None of these was built.

- **An atomic load,** whose rows count only at its end. A killed load would then leave the earlier rows unflagged for good, which is no fresher. It also doubles the table's memory.
- **Flagging while any load runs** sends every check to its fallback each night.
- **A closed connection** shows a kill sooner, but not a cut. It also closes at each failover, and only the primary's node sees it.

**Tests.** `TestALoadThatIsKilledAtAnyCommandIsFlaggedUntilItIsRunAgain` and `TestASlowLoadFlagsNothing`.
