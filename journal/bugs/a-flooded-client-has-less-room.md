# A client that a bot floods with refused events has less room

State: open

Found by an independent tester, who reran the scripts of earlier bugs.

**How it shows.** The nodes are short of memory, and refuse a bot's 12,000 new cards a second. Where the host took up to half of the CPU, the bot's Go client answered no check for 6 to 20 s, in 8 of 9 runs, and grew to between 1.2 and 1.8 GB. The fifth release did so in 3 of 6, with 0.6 to 1.3 GB.
Other clients were served, and no answer was wrong. At half the rate nothing failed. On quiet cores both versions passed twice, with peaks of about 500 MiB against 380.

**Cause.** Not traced. The client is short of CPU. One profile has 16% in the collector, and 12% in giving events up and marking them.

**Since [the outbox](../one-outbox.md),** the client goes on answering. Beside a busy loop on its one CPU, it answered 200 to 9,000 checks in each second that we sampled, in three runs of 45 s, and grew to between 760 and 790 MiB.
The sixth release answered none for 8 s or more at a time in both of its runs, with 820 and 1,060 MiB. The new client still failed most of the bot's checks in some seconds. We did not repeat the first tester's runs on a starved host.

A held-back check has since come to leave [about half of the allocations](../a-sale-a-bot-and-a-surge.md#what-the-bad-checks-waited-for). We did not run this case again.

**Fix.** None that is known to be whole. Give a caller that bots can reach a client of its own.

**Test.** None, since it shows only on a machine that is short of CPU.
