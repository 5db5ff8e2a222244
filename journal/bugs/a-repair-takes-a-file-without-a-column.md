# A repair takes a file that lacks a column

State: fixed

Found by independent testers.

**How it showed.** One of two files lacked `amount`, and a spend of 80 became 40, complete. A file without a sequence's column blanked that field in the period's items.

**Cause.** A column counted as given if any one file had it. The repair also had its own list of the fields that an object needs, which left out a sequence's.

**Fix.** Repair and fill share `lackedColumn`, which looks at each file that has rows to load. Both name `--absent` as the cure.

**Test.** `TestARepairNeedsEachColumnInEachFile`.

**Cost.** A repair from a file of payments and a file of logins needs `--absent amount`.
