# What the eighth release's fixes cost a healthy check

**Result.** Nothing that three runs can show, in CPU or in packets.

The fixes touch the live path in three places: [debts](debts.md), [work by time](work-by-time.md) and [shadow values](shadow-values-in-spare-time.md). Each was first timed on a crowded machine, where the noise was larger than any difference.
So commit 8757e96b, which has all three, ran in turn with 1bcdac62 on a quiet virtual machine with 32 cores of an AMD EPYC:

    lately bench --history 20 --server-cpus 0-5 --checks-per-s 22000 --duration 30s --warmup 4s --ramp 3s --count-system-calls=false

| Each run, in its order | 1bcdac62 | 8757e96b |
| --- | --- | --- |
| Servers' CPU a check, µs | 255.7, 251.3, 248.2 | 252.0, 249.9, 249.3 |
| Servers' packets a check | 5.93, 5.87, 5.90 | 5.90, 5.89, 5.91 |
| Servers' allocations a check | 1.36, 1.30, 1.30 | 1.33, 1.32, 1.32 |
| p99, ms | 6.4, 3.0, 2.7 | 3.7, 3.1, 3.1 |
| p99.9, ms | 21.5, 5.4, 5.0 | 8.7, 6.4, 7.3 |
| Seconds that all cores waited for the host | 2.65, 0.57, 0.31 | 0.55, 0.27, 0.26 |

No call failed, and none of about 390,000 judged answers a run was wrong. The load's p99 of sending late was 0.5 ms.

The host disturbed the first run. In the other two pairs the new p99.9 is 1 and 2.3 ms higher, which two pairs can't tell from chance.

**Not measured:** the three changes one by one, an overload, where refused updates become debts, a check with shadow values, zones, and the capacity.

## A replay

Commit d18f75ea and 1bcdac62 each replayed 4 million payments of 200,000 skewed accounts four times, in turn, to Parquet. All outputs were the same, byte for byte.
The host stole much time in one run of each, which then took over 20 s. In the others a replay took 7.8 to 10.0 s and 124 to 132 s of user CPU before, and 8.5 to 9.5 s and 131 to 142 s after.
So it may be up to a tenth dearer. The empty entries that make a replay forget IDs explain about 2%, and the rest isn't traced. With 2,000 payments both took 0.09 s.
