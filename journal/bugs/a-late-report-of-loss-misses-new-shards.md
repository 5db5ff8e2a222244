# A late report of loss missed the shards of a doubling

State: fixed

A node that was given up saves its successor's map, and has every shard mark the events that it may have lost. It counted the shards in that saved map. If it reported only after the successor had been doubled at the same
addresses, the further shards were not told, and their answers were short with no flag.

**Fix.** The node counts the shards in the map that its client has just fetched, and tells them all again if their number has changed meanwhile.

**Test.** `TestALateReportOfLossReachesTheShardsThatTheClusterHasNow` gives the report a map with half of a real cluster's shards. No test doubles a cluster during a report.
