# A busy merchant stays hot while nodes stall

State: fixed

Found by a [run of 96 nodes](../deposits.md#what-the-fixes-cost-together) on a host that took CPU from them.

**How it showed.** With no bot, 12,018 checks failed as `hot_key`. That run left no trace of which keys they had, and was not repeated. Two causes of such failures did repeat in tests.

**Causes.**

1. While any node was backed up, a client renewed all of its hot keys. So a merchant that had been hot for one read stayed hot for as long as some node stalled every two seconds. No release had this.
2. A stall of a second elects new primaries. A new primary averaged the merchant's share over its last five minutes, in which it had none. So the merchant was hot for minutes, and its checks were cut first.

**Fix.** A client renews a key only when a read of that key meets its own backed-up primary, and only if the latest reply about the key called it hot.
A node that gains or loses a shard learns the usual shares anew, in a second in which it cuts no checks. The former shares count meanwhile.

**Not chosen.** Taking the first sample after a move as usual would do so for a bot that moves with its shard, before any cut has begun.

**Tests.** `TestABackedUpNodeKeepsNoOtherKeyHot` and `TestAKeyThatHasCooledIsNotKeptHotByItsBackedUpNode` in `internal/client`. Nodes [no longer learn shares](../one-outbox.md#who-is-hot).

**Cost.** A bot that a node carries without cuts becomes usual sooner after a change of primaries, as it does after a restart. A new primary that cuts checks from its first second still takes the merchant for hot, until it keeps up.
