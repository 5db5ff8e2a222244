# erase --repeat misreads other encodings, and exits with 0

State: fixed

Found by an independent tester.

## Steps

1. Save events of the cards c1, c2 and Müller, take a backup, erase each card and keep the output. Restore the backup onto new nodes.
2. Save Müller's line in Windows-1252, and run `lately erase card --repeat FILE --encoding windows-1252`.
3. Save c1's line in UTF-8, and append c2's in UTF-16, as `>>` does in Windows PowerShell. Run `lately erase card --repeat FILE`.

## Expected and seen

Each should erase its keys, or be refused. Both exit with 0. Step 2 erases the key `"M\xfcller"` instead, and step 3 skips c2 without a word. Müller and c2 keep their events (2 of 2 runs).
In UTF-8 all three are erased.

The command also refuses its own output if a key that was not found contains ` as of `, because of the line `1 not found: "n as of m"`.

## Cause

`readErasures` in `cmd/lately/erasures.go` doesn't decode or validate its text, and skips lines that it doesn't recognise. `--encoding` is accepted and ignored. A repeat exits with 0 even if no key is found.

## Fix

`--repeat` decodes its file with the reader of all other files, so `--encoding` and byte-order marks work. A line that isn't valid text then, or has a zero byte, is refused with its number.
The command prints other characters than ASCII as escapes, so that a shell which saves the output in another code page can't change a key. The lines that list keys are skipped, whatever the keys contain.
A line with no-break spaces, as copied from a web page, was skipped too; they count as spaces.

A repeat that finds no key still exits with 0, since its keys may be newer than the backup. `TestSavedErasuresAreReadExactlyOrRefused` shows the rest.
The cost is that a key such as Müller is printed as `"M\u00fcller"`.
