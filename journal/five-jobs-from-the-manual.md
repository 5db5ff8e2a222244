# Five jobs from the manual alone

Those who wrote [the manual](the-manuals-shape.md) can't see what it leaves out. So a model that had not seen Lately did five jobs at commit 7df92d39, from the README, the pages outside
`docs/internals`, and the program's help and messages. It used its own schema and data, on one machine, at up to 20 checks a second.

**All five were finished, and no answer was wrong.** The trial is weaker than a person's: the reader took in whole pages at once, and skipped nothing. It says little about hurried reading, and nothing about load.

## The jobs

The bytes are those of the pages that a job opened for the first time, each read whole. Job 3 borrowed its certificates from job 4's first steps.

| Job | Pages | KB | Result |
| --- | --- | --- | --- |
| 1. A card-testing rule, called from Python | README, index, first rule, checkout, guarantees, replies, Python, checks, command line | 52 | Ran at the first try, once the schema was valid. No page showed a whole Python caller. |
| 2. A blocklist, a profile from a spreadsheet, and an earlier decline explained | schema, tables, decisions, files | 46 | The profile took five tries. The log's line explained the decline, but the page's replay failed, and then gave null. |
| 3. A shadow feature by an analyst: spend by country, less refunds | shadow, groups, refunds, import, security | 34 | Impossible as first written. Two counters and an expression worked with the `extend` right, but count a refund at its own time. The exact form needed an admin. |
| 4. TLS, a new disk, a fourth node, a backup, a restore | operations, recovery, backup | 27 | All 679 checks during the first steps were trusted and exact. The printed steps made the restore complete 7 minutes later: the top-up added 202 events to 477. |
| 5. An archive, a standby with twice the shards, a planned switch | archive, standby, doubling | 25 | 13 of 757 checks failed, over 1.3 s, and one was doubted. Every trusted count that could be compared was exact, and so was the one card that was asked about at the end. |

## The stumbles

| Job | Stumble | What changed |
| --- | --- | --- |
| 1 | **A payment without an IP address got `decline: null`, trusted,** which Python's `if` takes for an approval. A customer without a profile did the same. The first rule never mentions null. | The first rule and the page on tables say so, with the cure. |
| 1 | The reader had to guess the names `result`, `code` and `retryable` in Python, and the gateway's command was on a further page. | A tested Python service, and its commands on the checkout page. |
| 1 | `bucket: is missing` didn't say what a bucket is. `distinct: card` got "must be a mapping of name: value pairs". `amount: "< 2"` got "write it as 1234.56". | Each message shows the right form. |
| 1 | An invalid event has the status 422, where the table said 400. | The row has both. |
| 2 | A table that was added together with its rule made every check untrusted until its load. | The page gives the order. |
| 2 | Each try at a German spreadsheet showed one more flag: the heading, the decimal comma, the date's form, its zone. Each message named the right one. | A tested example with a mapping. A row still reports only its first mistake. |
| 2 | `schema apply` in a script applies without `--yes`, which the examples give. | The page says so. |
| 2 | The replay of the log stopped at a rejected event's line, lacked the tables, and clashed with a field named `result`. | The page lists what a replay needs, with a filter. |
| 3 | `at` beside `by` got "make them two objects", which gives no spend by country. | The message names an entity with both in its key, and a tested example shows it. |
| 3 | The `extend` right adds no derived field and no entity type, which this feature needs. | The page says which step takes an admin. |
| 3 | `lately ask card_country c1,FR spend` printed 0, since it read `spend` as the key's second part. | It prints a note. |
| 3 | The page on imports asks for a minute's wait after a new entity type, and a fill at once was accepted. | Nothing. A fill that lacked an event stamped 50 s ahead was rightly refused. |
| 4 | The restore's steps were five paragraphs, and the need to change tokens came last. Nothing said that complete answers take 7 minutes. | Numbered steps, and a table of flags. |
| 4 | The restore and the vouch print a repair, where the status prints a top-up. A top-up doesn't say that the gap has ended. | Not changed by this trial. |
| 5 | The first region's status says nothing of a healthy archive or standby. After a good switch, its nodes exit with a message about `lately reinstate`. | The page says what to wait for, and that this exit is normal. |

## What the manual now takes

A working checkout takes the README, the first rule and the checkout page, which are 17.3 KB. With the Python service and the guarantees, which have 5.5 KB, that is 24.9 KB.

In the pages for users, *mark* is only the disk mark, apart from a fill's "Marked ... complete", a byte-order mark and a member of the benchmark's report. *Witness* doesn't occur.
The code still has five witnesses: of a silent node, a clock, a lease, an archive and a repair's count. *Blocklist* has two meanings, a user's table and an erasure's hashes, and the page on erasure now says so.
