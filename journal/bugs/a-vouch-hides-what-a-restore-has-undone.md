# A vouch hides what a restore or a recovery has undone

State: open

Both cases are what the fixes of two older bugs leave, and both give wrong answers with no flag.

| How it shows | Found by | Cause | Test |
| --- | --- | --- | --- |
| After a restore, a repair and the vouch, a repeated `import --disjoint` counts its rows twice. | an independent tester | `chooseNote` refuses it only while the restore's gap lasts, which the vouch ends. The time of the recovery would outlast it. | `TestKnownADisjointImportThatIsRepeatedAfterTheVouchCountsTwice` |
| A shard loses two loads of a table. Once the later is repeated without `--replace`, the vouch passes, and the rows of the earlier are missing. | the fix's author | `lacksLoadOf` compares only the shards' latest loads. For that reason it also misses a load that every shard has lost. | `TestKnownAVouchHidesALostLoadOnceALaterOneIsRepeated` |

**Fix.** None has been tried for either.
