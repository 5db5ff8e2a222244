# A quiet gateway is stranded when all nodes are replaced

State: fixed

Found by an independent tester, at 18b4357.

## Steps

1. Start n1, n2 and n3, create a cluster of 12 shards, and start a gateway with their addresses. Save one event through it.
2. Start n4, n5 and n6 with `--join`.
3. A second later, run `lately remove n1 n2 n3`. It ends in about 4 s, and the three nodes exit.
4. Save an event through the gateway every 10 s.

## Expected and seen

`docs/operations.md` says to name all the nodes of one change together, and that the cluster serves throughout. The new nodes save events, but every call through the
gateway gets 503 and `unknown`, with "connection refused" for an old node. That lasted for the 40 to 50 s that were watched, in 4 of 4 runs, and the gateway knows no other address to try.

If 35 s pass between steps 2 and 3, every event is saved (1 of 1). So it needs a client with no calls during the change, and a cluster small enough to move within one refresh.

## Cause

An idle client fetches the map only every 15 to 30 s (`runRefresher` in `internal/transport/directory.go`), and `sources` lists only the nodes of its last map and its seeds.
A removed node exits at once (`saveMaps` in `internal/daemon/gossip.go`), and doesn't stay for one such interval to hand out the new map. The Go client has the same code, and was not tried.

## Fix

If every node that remains has joined in the last 35 s, a removed node goes on handing out the map until the oldest of them has been there that long. By then every client has
asked for the map once, and knows a node that stays. Any other removal ends as fast as before.

**Test.** `TestAnIdleClientOutlivesTheReplacementOfAllNodes` in `internal/daemon`, which uses the Go client.

**Cost.** `lately remove` waits for the nodes to exit, so that nobody turns them off too soon, and then takes up to 35 s. A gateway that has never been called knows only its `--addr`.
