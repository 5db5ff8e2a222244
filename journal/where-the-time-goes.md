# Where the time goes at full size

## The questions

One machine [can't hold the fleet](fleet-on-one-machine.md), and the last run on [separate machines](fleet-on-separate-machines.md) came before a secondary confirmed each answer. We wrote these questions down before borrowing any machines.

1. With 96 nodes on machines of their own, how far is each phase from the least that the hardware could need, and what do the machines wait for?
2. Why are the last machines and the slowest checks last: a slower machine, more work, a fault, or waiting for others?
3. Do primaries leave machines whose time is stolen, and do they stay put otherwise?
4. What breaks first under more load, a bot, a sale on one merchant, or a timeout of 10 ms?
