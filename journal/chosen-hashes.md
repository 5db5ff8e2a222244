# Indexes are placed by secrets that clients never learn

**Decision.** The key index and every ID index hash with numbers drawn in the process, and are rebuilt under new ones if they
get crowded all the same. The hash that binds an ID to its key decides outcomes, so it stays as the first release has it, and
places nothing. Sizes that no honest client reaches are refused before they are logged.

## The problem

The first release said that nobody outside could aim at its hashes, because they were under the cluster's secret. But
clients do the hashing, so every token can read that secret, and IDs arrive as ready-made hashes.

- The key hash multiplies two words, each masked by the secret. A key whose word equals the mask makes a factor zero, so
  any number of keys share a hash. The 417th of them made a segment split for ever, and the directory double each time.
  The entry was committed, so it killed each copy that applied it, and again at every restart.
- The ID index probed linearly from the ID's own top bits. One command with 200,000 consecutive IDs took 27 s. It now
  takes 0.2 s.

## Options

| option | why not, or why |
| --- | --- |
| SipHash for the index | It is no help: with the key known, 417 keys that share 30 bits are a search away, and IDs need no search at all |
| Refuse colliding keys | It changes outcomes, and a log that holds such keys already must apply whole |
| An overflow list for each segment | Bounded memory, but linear time, and every walk of the index would need a second case |
| A second secret that only nodes know | It would have to be stored, replicated and upgraded, for something on which copies needn't agree |
| **A secret for each index** | Indexes were never saved, and digests already ignored the order of records, so no format or rule changes |

The last costs a second hash of each key, and two multiplications for each ID. Five side-by-side runs of
`Workload/tallowmere -history 10 -seconds 15` on a busy machine had medians of 568 ns an update before and 603 after,
and four alternating runs had 547 and 536. That is within the noise of that machine. With all data in the cache, the
best of 3,000 batches took 195 ns an update before and 198 after. The digest of 400 colliding keys, taken from the first
release, is kept in a test.

## The backstop

A backup lists records in the index's order, which leaks a little. Each further bit that a segment is split by costs
an attacker twice the keys, so the directory stays in proportion to what was sent. Still, a bound that rests on secrecy
alone fails badly when it fails. So the directory may not have more than about an entry for each eight records, and an
ID may not go 128 lines past its home. Past either, the index takes a new secret. Tests read the live secret to get
there, in the middle of a snapshot too.

## The rest of the kind

Found by reading each loop and asking who chooses its length.

| what | the fault | now |
| --- | --- | --- |
| a backup that repeats one ID | no secret spreads equal IDs | IDs are indexed page by page, and a repeat is refused |
| a backup's schema | 3 bytes of JSON decoded to about 200, and the layout was built before the limits were checked | values are counted first |
| a backup's half-sent item | it is carried inside the shard's own snapshot, which could then pass the size of an item | at most half that size |
| YAML aliases | 350 KB could expand to a 50 MB schema, more than a message holds | the expanded text is bounded too |
| receipts | one batch of a million duplicates made every later resent batch scan a million numbers | hashes are kept apart from duplicates |
| a write to a set after its `keep` was lowered | it trimmed a leaf, found it empty, and recursed through all its neighbours | it makes a new leaf instead |
| import jobs in the catalog | names were counted raw and saved escaped, so the catalog could outgrow its checkpoint | counted at their worst |
| a command | up to 1.4 million updates | limited at admission |

Chosen member hashes and times were suspects, and are harmless: a B+tree's guess at a branch can be wrong by one node's
width at most. The table of hot entities is a Go map, which has its own seed.

What remains is work in proportion to what earlier entries built, which docs/internals/engine.md lists.
