# Answers about a hot check's other keys lack its held-back attempts

State: fixed

Found by a review of the code.

**How it showed.** A bot floods from one device, or a merchant has a sale, and clients hold those checks back. Answers about the device or the merchant were flagged. Those about a card that the same checks used were not, and lacked its held-back attempts for up to 15 s.
So did other clients' answers about the keys of a hot client. On real nodes, beside a bot with one device and 400 cards, 50 of 50 answers about those cards were trusted. They counted 82 attempts on average, of 98 that were over a second old.

**Cause.** All updates of such a check wait for their nodes' spare time, and only the client knew their keys.

**Fix.** The client names each key whose update it keeps, with a hash and a time, and the primary flags its answers about that key for so long. The names leave with the next request to that node, or within 330 ms.
A name lasts for 2 s and half of its update's age, and is renewed a second before that ends. So an update that waits for 15 s is named six times, and a dead client's names lapse by themselves. A new connection or primary is told again.
A node keeps up to 448,000 names. Past that, it flags the keys that share a 256th of the hashes with one that had no room. The same real case then had none of those 50 answers trusted, and all 50 about other cards.

| option | why not |
| --- | --- |
| Send the other keys' updates at once, and flag the node if they fall behind | Three real nodes on one CPU, with 4,000 ordinary checks a second beside a sale's 12,000, failed 56 and 72% of the ordinary ones in place of 41%, and flagged all the rest. |
| Flag all answers of a node for which a hot client keeps updates | [One caller flagged everything](one-clients-flood-flags-every-answer.md). |
| Count each key's updates at the node, up and down | A lost message or a dead client would leave the count wrong. By reasoning. |
| Name each key once, for 41 s | A moment's cut would flag a busy merchant for all that time. By reasoning. |

**Tests.** `TestAnswersAboutAHotChecksOtherKeysAreFlaggedUntilItIsSaved` and `TestAHotClientsBacklogFlagsOnlyItsOwnAnswersAndKeys` in the simulator, and `heldkeys_test.go` in `internal/client`.
The second used to expect a card's flag to end a second after its client's backlog. It now expects that of the client's other answers, and gives the card 10 s.

**Cost.** A bot or a hot client that uses other callers' keys now gets the answers about those flagged, since they are short. The flag outlasts the update by up to 10 s.
Three simulated nodes had 4,200 honest checks a second on 20,000 keys, and a bot for 3 s. These are the honest answers of those 3 s and the next 3, in one run each, with names that lasted for the update's whole age.
A *short* answer is trusted, and lacks an attempt that is over 300 ms old.

| the bot | short, before | flagged, before | short | flagged |
| --- | --- | --- | --- | --- |
| one device, and cards of its own | 0 | 4 | 0 | 2 |
| one device, and the honest cards | 4,301 | 1 | 0 | 13,001 |
| one client, and keys of its own | 0 | 0 | 0 | 0 |
| one client, and the honest keys | 7,522 | 0 | 0 | 18,866 |

Each run had about 25,000 answers, and no more checks failed than before. [The moment before a name arrives](held-back-attempts-of-other-keys-are-unflagged.md) stays unflagged, as do the keys of clients of the fifth release.
