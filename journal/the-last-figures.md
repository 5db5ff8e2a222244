# The figures of version 7

**Decision.** The manual keeps only the figures that one commit can give in under two hours of one machine. All others [moved to the journal](figures-before-the-last-set.md).

## The problem

[One program](one-set-of-figures.md) could take all the manual's figures, but needed four hours, and so was never run to its end. The two pages came to cite over twenty commits, and most of their rows had one run.
The capacity in the README predated two changes of the protocol.

## Choices

| question | options | choice |
| --- | --- | --- |
| Which tables stay? | All, with shorter runs; or few, at their proper length. | Few. Steps of 10 s flatter a capacity, and short days [hid the cost of a new disk](the-bad-day.md#what-stands-in-the-way). The bad day replaces 23 rows of single failures. |
| How is the capacity searched? | A rise of 30% and three halvings takes five steps, even from the right answer. A fixed list of rates can miss the answer on either side. | Notches of 5% from a guess, in strides that grow with the distance. A right guess takes two steps. The earlier builds get the same search by their patches. |
| What does 867b6a8 run? | It has no `save: after`, and only a few busy clients. | Its own benchmark, in the shape that is now called `bulk`. That is the cheapest shape, so the comparison favours it, as it does Valkey. |
