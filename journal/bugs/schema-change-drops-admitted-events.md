# A schema change drops admitted events

State: fixed

Found by several independent testers.

**How it showed.** A check got `pending`, the schema changed, and the sender was killed. The event was never saved, and its windows were complete.

**Cause.** A primary admits a write into its next round, up to 24 ms away, and a check calls the event pending at once. The host logged a new schema at its own tick, ahead of that round, and went on admitting the old version until the new one was applied. The shard refuses a batch of an old version, so only the sender could save the event.

**Fix.** Admission is binding. `Host.logSchema` first publishes a view that refuses the old version, then forces a full round in the same step, and `Flush` logs the schema behind that round. `Server.gather` looks at the view again under the gatherer's lock, or one write could slip in after the round.

**A failed try.** The schema was first proposed in `flushGroup`. A proposal marks its group dirty, and a group that is marked during that loop is never flushed again, so no shard came to rest.

**Siblings.** `Host.Propose` also refused admitted entries when the disk had fallen behind since. It logs them, since admission bounds their size. A clock in doubt or an exhausted disk still refuses them, and [the primary marks them](counted-events-vanish-with-their-sender.md) if the sender doesn't return.

**Test.** `TestAPrimarySavesWhatItHasAdmittedBeforeItChangesTheSchema` in the simulator, where each client dies as soon as it has its answer. No test forces the race that the second look at the view closes.

**Cost.** A check that comes between the logging and the applying of a schema gets `unknown` for its event, which its sender still saves.
