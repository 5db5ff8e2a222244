# The baseline

**Decision.** The first version that ran the whole workload is kept as a fixed point to compare later ones with. The figures
here are its own, from one run with a few busy clients. Today's are in [performance](../docs/performance.md).

That version is commit `867b6a86dafcafb18628a7b81e7d5a42482bc9f5`.

    lately bench --nodes 3 --size small --server-cpus 22-27 --client-cpus 28-31 --checks-per-s 10000 --duration 60s

One run, on a 32-core AMD EPYC virtual machine that was busy with builds and tests (load average 35), seed 2661846376:

| figure | value |
| --- | --- |
| checks | 9,980 a second; p50 0.59 ms, p99 5.63 ms, p99.9 11.26 ms; none failed |
| events | 67,346 a second; acknowledged at p99 26.11 ms |
| answers | 342,329 judged, none wrong |
| server CPU | 355 µs a check, with its share of events |
| memory | 1,472 bytes an account, and 45.1 a remembered event |
| log | 130.6 bytes an event |
