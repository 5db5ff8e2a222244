# Power cuts on real machines

## The question

We wrote it down before borrowing machines. Does version 7 keep every acknowledged event when machines lose their unsynced writes: on one, on two and on all, also during the recovery from another cut?
`kill -9` keeps the page cache, so processes on one machine can't tell, and the simulator's disk is our own model. The last such run on real kernels was at `e1e502b`, long before version 7.
Five nodes are the fewest on which a cut of two leaves some shards a majority and others none, with a node to spare for rebuilding.
