# An established Avro stream gives a date a second key

State: open

**Found by** a review of the code.

**How it showed.** A cluster has the key `2027-01-05`, as Parquet and text spell a date, and a stream that has always brought `2027-01-05T00:00:00Z` for it. The stream goes on with a warning, and each key has a part of the count, complete.

**Cause.** Earlier releases accepted both spellings. [A new column or Parquet file is refused](a-first-null-date-passes-the-spelling-check.md), but the cluster doesn't record which spellings it has taken.

**Fix.** None yet. One spelling for both [split members at the upgrade](one-value-gets-two-keys.md), and stopping every such stream would stop sound ones. The consumer could look up the other spelling of each key and member, and mark the entity if that exists. That was not tried.

**Test.** `TestKnownAnEstablishedStreamGivesADateOneKey` (`internal/proof/e2e`).
