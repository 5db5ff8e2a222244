# A node that is shut out calls a new client's events invalid

State: fixed

Found when the tests ran with each process paused for 0.3 to 0.8 s, about once in 6 s.

## Steps

1. Upgrade three nodes from the sixth release, and wait for the switch to rules 7.
2. Start n3 with the sixth release and a disk from before the switch, as an old image of its machine would. Its peers refuse it.
3. Kill n1 and n2, start them, and record 100 events at once with today's client.

## Expected

The events are saved after the elections.

## Seen

The call failed with `invalid: n3 said invalid: malformed command`, in 3 of 3 runs. No answer was wrong, but a caller doesn't retry an invalid event.

## Cause

A client tries a shard's other copies when its primary refuses a write. Peers refuse a node that lacks the cluster's rules, and clients didn't.
Under rules 7 every live batch has a wide salt, which the sixth release can't read, and a node checks a command's form before it looks whether it leads.

Pausing or killing the primary doesn't show it: the writes then wait for the election, and go to no other copy.

## Fix

Under rules 7, a client takes "malformed command" for a live batch as that node's refusal, and tries another copy (`discountOldNode` in `internal/client/rules6.go`). It has built the batch itself.

Two tries refused the node for the rules that it names in the handshake: when the client dials, and then also before each reply. They still failed 2 of 3 and 7 of 22 runs,
because small writes travel in datagrams, whose channels name no rules.

An import, a consumer or another tool that reaches such a node with a command of rules 7 still fails with that error.

## Test

`TestTheLastReleaseIsShutOutAfterTheSwitch` in `e2e`.
