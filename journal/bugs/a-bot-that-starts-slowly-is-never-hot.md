# A bot that starts slowly is never hot

State: fixed

Found by a review of the code.

**How it shows.** A bot on one card grows over minutes, until it overloads the nodes. Its checks then fail as `overloaded`, on which a checkout approves small payments, and honest checks fail beside them.
In the simulator, 4% of the honest checks failed, and none of the bot's 1,910 failures was `hot_key`. A bot that spreads over many cards gets the same.

**Cause.** A key is hot only if its share is 15 points above its usual one, which a node learns over five minutes. That spares a big merchant in a general overload. In its reads, such a bot is the same as that merchant.

**Weighed, and not built.** Judging by the share alone was [the earlier rule](../spare-time-for-hot-checks.md), under which a big merchant paid for every surge. A longer memory only asks for a slower start, and keeps a sale hot for longer.

**Tried,** in the simulator, one run each. The bot grew by 15% a second. The merchant had five sixths of the payments, and then all traffic grew fourfold.

| a key is hot | honest checks that failed beside the bot, of 12,600 | the merchant's failures that were `hot_key` |
| --- | --- | --- |
| 15 points above its usual share, as now | 194 | none of 17,839 |
| by a margin that shrinks to 5 points for a large usual share | 0 | 2,728 of 16,602 |
| 15 points above its usual share, or above 35% | 0 | 22,313 of 22,539 |

Both catch the bot, and both take an honest merchant for one, whose payments a checkout then declines. Neither was kept.

**Fix.** Nothing is learnt. A key is hot by its share, unless its type's `checks_per_key` allows its rate ([the options](../one-outbox.md#who-is-hot)). The same bot now fails 10 of 5,174 honest checks, and 99% of its failures are `hot_key`.
A key can also no longer hide behind a busier one that shares its counter, which one bot in 64 could.

A bot that spreads over many cards and many clients is the same as a surge, and no node can tell them apart. A cap on what [the fallback](../../docs/checkout.md) approves bounds it.

**Tests.** `TestABotThatGrowsSlowlyIsHot`, `TestAKeyIsHotOnlyAboveTheRateOfItsType` and `TestABigMerchantIsNotHeldBackWhileItsNodeKeepsUp` in the simulator, and `TestABotDoesNotHideBehindABusierKey` in `internal/flow`.

**Cost.** In an overload, a big merchant whose type declares no rate loses its checks first.
