# Some records of a stream give a wrong answer with no flag

State: open

| How it shows | Found by | Cause | Test |
| --- | --- | --- | --- |
| An update moves a row to another partition of its table, and that column is in the ID. The payment counts twice. | an independent tester, with a real connector | Debezium sends a plain delete and an insert. The consumer pairs them only within one partition of the topic. | `TestKnownARowThatMovesToAnotherPartitionCountsTwice` |
| An alert lacks a table's row that has expired between its event and its check. | the author of the alerts' fixes, by reading | A table has no window that could be moved back to the event. | none |

**Fix.** None has been tried beyond the cases that are named as handled.
