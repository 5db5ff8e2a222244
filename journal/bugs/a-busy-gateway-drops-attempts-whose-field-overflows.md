# A busy gateway drops the attempts whose derived field overflows

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A gateway was short of CPU for 50 ms, and refused 300 checks that save after. Each had a quantity that made `price * quantity` overflow. None counted, and their cards answered 0, trusted. A calm gateway saved the same events.

**Cause.** The gateway saves the events of refused checks in batches, and a batch rejects what only a check accepts. The gateway knew of one such case, a long string, and tested for that itself. It also marked nothing if a whole batch was refused as too large.

**Fix.** The gateway no longer foresees what a batch rejects. Whatever comes back as `invalid`, or without a result, it saves as a check would.
The refusal told the caller to send the event to `/v1/events`, which rejects it as well. It now says to repeat the check in that case, and the Python example does.

**Test.** `TestAGatewaySavesARefusedEventThatOnlyACheckAccepts` in `internal/daemon/httpapi`.

**Cost.** An event with a long string was first tried in the batch. The gateway has since come to [save all such events as a check would](a-refusing-gateway-tells-no-node.md).
