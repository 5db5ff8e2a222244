# The Python client shares its calls between a cluster and its restore

State: open

Found by an independent tester.

## Steps

1. Start four nodes. Make a Python client with all four addresses, and save an event.
2. Take a backup, and remove n4.
3. Start an empty node at n4's address, and restore the backup to it, as a test.
4. Wait 12 s, and save 200 events of one card through the client.

## Expected and seen

All 200 are acknowledged, and the cluster answers 150, complete (2 of 2 runs). No fault is needed. If step 3 runs `lately init`, it answers 200 (1 of 1).

A real restore shows it too. Stop three nodes, restore to n1's address and two new ones, and let the client use the restore. If the old n2 and n3 then start again,
the client goes back to them for two calls in three: 133 of 200 never reached the restored cluster (1 of 1; none without their return).

A gateway guards against both cases. `docs/python-and-java.md` says that a client keeps to its cluster "and to restores of that one", not that it uses both at once.
The Java client sends the same header, and was not tried.

## Cause

`Lately-Store` is a hash of the secret, which every restore shares (`checkStore` in `internal/server/httpapi/store.go`). The clients take turns among their addresses, and
never learn the cluster's ID, so they have neither the gateway's rule of most addresses nor its list of clusters that it has left.
