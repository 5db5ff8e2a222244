# A bot that starts slowly is never hot

State: open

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

**Left to try.** The schema could say which types of entity may have a large usual share, so that a card never has one. That is a new setting, and needs a safe default.

Until then, a rule on the card's count declines the bot's checks that are answered, and a cap on what [the fallback](../../docs/checkout.md) approves bounds the others.

**Test.** `TestKnownABotThatGrowsSlowlyFailsOtherChecks` in the simulator.
