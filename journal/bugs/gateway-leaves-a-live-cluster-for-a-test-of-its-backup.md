# A gateway whose first nodes were replaced leaves its cluster for a test of its backup

State: open

Found by an independent tester.

## Steps

1. Start n1, n2 and n3, and a gateway with their addresses. Keep calling it.
2. Add n4, n5 and n6, and remove the first three. The gateway follows.
3. Take a backup, and restore it to empty nodes at the three old addresses, as a test. The gateway still uses its cluster.
4. Cut the gateway off from n4, n5 and n6 for 4 s. Wait 10 s, and save 50 events through it.

## Expected and seen

The gateway should go on with its cluster. It has moved to the test for good: all 50 events are acknowledged, and the cluster answers 0, complete (2 of 2 runs).
Without the cut it answers 50 (1 of 1).

## Cause

`Gateway.seekRestore` (`internal/server/httpapi/follow.go`) takes its cluster for gone if it answers at none of the configured addresses. Here that is always so, and one failed
refresh is enough. It doesn't ask the nodes of its map, nor notice that the map has had none of those addresses since before the backup. `former` then bars the way back.
