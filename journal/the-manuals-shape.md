# The manual's shape

The manual has four parts: start, tasks, reference and internals. Each flag, error and alarm has one row, and tests keep the tables of errors, alarms and doubts complete.

## The problem

The manual's size was usual for its kind, but its longest pages mixed steps with reference. `kafka.md` had 36 KB, and a reader whose consumer was down first passed 17 kinds of ambiguous record.
The index listed the pages in five steps, whose second alone had nine. Nothing led from the README's ready-made schema to one of the reader's own.

The 15 error codes were in two tables, few with a cure. Of the 48 Prometheus rules, 7 had a row. "Alert" meant both such a rule and a consumer's output, "group" three things, and "mark" four.

## Options

| Choice | Taken | Not taken, and why |
| --- | --- | --- |
| Where the parts show | In the index | A folder for each. Released programs print the names of pages, and hundreds of links have them. |
| Which pages to split | The three long ones that mixed both: Kafka, operations and archives | Every page. A feature's page, such as that on refunds, is under 6 KB with its example and its limits, and a split would say things twice. |
| A heading that has moved | Its anchor stays, in a list that leads on | Changing every link. That can't reach links from outside. |
| Complete tables | Rows are written, and a test compares their names and severities with the code | Generating them. The code has no cure for an error, and a Prometheus rule's summary is a template that lacks its threshold. The price is that no test notices a changed threshold. |
| The word for a Prometheus rule | *Alarm* | Renaming the consumer's output. Its JSON member, its header and its metric say `alert`. "Rule" is already a caller's condition. |

## What was checked

The README's commands, the first rule and the checkout example were run in order. They come to 23 KB with the guarantees, and the first rule now runs as a test.
A script listed each sentence of the split pages that was no longer anywhere word for word, and each was found reworded. A reader who was new to Lately then did [five jobs from it](five-jobs-from-the-manual.md).

Listing the codes also showed that the OpenAPI description lacked the right `extend`.
