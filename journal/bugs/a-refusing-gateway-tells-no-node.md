# Trusted answers lacked the attempts that an overloaded gateway had refused

State: fixed

**Found by** a review of the code, while [the Go client's like gap](trusted-answers-lack-a-bots-held-back-attempts.md) was closed.

**How it showed.** A gateway that is short of CPU refuses a check that saves after, with the status 429. Until it had saved the event, answers lacked that attempt and had no flag. That usually took about 60 ms, and longer while the gateway was paused.

**Cause.** The gateway replied without decoding the event. It gathered such bodies for 20 ms, and then sent their events as a batch.

**Fix.** The gateway hands the events of a millisecond's refusals to its client, as checks that are held back, and then replies. So the client's rule holds: each update has left by then, or the name of its key.
The gateway's own room, timeout and marks for such events are gone. As with any failed check, an answer may lack the attempt while that packet is on its way or lost.

**Cost. A swamped gateway answers 13 to 24% fewer checks.** The aim was none fewer, and we missed it. A gateway that refuses nothing does the same work as before.
Its client keeps refused events for 30 s in up to 112 MiB of its own budget, where the gateway kept them for 10 s in 48 MiB. It logs each one that it gives up.

These are trusted answers a second in `gateway-overload`, from a gateway of one core (Xeon, family 6, model 207). One process took turns, with the old code for 2 s and the new for 3 s, six times in each row.
The machine was running all of the project's tests on other cores.

| offered | old: mean, and worst second | new |
| --- | --- | --- |
| 24,000 | 17,800; 16,200 | 13,500; 7,200 |
| 36,000 | 9,700; 4,000 in the flood's first, else 7,100 | 8,500; 6,800 |

Beside a bot on one card, honest checks gained: 39% of them failed in each of two runs, against 84 and 85%. More of the bot's were answered too. We did not trace why.

A held-back event has a plan, a save of 3 KiB and a write for each entity, where a batch shared those. In a profile of the first variant below, that was about 12 µs for each refusal, against about 4.

Whole runs at 36,000 a second, for 5 s each, could not rank the variants. The old code alone had 3,700 to 10,000 answers in five runs.

| tried | answers a second | the median refusal, ms |
| --- | --- | --- |
| The old code | 5,300; 6,400; 10,000; 9,100; 3,700 | 8 to 9; 16 in the last |
| Each refusal starts its own check, which waits 2 ms for a packet | 4,500; 4,500 | 17 to 18 |
| The same, for 0.3 ms and for 1 ms | 4,300; 5,200 | 16 to 17 |
| Refusals join the convoys of checks, of 1 ms and of 2 ms | 5,100; and 6,100, 5,100, 2,400 | 15 to 20 |
| Convoys of 2 ms, and then 1 ms for a packet | 5,100; 2,700 | 17 to 20 |
| **One goroutine sends a millisecond's events and writes their replies** | 6,300; 2,900 | 18 to 20 |

A wait of 0.3 ms delayed refusals as much as one of 2 ms. We take it that a goroutine that is woken runs only after all that have a check to read, and chose the variant whose replies need no such turn. Its gain over the others is not measured.

**Wrong guess:** a first run with turns of equal length seemed to show the new code ahead. Its turns were counted from the first refusal, which by their pattern had come in the warm-up, 3 s early. Turns of unequal length show which is which.

| only weighed | verdict |
| --- | --- |
| Keep the cheap batch, and reply once it has left | A node pushes a batch's hot events back and flags nothing, and the client queues batches. Only the acknowledgement would do, which took 45 ms in that flood. |
| Name all keys of all shards while it refuses | Every answer of the cluster would be flagged for one gateway's overload, or for one bot. |
| One save for many held-back events | It could win most of the cost back. Not built. |

**Elsewhere.** A node's HTTP interface has no such queue, and its client follows the rule. Refusals for want of memory or of a connection say that nothing was done, and their events never count.
A consumer's checks save first, so none is held back. The Go client did have the gap for [an update that finds no memory](trusted-answers-lack-a-bots-held-back-attempts.md).

**Test.** `TestNoTrustedAnswerLacksAnAttemptThatAGatewayHasRefused`, which checks again as soon as the refusal begins. With the old code, the second attempt counted 1.
