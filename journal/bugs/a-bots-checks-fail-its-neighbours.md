# A bot's checks on one card get other cards' checks refused

State: fixed

Found by an independent tester.

**How it showed.** Once a bot's checks passed what its node could answer, 20 to 90% of ordinary checks failed as `overloaded`.

**Cause.** `Shedder.Sheds` refused a read by its place in the turn, whatever its entity, and `CheckLimit` then cut all of a client's checks for that node.

**Fix.** While its turns are long, a loop counts reads by entity. One with over a tenth of them is refused sooner, and gets only a turn's first 2 ms (`Shedder.ShedsAsHot`). The refusal says so, and the client then limits only the checks of that entity. The bot's events wait in [a window of their own](a-flood-outlasts-itself.md), where shards take turns.

**Failed tries.** Refusing hot reads after half of the usual patience failed a bot that a node could carry, after a pause of 300 ms. Waiting out the patience again after each lull let the backlog build up, and up to a third of the neighbours failed in some seconds. So a loop stays ready for 2 s, and refuses others only once hot reads are under a third of its load.

**Siblings tried.** With the bot on clients of its own, and with a bot that only reads.

**Test.** `TestABotThatSaturatesANodeSparesItsNeighbours` in `internal/proof/sim`.

**Cost.** In a general overload, an honest entity with over a tenth of a node's reads loses its checks first. A Go client of the last release takes the refusal for the whole node's, so upgrade shared clients and gateways.
