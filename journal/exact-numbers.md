# Decimals are ints, and statistics come from exact sums

**Decision.** A decimal is a 64-bit count of units, with its places fixed in the schema. Float buckets are added in a
fixed-point number wide enough for any float, and tree nodes keep such numbers. A mean or a standard deviation is made
of hidden sums, and is rounded only at the end.

## Decimals

19.99 + 5.01 − 25.00 came to −1.8 × 10^-15, and `int` refused the file. A decimal with its own exponent in each value
would take any input, but needs a new fold, cell and comparison, and 1.5 and 1.50 would need care to be one key. With
fixed places the engine didn't change at all. The price is a range: plain `decimal` has six places, and reaches
9 × 10^12.

The trap was old clients, which would have read 1999 units as the int 1999. Nodes of the first release ignore the top
bits of a question's first byte, so a new client sets one, and a shard refuses to give units to a question without it.

## Float sums

Copies have trees of different shapes, and rounded addition depends on its order. So the first release added a float
window bucket by bucket, under the shard's lock.

| option | verdict |
| --- | --- |
| A sum and its error in each branch, as for ints | Three lines, but copies would differ in the last bits, or in noise after a cancellation |
| The same, with a walk whenever a branch is inexact | Probabilities from a model span 100 bits, so honest data would walk |
| Binned reproducible sums (Demmel and Nguyen) | Bounded and order-free, but 1e30 + 1 − 1e30 would change from 1 to 0 |
| A second structure of aligned groups of buckets | More state to keep right through every repair and expiry |
| **An exact accumulator (Kulisch) in each node** | 544 bytes a node. Exact addition can also subtract, so one hook on a leaf's change keeps it right |

Only the last was built. Over 400 days of one-minute buckets (`BenchmarkFloatSum`, on a busy machine):

| windows in one query | bucket by bucket | with accumulators |
| --- | --- | --- |
| 12 | 32 ms | 0.11 ms |
| 256 | 520 ms | 2.8 ms |

A window still reads the leaves under the two lowest nodes that it cuts, so it costs about 9 µs where an int's costs
0.4. Float trees have 31 branches a node instead of 101 for that reason. Writes to the last leaf skip the accumulators,
since no window uses a node on the right edge whole. My first version worked a node's sum out anew whenever it gained or
lost a leaf, which made a load or a trim read every leaf about thirty times.

## Mean and standard deviation

Welford's method is the usual answer, but merging its states depends on their order, and a repair can't take a bucket
out. Count, sum and sum of squares have neither problem. Their textbook flaw, cancellation in nQ − S², comes from
rounding, so the squares are kept exactly, as two halves, and the difference is taken in integers.

A row has room for one 128-bit total. Wider rows would have touched every table routine, so the extra sums are hidden
objects. I first meant clients to send them. An old client would then have left them out, and given a wrong mean with
no error, so the engine derives them, which also keeps the log smaller. `BenchmarkStatistics` gave 0.4 µs for an int
sum, 0.7 for its mean and 1.1 for its standard deviation; for floats, 8, 12 and 25.
