# Each import archives the whole catalog

State: fixed

Found by reading release a680ff8b.

**How it showed.** The records of import jobs may take about 30 MB. An import changes them when it begins and when it ends, and each change wrote the catalog twice. Every node then downloaded it, to look for a recovery.

**Fix.** Under rules 7, records of over 256 KiB go into a list of their own, and the catalogs of the next hour hold only what differs from it. Nodes never read the list. Smaller catalogs are written as before.
The list is written twice, as a catalog is, and the catalog's primary looks for it in its audit.

**Rejected.** Archiving the records less often would let a restore forget an import, which a second run then counts twice. Naming an earlier catalog as the base would keep that from pruning, and readers take the oldest catalog for the oldest moment that can be restored.

**Test.** `TestAnImportArchivesOnlyItsOwnRecord` in `internal/archive/ship`.

**Cost.** A list outlasts the retention by up to two hours.
