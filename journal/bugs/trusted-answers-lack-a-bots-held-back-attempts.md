# Trusted answers lacked the attempts that a client was holding back

State: fixed

**Found by** an independent tester, in release 1bcdac62. A trusted answer through a second gateway lacked 684 of a bot's attempts. The release before had flagged those.

**Cause.** A client failed a held-back check at once, and sent its updates up to 80 ms later. It named a key only once an update was late, which took up to 330 ms. If it was paused meanwhile, it did neither.

**Fix.** A held-back check returns only in the step in which the last of its updates leaves, or the name of that update's key.

- A bot's hot key is named at once, and keeps the name for half a second after its last update. So does a flood's shard, from its first check on.
- Other updates wait up to 4 ms for another check's packet, or half of the check's time if that is less. They then leave alone. If their window has no room, their key's name leaves instead.
- An update that finds no memory is given up, and its name leaves before the check returns. The first fix missed this case, and sent that name up to 80 ms later.
- A node may push an update back only once its key is named, since the node flags nothing for that.

An answer that a primary keeps for a repeated check keeps the flag too.

| tried | result |
| --- | --- |
| The node names each hot key that it is cutting | It can't tell a bot from a merchant's short surge: 1,108 of 1,261 of the merchant's answers were flagged in the simulator. Nor can it tell an idle client from a paused one. |
| The node flags all answers while it cuts ordinary checks | Only weighed. A surge would cost all of its checks, and no word of a paused client would end the flag. |
| A flood's names leave at once, as a hot key's do | Each of 48 shards' names took three packets of its own, and again at each renewal. At four times the capacity, simulated nodes answered 67% of it in the second half second, in place of 113%. |
| Names go wherever a deep queue sends updates | A client dialed a dead node 517 times in 10 s. Names now dial no node that is away. |

**What no fix can give.** The packet may be lost, or wait in the node's socket while another client's check passes it. That holds for every check that fails without a reply: a node can't tell a client that is cut off from one that has no attempt.
Clients of the seventh release keep the old gap. [A gateway's own refusals](a-refusing-gateway-tells-no-node.md) had it too.

**Tests.** `TestAHeldBackCheckReturnsOnlyOnceItsPrimaryHasBeenToldOfItsAttempt`, for six kinds of overload, and `TestAHeldBackCheckWhoseUpdatesFindNoMemoryReturnsOnlyOnceTheirKeysAreNamed`. In the simulator, `TestNoTrustedAnswerLacksAHeldBackAttemptThoughItsClientIsPausedAtOnce`
and `TestNoTrustedAnswerLacksAHotCardsHeldBackAttemptsThoughTheirClientIsPaused`, where attempt 253 counted 183 without the fix.

**Cost.** A refusal takes up to 4 ms. Until a surge counts as a flood, a client may send each node a packet in every 4 ms. In the simulator at four times the capacity, the second and third eighths of a second answered 18 and 62% of the capacity,
in place of 31 and 72%, and later ones as many as before. A fleet's clients seldom have another packet to share, so holding an ordinary check back saves a fleet's node less than it did. No fleet was measured.
