# A bot's checks on one card get other cards' checks refused

State: open

Found by an independent tester.

**How it shows.** Once a bot's checks passed what its node could answer, 20 to 90% of ordinary checks failed as `overloaded`. It ended within 2 s of the bot.

**Cause.** `Shedder.Sheds` (`internal/flow/shed.go`) refuses a read by its place in the turn, whatever its entity, and `CheckLimit` then cuts all of a client's checks for that node.

**Lead for a fix,** untried. Shed a hot entity's reads first, with a refusal that leaves the client's limit alone.

**Test.** `TestKnownABotThatSaturatesANodeSparesItsNeighbours` in `internal/proof/sim`.
