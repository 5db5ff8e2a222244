# A snapshot's payments counted now, and a new snapshot hid a loss

State: fixed

**Found by** an independent tester in release 1bcdac62, beside PostgreSQL and Debezium.

**How it showed.** With `--changes insert,snapshot` and the time from `source.ts_ms`, a card had 51 attempts in 10 minutes, of which 50 were days old. And after the database had lost the connector's slot,
the missed payments and blocks came as a snapshot's rows, which were skipped with no flag.

**Cause.** In a snapshot's row that time is when the connector read it. And `--changes` was taken as the user's word that no skipped row mattered.

**Fix.** That time is refused for a snapshot's row, unless the topic feeds only tables. A full snapshot that follows a change or another snapshot in its partition flags all that the topic may feed.
A table that follows the database is flagged by any full snapshot that it skips, until a load as of a later time.

**Cost.** A blocking snapshot that an operator asks for looks the same, and flags too.

**Tests.** `TestAMappingThatMergesOrMovesEventsIsRefused`, `TestASnapshotAfterChangesFlagsWhatTheConnectorHasMissed`, and the lost slot in `TestRealDatabaseIsFollowedByTheManualsRecipes`.

**What remains.** Counters aren't flagged if no partition has an earlier record, as when the database's table was empty until the slot was lost.
