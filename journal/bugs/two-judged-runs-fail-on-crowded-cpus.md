# Two judged runs fail now and then on crowded CPUs

State: fixed

Found by an independent tester, who repeated them.

| test | failed | cause | fix |
| --- | --- | --- | --- |
| `TestAJudgedPromotionWhileTheRegionIsCutOffAndServing` | 1 of 10 | It needs a cut-off region to go on serving, but its steps outlasted that region's lease of 20 s. | The lease is an hour. So the lease can't be what stops the region in the end, either. |
| `TestAJudgedLoadThroughErasuresOfItsBusiestCards` | 1 of 7 | A retry got `too_late`, though its card had saved the event. A result has one code, and another entity's `too_late` comes before the card's `erased`. That this card was erased is inferred, since the report didn't name it. | The test takes `too_late` as it takes `erased`, if the event may have been on time at one try and late at this one, and an erasure of its card had begun and covers it. |

`TestChannelsFindNodesByNameAndGiveWayToLargeMessages` failed once too. It wanted just one of three channels to give way to a large answer, but the client had also met three silences, and so had none left. It now allows one lost channel for each silence.

**Cost.** None.
