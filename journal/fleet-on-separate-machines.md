# Datagrams between machines

## The questions

On [one machine](fleet-on-one-machine.md) no packet is lost or late, all clocks agree, and nodes wait for each other's cores. That leaves three questions which only separate machines answer. We wrote them down before borrowing any.

1. With 96 nodes that have cores of their own, how far is a check from the bare packets of the same network? Over TCP it was [1.3 to 1.5 times their p50](fleet-with-many-callers.md#longer-waits), and primaries were handed over 378 times with no fault.
2. Do channels, inquiries and stand-ins, whose timers were all tried on loopback, stay calm on a network whose round trips vary by tens of milliseconds? Do they work when a machine or a zone really falls silent?
3. Does a fleet of about a thousand nodes carry the full load with no failed call, and with a p50 within 1.5 times a bare round trip's? We [calculated that it needs no relays](fixed-costs.md#two-hops-for-a-thousand-nodes-not-built), and only such a run can refute that.

[An echo](../experiments/echo) runs on the same machines during each run, since the network's speed changes with its load.
