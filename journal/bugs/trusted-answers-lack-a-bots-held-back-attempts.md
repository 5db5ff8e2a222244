# Trusted answers lacked the attempts that a client was holding back

State: partly fixed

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

## Attempts that waited in a connection

**Found by** another independent tester, after that fix. With three nodes on one starved core, 11 of about 165 pauses of a client left attempts neither counted nor flagged. Their checks had returned up to 1.4 s earlier.

**Cause.** An update or a name counted as sent once it had a connection. Behind a deep queue of reads, that was the connection for writes, which the client dialed only then, and whose handshake waits for the busy node.
For a node that had fallen silent, names went to the channel, which keeps all that exceeds its window. A traced client under the tester's load had all three channels full at each of 14 pauses.
The simulator shows the loss when the nodes stall in an overload and the client is then paused: answers lacked 22 of 50 attempts. None of the tester's long cases came back with the trace on, so the link to them is inferred.

**Fix.** The client dials the connection for writes at a node's first cut. Updates and names take the other connection if only that one sends at once.

| tried, with stalls of 30, 100 and 400 ms | attempts lacking, 3 clients at twice the capacity | 12 clients |
| --- | --- | --- |
| before | 13, 22, 28 of about 55 each | 0, 32, 45 |
| only the choice of connection | 23, 20, 24: the channel was full, and the dial had only begun | 0, 17, 50 |
| with the early dial | 0, 0, 0 | 2, 3, 1 |
| a dialing connection gives way to a deep TCP queue of reads too | dropped, since a name would arrive long after other clients' checks | |

**What remains.** At four times the capacity, the same stalls left 0 to 23 of about 140 attempts lacking.

- The nodes may stall before the early dial has ended, and a fleet's clients don't make it. Once the channel is full, nothing can leave. Holding the check until its timeout would only shorten the gap. A name needs a datagram outside the window, which is a change of the protocol.
- Most of the simulator's other cases had left the client. A node drops a datagram that overtakes another, which the simulator often does, and a paused client doesn't repeat it. That is the likely cause, but wasn't traced attempt by attempt.
- From reading only: a node that refuses an update which doesn't yield flags its key briefly, and a client that is paused within 200 ms never names it. And a check can return just before another goroutine writes its bytes to TCP.

**Tests.** `TestNoTrustedAnswerLacksAnAttemptThatAPausedClientHeldBackDuringAStall`. `TestKnownAPausedClientKeepsTheAttemptsThatNoConnectionHadRoomFor` shows the first remainder.

**Cost.** One TCP handshake for each client of a node that begins to cut, outside fleets. It wasn't timed.
