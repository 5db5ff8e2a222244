# Which cure ends a gap, and which history a job ends on

Release 1bcdac62 called a table complete in five ways without a whole load, and let a load succeed across a recovery that had lost 7% of its rows. Both came from a convention that
each feature had to remember, and that tables, the newest, had not. Nothing here was timed, since none of it runs in a check that has no gap.

## A table's gaps

A repair ended every note of its period. The question was which of a table's gaps may stay that way.

| Option | What it gives | Why not, or why |
| --- | --- | --- |
| List the kinds of skipped record that need a load. | The fewest needless flags. | The readers of change records gain kinds in every release, and a forgotten one answers wrongly. |
| Only a load ends any gap of a table. | One rule. | A table that only events feed has no snapshot, so a restore would flag it for good. |
| **Only a load ends a note that names a table.** Lost events keep their cures, from files with the table's columns. | No list of kinds. | Chosen. A lost event is in the operator's export, whose count they state. A skipped or misread change need not be. |

The price is that a record which merely lacked a value now takes a load too, though a repair could have mended its row. `engine/cures.go` has the rule, and both the code that ends a gap and
the list that the status prints ask there. One interface over all dozen kinds of gap was planned, and not built: the wrong answers came first, and the kinds differ too much in how they are bounded for a quick merger.

## A load that one shard has lost

An emptied shard can't know that its table was ever loaded, but the others do. The vouch could tell it to flag the table, which would let its counters be trusted sooner. That takes a new command, so it wouldn't
work during an upgrade, and the operator must load the table either way. So the vouch is refused, and prints the load. The comparison uses each shard's last load, last replacing load and oldest load.
It can't see that a load in the middle is missing once a later one without `--replace` has been repeated. If every shard has lost a load, only the operator knows.

## A job's history

| Option | Why not, or why |
| --- | --- |
| A recovery gives up the running load. | It mends loads alone, and the next kind of job would forget again. |
| The tool asks before its last command, as fills did. | A shard can lose its majority between the two requests, and the second is retried for a minute. A test showed an object complete without its rows. It remains for shards under rules 7. |
| A new kind of command that wraps the last one. | Everything that goes by a command's kind, such as rights, would have to unwrap it. |
| **A bit in the first byte, and the stamp at the end.** | Chosen. The command keeps its kind and its offsets, and the shard compares the stamp in one place. |

The history is the stamp of the shard's last recovery. The lineage and the number of shards need no place in it, since a job's client is pinned to both. The ends of top-ups and erasures
already carried the stamp in their own fields, and keep those.
