# A caller that called no survivor wasn't told of a recovery

State: fixed

Found by an independent tester.

**How it showed.** Two nodes are cut off from their peers, and are a shard's majority. An operator recovers that shard on the other side, and saves 20 events there. A gateway that reached every node gave trusted answers without them.

| | runs with such answers, before | after |
| --- | --- | --- |
| 5 nodes, and three gateways that made no call between the cut and the recovery | 2 of 2, with one answer from each gateway that had any | 0 of 2 |
| 14 nodes, and three gateways that asked only about that shard | 1 of 2, for up to 1.6 s | 0 of 2 |

**Cause.** A client [asks the members that its nodes have lost](a-caller-stays-with-given-up-nodes.md), but learns which those are only from replies, and in a fleet only from the map. The survivors had open connections to these gateways, and kept their news for a reply that nobody asked for.
A client that did get the news fetched the map from any node, so it might ask one that was given up.

**Fix.** A node whose new map gives a member up sends its news to every client at once. A client fetches an announced map from the node that announced it. Clients of the fifth release read that news too.

Having the client ask whichever nodes are reported silent was considered. Those reports also come only with replies, and an overloaded fleet has many.

A caller with no connection to a survivor, or one that is paused, can't be told: see [why a wait stays](a-recovery-outruns-its-news.md).

**Tests.** `TestAnIdleClientIsToldAtOnceThatANodeWasGivenUp` in `internal/requests`, and `TestAnAnnouncedMapIsFetchedFromTheNodeThatAnnouncedIt` in `internal/client`.

**Cost.** A node keeps a list of its sessions, and sends each one packet for a recovery.
