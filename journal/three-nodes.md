# The capacity of three nodes

**Decision.** A small cluster's busy clients send their checks as datagrams, and either of a node's loops takes either socket. Large rounds are 18 ms apart. A node answers a backlog with one packet for each client,
and before it applies what nobody waits for. What admission changes is prefetched for writing.

## The problem

Valkey holds 7,100 checks a second on six cores. Seven times that is 49,700, so a check may cost three nodes 121 µs with no core ever idle, and about 110 if the tail is to stay short.
In the `service` shape it cost 143 µs at 40,000 a second on a quiet Zen 3, with a p99 of 8.7 ms in a run of 7 s. Steps of 10 s had held only 26,000.

## Datagrams

A client takes them while it sends over 100 packets a second, with at most three operations in each. With few busy clients they cost the nodes 6% more than TCP.
