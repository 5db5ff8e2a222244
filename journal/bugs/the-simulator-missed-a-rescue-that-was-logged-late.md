# The simulator missed a rescue that was logged late

State: fixed

**Found by** the simulator's own seed 1000000000263, once a change to the tail had shifted its schedule.

**How it showed.** The judge said that an answer with no flag counted an event which its node had not admitted. The answer was right.

**Cause.** A successor's clock jumped just before it led, so it couldn't log the tail that it had inherited at once. It did so 70 ms later, in the epoch's second entry and ahead of any write, and then counted those events.
The judge looked for inherited events only in the messages that began the epoch.

**Fix.** It also takes the epoch's first entry with updates, if that is a rescue. No later entry, and no client's write, excuses an answer.

**Cost.** None in the product.

**Test.** That seed at `5de36c5f`, which passes with this change. Later commits have shifted its schedule.
