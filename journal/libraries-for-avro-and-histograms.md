# Libraries for Avro and histograms

**Decision.** The Avro reader and the benchmark's histogram stay our own. Three replacements were built on `e2553fba`, and none kept every behaviour.

| Replacement | Lines of Go | Why it lost |
| --- | --- | --- |
| [twmb/avro decodes records](../experiments/avro-library-decoder.patch) | 23 more | A record of 30 KB allocates 682 MB, and a payment takes three times as long. |
| [twmb/avro parses schemas](../experiments/avro-library-parser.patch) | 32 fewer | It refuses schemas that a consumer reads today, so an upgrade could stop a stream. |
| [HdrHistogram](../experiments/hdr-histogram.patch) | 12 fewer | It takes eight times the memory, and a run's file outgrows its limit. |

## The problem

The Avro reader has 392 lines and the histogram's file 231, and well-kept libraries exist for both. An [earlier look](what-the-contracts-deleted.md#libraries) rejected them
without building either, and didn't time Avro. The library had also gained a limit on arrays of nulls, whose lack was [a reason to drop it](streams-that-go-wrong.md#avro).
A replacement had to keep every behaviour, be shorter, and not be much slower.

All times are from three runs in turn, on three cores of an Intel Xeon that was running the whole CI, with Go 1.26.8. Trust their ratios, and the counts of bytes.

A throwaway test compared each Avro patch with our reader. It made 2,000 random schemas, with logical types, maps, unions and named types. Half could have the faults that
registries hold: hyphens, mistyped defaults and impossible precisions. Each got 10 random values, and 10 more with the end cut off or a byte changed or inserted.
The test compared the JSON, the marks and the error's text.

## The library decodes records

twmb/avro 1.9.1 decodes into a tree of Go values. The patch keeps our parser, gives the library a clean schema with the same bytes, and walks the tree to write JSON and marks.
It wraps each branch of a union in a record to learn which was taken, and reads a map as an array to keep its order. That replaces the code that reads varints and blocks,
which is the small part. The spellings of logical types and the marks are ours under any library.

All 25,179 records that our reader accepts came out the same, and the other 14,821 were refused by both. But 5,631 refusals had other words, often misleading ones, such as
`unsupported Avro type record: invalid negative string length`. Three cases of `TestAvroAsRegistriesReallyHoldIt` fail on their messages.

| A payment of ten fields, on one core | µs | Allocations |
| --- | --- | --- |
| Our reader, to JSON with marks | 3.1 to 3.6 | 5 |
| The patch, to the same | 9.2 to 10.4 | 26 |
| The library's `Decode` alone, with the writer's own schema | 3.2 to 3.9 | 14 |
| That and its `EncodeJSON`, which has other spellings and no marks | 6.7 to 7.6 | 24 |

Memory decided it. The library builds the whole tree before we can count anything. Each of these records is refused as over 4 MiB of JSON, after this much was allocated (one run):

| Record | Its bytes | Our reader | The patch | `Decode` alone |
| --- | --- | --- | --- | --- |
| 1,000 arrays of 4,096 nulls | 3,003 | 24 MB | 89 MB | 65 MB |
| 10,000 such arrays | 30,004 | 26 MB | 682 MB | 656 MB |
| A million records of one boolean | 1,000,004 | 11 MB | 368 MB | 352 MB |
| A record of two records, 21 levels deep | 0 | 21 MB | 860 MB | 838 MB |

**The wrong guess** was that the library's new limit had ended this. It allows 4,096 empty items in each array, not in each record, so memory still grows 22,000 times as fast as the input.
By that ratio a record of 1 MB needs 22 GB, and the consumer would meet it again at every start. The limit also refuses a valid array of 5,000 nulls.
Measuring a record before decoding it would need a walk over its bytes, which is the code that was to go.

## The library parses schemas

This patch keeps our decoder. It removes defaults from a schema and hides its logical types, has the library parse the rest with lax names, and converts the result to our types.
The cost of a record can't change. It looked like a win: the package's tests of Avro passed, and all 40,000 comparisons were identical.

The generator knew only the faults that we had already met. Of nine further schemas, written to probe the library's other checks, our parser reads all, and the patch refuses seven:

- two references that each embed the same named type;
- two versions of one reference;
- a type defined twice in one schema;
- a `type` that holds another object;
- a union of a `long` and a timestamp;
- an `order` in capitals;
- a namespace with an empty part.

We didn't check which of these each registry accepts. But a consumer stops at a schema that it can't use, until someone corrects the registry or retires the stream. Removing repeated definitions first
needs Avro's rules for namespaces, which would bring back much of the 32 lines.

`TestTwoAvroReferencesMayEmbedTheSameType` fails with this patch, and `TestManyShortAvroArraysTakeBoundedMemory` with the other. A later library must pass both.

## HdrHistogram

hdrhistogram-go 1.4.0 replaces the arithmetic of bins. The patch must add a lock, allocation at first use, and subtraction. Failed requests, the exact maximum and series stay ours.
Two digits are the least that keep quantiles within 3%.

| | Ours | The patch |
| --- | --- | --- |
| A record from one goroutine, ns | 14 to 17 | 35 to 41 |
| From three, ns | 34 to 38 | 64 to 83 |
| One series of 15 minutes in memory, MB | 2.8 | 22.3 |
| The file of `TestFifteenMinutesFitInASmallFile`, whose limit is 500 KB | 422 KB | 1,017 KB |
| That file with the library's compressed encoding | | 965 KB |
| Worst of 1,500 quantiles, each merged from four parts through JSON | 3.0% high | 0.7% high |

The library is more precise, and none of its quantiles was low. The extra nanoseconds wouldn't matter beside a request. But each process of the load keeps several series, the format of its
file would change, and all that saves 12 lines. Use the library if a benchmark ever needs quantiles within 1%.
