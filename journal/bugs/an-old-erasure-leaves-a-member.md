# The last release's erasure leaves a key of two fields in sets

State: fixed

Found by an independent tester.

**How it showed.** On an upgraded cluster, the last release's command erased the card `[tenant, card]` and exited with 0. The set of cards of `[tenant, device]` still had that member, and called the answer complete.

**Cause.** Sets need [a second hash](../erased-members-of-sets.md#keys-of-several-fields) of such a key, which older programs don't send. Nodes [refused those programs](an-old-erasure-leaves-a-longer-key.md) only if a sequence or a list held the key.

**Fix.** Nodes also refuse them if a set can hold it. The present programs need not wait for the switch, since their second hash is on the blocklist when that comes.

**Test.** `TestTheLastReleaseIsRefusedAnErasureThatWouldLeaveAMember` in `internal/proof/e2e`.

**Cost.** The last release's commands and gateways can't erase such a key once its primary is upgraded.

`TestTheLastReleaseIsRefusedAnErasureThatWouldLeaveAMember` went with [the code that served an older release](../serving-only-the-last-release.md).
