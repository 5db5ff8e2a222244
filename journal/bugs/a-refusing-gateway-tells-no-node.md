# Trusted answers lack the attempts that an overloaded gateway has refused

State: open

**Found by** a review of the code, while [the Go client's like gap](trusted-answers-lack-a-bots-held-back-attempts.md) was closed.

**How it shows.** A gateway that is short of CPU refuses a check that saves after, with the status 429. Until it has saved the event, answers lack that attempt and have no flag. That usually takes about 60 ms, and longer while the gateway is paused.

**Cause.** The gateway replies without decoding the event. It gathers such bodies for 20 ms, and then sends their events as a batch.

| fix | verdict, by reasoning |
| --- | --- |
| Reply only once the batch has left | The check has already waited for half of its timeout. Its caller would hang up and dial again, which [costs the gateway more than the check](../floods-over-channels.md#the-gateways-floor). |
| Send each event by itself before the reply | That is most of a check's cost, so refusing would no longer relieve the gateway. |
| Name all keys of all shards while it refuses | Every answer of the cluster would be flagged for one gateway's overload, or for one bot. |

None was built.

**Test.** `TestKnownATrustedAnswerLacksAnAttemptThatAGatewayHasRefused`.
