# A repair takes a file that lacks rows

State: fixed

Found by independent testers.

**How it showed.** An export lacked the last 2% of a day. The repair exited with 0, and those payments were gone. So it was with 40% after an interrupted repair, and with 1 of a card's 10 payments in a repair of that card.

**Cause.** The check passed wherever it couldn't see. It counted only the ledger's spans that lay wholly in the period, against all of the file's rows. Old spans cross midnight, a repair's first step drops the spans, and a ledger doesn't count by entity. A sum has no count of its own.

**Fix.** `census.go` needs a count for each shard and entity type, or refuses. A count object that covers the other objects will do. Otherwise both sides are counted over a stretch that no span crosses, with the files' rows that the repair doesn't load. After an interruption the count is that of the job's note. Where there is none, the operator states one with `--events`, which turns off no other check, as `--force` would. Under rules 4 a repair cuts its period out of the spans at its edges, so that the period has a count afterwards.

**What a count can't show.** Rows that the cluster never had can make up for rows that the file lacks, on the same shard.

**A wrong first try.** After an interruption only the very same rows were accepted. That left no way to add the rows of an import which had stopped the repair.

**Tests.** `TestARepairCountsTheSpansAcrossItsEdges`, `TestAnInterruptedRepairTakesNoShorterFile` and `TestARepairOfAnEntityWithOnlyASumNeedsACount`. `TestAnyPathGivesTheRightNumber` follows both cures.

**Cost.** For an entity type without a count, most repairs of older days need an export that is some hours wider, or `--events`, and so do most repairs of entities. A repair encodes the rows outside its period too.

The random test that is named here has since become [a part of `TestTheWhole`](../one-test-of-the-whole.md).
