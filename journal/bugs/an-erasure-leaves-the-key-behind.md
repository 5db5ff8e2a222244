# An erasure leaves the key behind

State: fixed

Found by independent testers, in four forms.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `POST /v1/erase` or Go's `Erase`, sequences and longer keys still held the key. | Only the command searched. | All three share `internal/erasure`. | `TestTheClientsEraseReachesSequences` |
| A second type with the very same key field kept its data, and a fill brought erased keys into one. | Only keys of several fields counted as holding another. | From rules 4, any key with those fields does. | `TestAnErasureReachesATypeWithTheSameKey` |
| Through a node that was cut off, the command skipped its search. | It trusted that node's schema. | Every step compares its schema with the shard's, and starts over with a fresh one. | `TestAnErasureFollowsTheShardsSchema` |
| A backup that was taken during the search held the key, and counted as current. | Only dropping the entity was a revision. | Every step is one. | `TestABackupInsideAnErasureIsOutdated` |

**Cost.** An erasure through the API needs every shard, and takes as long as a search if the schema can hold the key elsewhere. The API takes at most 65,536 erasures in five minutes.
