# Small clusters at their capacity

The targets for failures and floods are set at a share of the capacity: 60% for three nodes of two cores, and 70% for six of one core. Earlier runs took three nodes' capacity to be 26,000 checks a second or less.
Two searches on quiet machines now found 47,400 and 44,400, against 27,200 and 32,000 for 0da54a9e. That is 6.4 and 6.0 times Valkey's 7,410, which misses the target of 7.
The failures below are from before [elections took 30 ms](electing-at-once.md), and a check [now costs more CPU](cheap-shards.md#where-a-check-goes).

**At 60% of the new capacity, most targets for failures are missed by far.** At 19,200 a second, which is 60% of the better search of 0da54a9e, a kill fails no check where that build fails a third.
A likely reason, which no profile has confirmed: at 28,400, two survivors of three must carry 90% of their own capacity, and the elections and the backlog besides.
Nor has anybody traced why three nodes still fail 11 to 29% of checks after a flood of checks has ended, or how long that lasts.

## How the runs were made

`scripts/figures` ran d9ce1ecb in turn with 0da54a9e (the *earlier build*) on one 32-core Zen 3, and then 0ffd90f2 alone on another. A cell has the median, or the worse of two, and the worst in brackets.
The second machine's loads come from the first one's searches: `--capacity 47400 --capacity-of-six 28900 --gateway-capacity 6200`. By its own search, 28,400 is 64% of the capacity.

- The search that failed ended as it reached the set's `--timeout 5m`. Its output was not kept.
- The host stole about 0.17 cores during the search that found 27,200 and the one that found 44,400, and 0.02 or less during the other two. It stole 3.9 during the worst cut of three nodes.
- Six nodes answered 161% of their capacity in a flood, so their single search may have stopped low.

**Not taken, for lack of time:** three runs of most rows; 0da54a9e at the higher loads; capacity with TLS and the other shapes; the 40 values; the freeze with 25 ms; the window's edge;
gateway callers that only hang up; the lost region; memory; and the 14 minutes. The sizing formula therefore still rests on the long run of 063c2de.

## At 19,200 checks a second

### failures3

|  | checks a second | fail with no fault, % | excess with it, % | worst second's p99, ms | excess after the return, % | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a node is killed | 19,200 | 0 | 0 | 3.97 | 0 | 0.00918 | 1 | 0.1% |
| a node is killed: *earlier build* | 19,200 | 0 | 32.6 | ∞ | 1.36 |  | 1 | 0.1% |
| it is frozen | 19,200 | 0 | 0 | 2.82 | 0 | 0.0122 | 1 | 0.1% |
| it is frozen: *earlier build* | 19,200 | 0 | 10.9 | ∞ | 2.5 |  | 1 | 0.1% |
| it is cut off; all traffic crosses proxies | 19,200 | 0 | 0.395 | ∞ | 0.41 | 0.0194 | 1 | 0.1% |
| it is cut off; all traffic crosses proxies: *earlier build* | 19,200 | 0.015 | 19.3 | ∞ | 3.08 |  | 1 | 0.1% |

From commit d9ce1ecb, on a Zen 3.

## Capacity, and shares of it

### capacity

|  | checks a second | p50, ms | p99, ms | servers' CPU a check, µs | runs | target |
| --- | --- | --- | --- | --- | --- | --- |
| `service` | 44,400 | 1.57 | 7.68 | 131 | 2 | 7 times Valkey |
| `service`: *earlier build* | 27,200 | 0.832 | 7.17 | 179 | 2 | 7 times Valkey |
| Valkey, `bulk` | 7,410 | 1.38 | 7.42 | 572 | 1 |  |
| `service`, on six nodes of one core | 28,900 | 1.06 | 4.35 | 183 | 1 |  |
| `service`, through a gateway that has one of the cores | 6,200 | 1.34 | 3.78 | 338 | 1 |  |

From commit d9ce1ecb, on a Zen 3; commit 0ffd90f2, on a Zen 3.
**A run failed, and is left out:** `capacity/service this failed: exit status 1: lately: load process 5/8: signal: killed`

### costs

|  | checks a second | p50, ms | p99, ms | worst second's p99, ms | failed calls | servers' CPU a check, µs | callers' CPU a check, µs | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| twelve questions | 23,700 | 0.576 | 1.66 | 2.82 | 0 | 181 | 281 | 1 |  |
| twelve, with an archive in a directory | 23,700 | 0.624 | 2.3 | 5.12 | 0 | 188 | 289 | 1 | 5% more CPU |

From commit 0ffd90f2, on a Zen 3.

### gateway

|  | checks a second | p50, ms | p99, ms | failed calls | its CPU a check, µs | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a gateway on one core | 6,200 | 1.22 | 3.71 | 0 | 123 | 1 | 60 µs |

From commit 0ffd90f2, on a Zen 3.

### failures3

|  | checks a second | fail with no fault, % | excess with it, % | worst second's p99, ms | excess after the return, % | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a node is killed | 28,400 | 0 (0.005) | 3.31 (10.1) | ∞ | 2.07 (2.11) | 0.0194 (0.253) | 3 | 0.1% |
| it is frozen | 28,400 | 0 | 4.81 (7.13) | ∞ | 2.94 (3.21) | 0.0143 (0.232) | 3 | 0.1% |
| it is cut off; all traffic crosses proxies | 28,400 | 0.11 (0.685) | 7.79 (10) | ∞ | 6.57 (9.81) | 0.145 (3.86) | 3 | 0.1% |
| another program spins on its cores, after the first second | 28,400 | 0.00333 | 0 | 3.58 |  | 0.00682 | 1 | 1% |
| a node is added | 28,400 | 0 | 0.08 | 8.45 |  | 0.0126 | 1 | 0.1% |
| an extra node is drained | 28,400 | 0 | 0.82 | ∞ |  | 0.0106 | 1 | 0.1% |
| a node is killed, and gets a new disk | 28,400 | 0.01 | 3.86 | ∞ |  | 0.0133 | 1 | 0.1% |
| a bot sends 20,000 checks a second on one card | 28,400 | 0 | 0.141 | 9.22 |  | 0.0314 | 1 | 0.1% |
| it sends 20,000 events a second | 28,400 | 0 | 0.001 | 3.2 |  | 0.00763 | 1 | 8 ms |

From commit 0ffd90f2, on a Zen 3.

### failures6

|  | checks a second | fail with no fault, % | excess with it, % | worst second's p99, ms | excess after the return, % | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a node is killed | 20,200 | 0 | 5.53 (5.63) | ∞ | 0.43 (2.97) | 0.0102 (0.128) | 3 | 0.5% |
| it is frozen | 20,200 | 0 | 7.56 (7.9) | ∞ | 0.804 (1.35) | 0.0102 (0.0306) | 3 | 0.5% |
| it is cut off; all traffic crosses proxies | 20,200 | 0.04 (0.14) | 6.17 (9.23) | ∞ | 5 (5.33) | 0.436 (0.584) | 3 | 0.5% |
| another program spins on its cores, after the first second | 20,200 | 0 | 0.008 | 6.78 |  | 0.0193 | 1 | 1% |
| a node is added | 20,200 | 0.01 | 4.48 | ∞ |  | 0.0283 | 1 | 0.1% |
| an extra node is drained | 20,200 | 0 | 1.67 | ∞ |  | 0.0131 | 1 | 0.1% |
| a node is killed, and gets a new disk | 20,200 | 0 | 1.95 | ∞ |  | 0.00816 | 1 | 0.1% |
| a bot sends 20,000 checks a second on one card | 20,200 | 0 | 0.675 | ∞ |  | 0.0186 | 1 | 0.1% |
| it sends 20,000 events a second | 20,200 | 0 | 0 | 2.56 |  | 0.00763 | 1 | 8 ms |

From commit 0ffd90f2, on a Zen 3.

### floods3

|  | checks a second before it | answered, % of the capacity | in the worst second after the first | fail from 2 s afterwards, % | normal after, s | failed events | the load's own lateness at p99, ms | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all traffic doubles | 28,400 | 113 (100) | 94.2 (82) | 0.02 (0.7) | 1 (∞) | 0 | 0.416 (0.432) | 3 | 90%; 2 s |
| checks come at 4 times the capacity | 28,400 | 103 (95.3) | 86.3 (85.8) | 25 (29) | ∞ | 0 | 0.688 (0.752) | 3 | 90%; 2 s |

From commit 0ffd90f2, on a Zen 3.

### floods6

|  | checks a second before it | answered, % of the capacity | in the worst second after the first | fail from 2 s afterwards, % | normal after, s | failed events | the load's own lateness at p99, ms | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all traffic doubles | 20,200 | 133 | 119 | 0.03 | 1 | 0 | 0.44 | 1 | 90%; 2 s |
| checks come at 4 times the capacity | 20,200 | 161 | 138 | 0.7 | ∞ | 0 | 0.528 | 1 | 90%; 2 s |

From commit 0ffd90f2, on a Zen 3.

### gateway-flood

|  | checks a second before it | answered, % of the capacity | in the worst second after the first | fail from 2 s afterwards, % | normal after, s | failed events | the load's own lateness at p99, ms | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| callers give `timeout_ms` | 3,100 | 40.9 | 22.4 | 0 | 1 | 0 | 0.32 | 1 | 90% |

From commit 0ffd90f2, on a Zen 3.

## Earlier runs at lower loads

Three nodes:

|  | checks a second | fail with no fault, % | excess with it, % | worst second's p99, ms | excess after the return, % | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a node is killed | 12,000 |  | 0.01 |  | 0.03 |  | 2 | 0.1% |
| it is frozen | 12,000 | 0 | 0.1 |  |  |  | 2 | 0.1% |
| a node is added | 15,600 |  | 0.016 |  |  |  | 1 | 0.1% |
| an extra node is drained | 15,600 |  | 0.006 |  |  |  | 1 | 0.1% |
| a node is killed, and gets a new disk | 15,600 |  | 0.21 |  |  |  | 2 | 0.1% |
| a bot sends 20,000 checks a second on one card | 15,600 |  | 0.12 (0.15) |  |  |  | 3 | 0.1% |

From ae3cb1dc or shortly before, for the kill, the freeze and the added node; commits shortly before 85096760, on a Zen 3.

Six nodes:

|  | checks a second | fail with no fault, % | excess with it, % | worst second's p99, ms | excess after the return, % | cores that the host stole | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a node is killed | 14,000 |  | 3.1 |  |  |  | 2 | 0.5% |
| it is frozen | 14,000 |  | 4.6 |  |  |  | 2 | 0.5% |
| it is cut off; all traffic crosses proxies | 14,000 |  | 0.06 |  |  |  | 1 | 0.5% |

From commits shortly before 85096760, on a Zen 3; the worse of each pair ran beside another cluster, and the other failed no check in those 2 s.

Floods on three nodes:

|  | checks a second before it | answered, % of the capacity | in the worst second after the first | fail from 2 s afterwards, % | normal after, s | failed events | the load's own lateness at p99, ms | runs | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all traffic doubles | 16,000 | 143 | 123 | 0 |  |  |  | 1 | 90%; 2 s |
| checks come at 4 times the capacity | 16,000 | 97 | 43 |  | ∞ |  | 36 | 1 | 90%; 2 s |

From commits shortly before ae3cb1dc, on a Zen 3.

## Every run

The figures are in the order of the tables' columns.

    # commit d9ce1ecb, on a Zen 3
    capacity/service earlier 27200 0.736 5.25 179
    capacity/service this 47400 1.5 7.68 122
    capacity/valkey this 7410 1.38 7.42 572
    capacity/six this 28900 1.06 4.35 183
    capacity/gateway this 6200 1.34 3.78 338
    failures3/kill earlier 19200 0 32.6 +Inf 1.36 NaN
    failures3/kill this 19200 0 0 3.97 0 0.00918
    failures3/freeze earlier 19200 0 10.9 +Inf 2.5 NaN
    failures3/freeze this 19200 0 0 2.82 0 0.0122
    failures3/cut earlier 19200 0.015 19.3 +Inf 3.08 NaN
    failures3/cut this 19200 0 0.395 +Inf 0.41 0.0194
    capacity/service earlier 32000 0.832 7.17 162
    # commit 0ffd90f2, on a Zen 3
    capacity/service this failed: exit status 1: lately: load process 5/8: signal: killed
    failures3/kill this 28400 0.005 10.1 +Inf 2.07 0.253
    failures3/freeze this 28400 0 4.81 +Inf 3.21 0.0143
    failures3/cut this 28400 0.035 7.79 +Inf 6.57 0.145
    failures6/kill this 20200 0 5.53 +Inf 0.43 0.00714
    failures6/freeze this 20200 0 7.56 +Inf 0.804 0.0102
    failures6/cut this 20200 0.04 6.17 +Inf 5 0.0592
    floods3/double this 28400 100 82 0.7 1 0 0.432
    floods3/checks this 28400 95.3 86.3 25 +Inf 0 0.688
    floods6/double this 20200 133 119 0.03 1 0 0.44
    floods6/checks this 20200 161 138 0.7 +Inf 0 0.528
    failures3/stolen this 28400 0.00333 0 3.58 NaN 0.00682
    failures3/add this 28400 0 0.08 8.45 NaN 0.0126
    failures3/drain this 28400 0 0.82 +Inf NaN 0.0106
    failures3/disk this 28400 0.01 3.86 +Inf NaN 0.0133
    failures3/bot this 28400 0 0.141 9.22 NaN 0.0314
    failures3/hot-card this 28400 0 0.001 3.2 NaN 0.00763
    gateway/steady this 6200 1.22 3.71 0 123
    gateway-flood/stated this 3100 40.9 22.4 0 1 0 0.32
    failures6/stolen this 20200 0 0.008 6.78 NaN 0.0193
    failures6/add this 20200 0.01 4.48 +Inf NaN 0.0283
    failures6/drain this 20200 0 1.67 +Inf NaN 0.0131
    failures6/disk this 20200 0 1.95 +Inf NaN 0.00816
    failures6/bot this 20200 0 0.675 +Inf NaN 0.0186
    failures6/hot-card this 20200 0 0 2.56 NaN 0.00763
    costs/plain this 23700 0.576 1.66 2.82 0 181 281
    costs/archive this 23700 0.624 2.3 5.12 0 188 289
    failures3/kill this 28400 0 0.165 +Inf 2.11 0.0194
    failures3/freeze this 28400 0 7.13 +Inf 2.94 0.232
    failures3/cut this 28400 0.685 10 +Inf 9.81 3.86
    failures6/kill this 20200 0 5.63 +Inf 2.97 0.128
    failures6/freeze this 20200 0 7.9 +Inf 1.35 0.0306
    failures6/cut this 20200 0.14 9.23 +Inf 5.33 0.436
    floods3/double this 28400 118 109 0 1 0 0.4
    floods3/checks this 28400 106 90.6 11.2 +Inf 0 0.608
    failures3/kill this 28400 0 3.31 +Inf 1.57 0.0173
    failures3/freeze this 28400 0 0.015 7.04 0.064 0.0122
    failures3/cut this 28400 0.11 0.305 +Inf 1.19 0.0684
    failures6/kill this 20200 0 3.09 +Inf 0.028 0.0102
    failures6/freeze this 20200 0 5.3 +Inf 0.004 0.00816
    failures6/cut this 20200 0.005 4.83 +Inf 3.97 0.584
    floods3/double this 28400 113 94.2 0.02 +Inf 0 0.416
    floods3/checks this 28400 103 85.8 29 +Inf 0 0.752
    capacity/service this 44400 1.57 6.66 131
