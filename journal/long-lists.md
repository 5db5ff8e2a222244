# Long lists in Python and Java

**Decision.** If the caller asks for it, a list of over 64 items follows the reply's JSON as binary columns, which the gateway makes straight from a node's bytes. The clients decode a list only when it is read.
A check with 1,000 wide items got 3 to 4.7 times faster if its list isn't read, and 1.7 to 2.6 times if it is. **The targets of 2 ms, and of 1 ms unread, are missed.**

## The problem

Such a check took 5 to 8 ms in Java and Python on a Zen 5, where Go took 0.8 ms without reading the list. On throwaway prototypes, decoding took this long, in µs:

| | Java | Python |
| --- | --- | --- |
| JSON | 1,670 | 5,460 |
| binary rows | 290 | 12,000 |
| binary columns | | 580 |
| only the other values | 1 | 20 |

So the items are nearly all of it, and rows in any form are bad for Python, which is fast only where one call of C handles a whole column.

## What we tried

These are from `benchmarks/interfaces --input wide`, on busy cores of an Intel Xeon (family 6, model 207), one run each, as the median wait in ms. The last column is the gateway's time for one list, from a throwaway benchmark.

| Step | Python: unread | as columns | as items | Java: unread | as items | the gateway |
| --- | --- | --- | --- | --- | --- | --- |
| Rows in the JSON, as before | 10.7 | | | 6.1 | | |
| Columns after the JSON, each a JSON array | 3.2 | 5.2 | 7.6 | 2.7 | 4.2 | 0.87 |
| **Binary columns, made from the node's blocks** | 2.2 | 4.1 | 5.8 | 1.7 | 2.6 | 0.19 |

We chose JSON arrays first, since both clients have a fast parser, and we expected the gateway to spend about 0.5 ms. It spent 55 ns on each of 16,000 cells: 22 to make an item's field of the cell, and the
rest to write it as text. No part stood out in a profile, so the cure was to skip both. The price is a second reader of cells, which a seeded test compares with the first. The JSON version is in [the experiments](../experiments/README.md).

Two shortcuts remain from that step, and serve all replies: strings are searched for escapes eight bytes at a time and may be UTF-8, and floats of few places are written as decimals. Alone, they took plain HTTP from 3.1 ms to 2.8.

## Keeping programs working

- A float must give the same `Decimal` or `BigDecimal` in a long list as in a short one, with the same scale. Java 17 doesn't always print the shortest text of a double, so no float travels as one. A column whose
  floats all have up to four places becomes a decimal, for a multiplication and a division each. Any other goes as Go's text.
- Python's `values` stays a plain `dict` of plain lists, since programs pass it to `json.dumps` and `pickle`. A lazy mapping would have broken them only once a list grew past 64 items, which no test of theirs would show.
  So taking `values` decodes all, and indexing the result doesn't.
- Short lists stay in the JSON. They cost little there, and the [log of decisions](the-decision-log.md) copies their text.

## What stands in the way

On quiet cores, in one run, Python waited 2.3 ms with the list unread, 4.6 with columns and 5.8 with items. Java waited 1.9 and 3.1 ms, and Go 1.0. [The manual](../docs/interfaces-speed.md#calls) has later figures.

**Unread,** the floor is the Go client's own 1.0 ms on this processor, for six entities, 204 values and 120 KB of items. So 1 ms can't be had through a gateway here. The caller adds 0.6 ms, and the gateway and its socket
the rest, of which the columns are 0.2. Passing the node's blocks on as they are would save only that, and would cost Python 12 ms to read them. A request of 127 fields is also too large for the gateway's own front, and goes through `net/http`.

**Read,** the time is that of making objects. Python spends 2.1 ms on 17,000 values, which include 4,000 `Decimal`s and 1,000 `datetime`s, and 1.2 ms more on 1,000 dicts. Java spends 0.9 ms on values and maps. The released interfaces promise
those objects. Two designs could go further, and we built neither:

- Give the columns out as buffers, for NumPy or a `LongBuffer`. A read would then cost next to nothing, but only in programs that are rewritten for it.
- Make each item a view that decodes a field when it is asked. A rule that reads two fields would pay an eighth, but an item would no longer be a `dict`.

A rule that needs a number and not the rows should use a [reduction](../docs/expressions.md#reductions), which sends none.
