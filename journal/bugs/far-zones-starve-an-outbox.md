# Far zones starve an outbox, and four smaller faults of it

State: fixed

Found by an independent tester, before any release had the outbox.

**How it showed.** In the simulator, zones were 1.4 ms apart, checks had 10 ms, and the nodes ran at 30% of their capacity. A bot left 15,700 events in its clients. Three seconds after its end, 15,600 still waited. All would have been given up.

**Cause.** A node pushes back the writes that yield while answers often take a third of their timeout. That time included the wait for a secondary, which no push-back shortens. So the node refused those writes for good.

**Fix.** The usual wait for a secondary no longer counts.

**Test.** `TestABotsEventsAreSavedBetweenFarZones`.

The same review found these, whose tests are in `internal/client`:

| fault | fix | test |
| --- | --- | --- |
| After a change of the schema, a bot's backlog no longer yielded, nor counted against the outbox's memory. 15% of other answers were flagged. | A new write takes the lane and the charge of the one that it replaces. | `TestABotsBacklogStillYieldsAfterAChangeOfTheSchema` |
| A merged update widened its window only if its check had been held back, so an outage's backlog left slowly. | Any merged update does. | `TestABacklogThatWasNeverSentWidensItsWindow` |
| A name whose connection had ended was never withdrawn, so its key stayed flagged for 41 s. | The withdrawal takes the node's next connection. | `TestANameIsWithdrawnOnANewConnection` |
| If copies named another primary within an epoch, a merged write went to the former one, and didn't yield. | It goes to the node whose window counts it. | `TestAMergedWriteGoesToTheNodeWhoseWindowCountsIt` |
