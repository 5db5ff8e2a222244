# Questions about a redefined object are invalid for up to half a minute

State: partly fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Start three nodes, where `card.shops` is a counter, and ask one node a question over HTTP. Apply a schema without that object, and then one in which it is a distinct set.
Once the command has returned, ask the same node whether the set has a member, and send it no events.

**Expected.** An answer, since "clients take it up by themselves". A set with a new name is answered at once.

**Seen,** in 2 of 2 runs. For 23 to 26 seconds the node replies 400 `invalid`, not retryable: "member: goes only with a distinct set, and shops is none".
A type that returns with a key of another length is refused in the same way (5 of 5). No answer is wrong.

**Cause.** `Codec.Plan` in `internal/wire/codec/query.go` marks a refusal as `Stale` only for an unknown name or a window past `keep`. So the client doesn't look for a newer schema until its routine refresh.

**Tried, and undone.** The client had its schema confirmed before it refused a question for its key or its options. That passed the steps above. But a check sends nothing until that refresh has ended,
so [one bad key cost a partial check its good answers](a-bad-key-times-out-a-partial-check.md), which is worse.

**Fix.** The client refuses such a question at once, as before, and begins a refresh that no check waits for (`doubtSchema` in `internal/client/plan.go`).

**Cost.** A client that is given bad keys all the time asks for the map every 2 seconds.

**Tests.** `TestARedefinedObjectIsAnsweredBeforeTheRoutineRefresh` in `internal/proof/e2e`, and `TestARefusedQuestionSuggestsARefreshNowAndThen` in `internal/client`. Both fail without the fix.

## What remains

The first such question is still refused, and so are those until the refresh has ended, or for 2 seconds if bad keys have just caused one. `TestKnownARedefinedObjectIsAnsweredAtOnce` shows it.
