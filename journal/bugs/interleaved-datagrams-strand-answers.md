# Answers stayed unsent when two clients' datagrams were mixed

State: fixed

Found before the release, by reading the worker's code.

**Steps.** A node receives, in one system call, a datagram of one client, one of another, and a second of the first.

**Seen.** In a unit test, 15 of the first client's 17 answers were sent. The others waited for its next request or acknowledgement. And an operation without questions ran ahead of the same client's earlier read.

**Cause.** A worker queues small reads, so that their cache misses overlap. It took a session's messages to follow one another, as they do on a connection. So it looked only at the last queued read to keep a session's order,
and when the queue was full it ended the turn of every session but the one that had joined last.

**Fix.** It looks at the whole queue, and keeps the session whose message it is reading.

**Tests.** `TestATurnSendsEveryAnswerOfAClientWhoseMessagesComeApart` and `TestOperationsKeepTheirOrderThoughAnotherClientsComeBetween`.
