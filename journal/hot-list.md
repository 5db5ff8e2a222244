# The list of hot entities

**Decision.** A node finds hot entities by sample and hold: a random update puts its entity into a small table, and every
later update of that entity is counted. The list gives the mean of five seconds. Pushing back still goes by the last one.

## The problem

The first sketch was Misra-Gries over one update in 32, started afresh each second. It was built to find a card at 20,000
events a second, and does. But people try the status page with one card at tens of events a second, which gives less than
two samples. Such a card was missing in two refreshes of three. When it was listed it had at least two samples, so it was
shown at 64 a second or more.

## Options

- **Sample more when the node is quiet.** This is right on an idle node. A node's share of a full fleet is about 17,000
  updates a second, and there a card at 10 a second is under the 1/256 that the sketch can hold. Not built.
- **A count-min sketch of every update.** It needs a table of candidates besides, and a large array to keep its error
  below 10 in 17,000. Not built.
- **Sample and hold** (Estan and Varghese). Chance decides only when an entity is noticed. About 500 enter each second,
  whatever the load, and a newcomer that gets no second update in a whole period leaves again.

In the test, a card at 10 a second is the only entry, at exactly 10, in every one of 20 seconds, among 0, 400 or 17,000
entities that are seen once.

## Bursts

A card that sent 20 events every 2 seconds was never listed for long: its rate ignored the period in which it entered, the next one was empty, and
so it left as a stranger does. The entry period now counts too, wherever it gives the higher mean. It can only understate a steady rate, so steady
cards still show exactly theirs.

## The cost

Every update is now looked up in a map. `go test ./internal/eventloop -bench HotSketch` gave 61 ns an update at 17,000 a second,
the table's turnover included, on a busy 32-core AMD EPYC machine. That is 0.1% of a core there, but would be several
percent, under one lock, on a node that is flooded with millions. So above 65,536 updates a second only a share of the
commands is read, and the counts are scaled.

## A wrong guess

We expected a card at one event a second to be listed too, and wrote a test that waited for it in vain. It never has two
updates in its trial period, so it leaves the table as a stranger does. The list starts at about two a second.
