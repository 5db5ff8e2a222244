# A rescued event counted twice if it was sent again just within the ten minutes

State: fixed

**Found by** an independent tester, in release 1bcdac62. A resend with a new time, 592 s after the first send, was `saved`.

**Cause.** A new primary stamped its rescue with the log's last stamp, so that no outage could make the events too late. An idle shard logs the time only every 20 s, and a shard dates an ID by its entry's stamp.

**Fix.** The rescue gets the latest stamp at which all its events are on time, but none beyond the clock, or over 40 s beyond the last stamp. That is no earlier than their admission.
Putting the time into each batch would have been exact, but changes two formats.

**Test.** `TestARescuedEventsIDIsRememberedForItsWholeTime`, in the simulator.

**Cost.** None.
