# A check that saves first fails when one node freezes during a change of the schema

State: open

Found by an independent tester. 18b4357 has it too.

## Steps

1. Start three nodes with six shards, and a gateway. Sixteen callers send checks that save first, each with a new event and the default timeout of 2 s.
2. Begin a `schema apply` that adds a field. Between 10 and 70 ms later, freeze another node for 1.5 s. Repeat that 15 times.

**Expected:** no check fails, as the README says of one frozen node.

**Seen:** in most runs, 1 to 4 of about 50,000 checks fail as `unavailable`: "the event is saved, but a reply was lost, and the shard can't tell whether this call or another saved it".
Nothing is lost or counted twice. In one run without the changes of the schema, none of 37,960 failed. `docs/guarantees.md` allows this `unknown`, but the README's claim has no exception for it.

## Cause

This is read from the code. The first try commits and its reply is lost. The event is encoded again for the new schema, so the shard doesn't recognise the batch, and says `Duplicate`.
`write.settle` (`internal/client/write.go`) makes that `Unattributed`, and the check then fails without its answers, although its event is known to be saved.
