# A node that is cut off answers HTTP checks with no flag

State: fixed

Found by an independent tester.

**How it shows.** A primary was cut off from its peers, and took a bot's checks over HTTP while its lease lasted. Their events were `unknown`, and their answers had no flag. The bot went on through another node 45 s later, and 19 attempts passed a limit of 10.

**Cause.** Only that node had the events, and it could not bring them to the new primary within the 40 s for which that flags its answers. When it found no standby, it changed the result and not the answers.

**Fix.** An answer from the node's own machine is [unflagged only if that primary has committed its event](../a-node-waits-for-its-own-commit.md).

**Tests.** `TestACutOffNodeGivesNoAnswerOfItsOwn` in `internal/proof/e2e`, and `TestANodesCheckWaitsForThePrimariesOnItsMachine` in `internal/client`.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
