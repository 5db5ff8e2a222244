# The status page ignores an input, and hides or misfits four other things

State: fixed

Found by an independent tester, in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A check offered an input for the derived field `weekday`, and ignored it. | The page took the function `weekday` in that field's expression for a field. | A name before a parenthesis is no field. |
| The memory bars stayed green while new cards were refused. | A bar warned at 80% of the budget, but a node is short before its data alone reaches that. | A bar also warns whenever its node says that it is short. That first fix [drew no warning](the-status-page-misleads-whoever-is-on-call.md). |
| After `keep` was lowered, the offered window stayed at the old one, and the question failed. | Only a change of the object or the end fitted it. | A change of the schema does too, unless the user has typed a window. |
| On a small screen, a click on a hot key changed nothing in view. | The answer was below the fold. | The question scrolls into view. |
| Beside a long item, the values' names wrapped at one letter a line. | Every cell could break anywhere. | The first column keeps its words whole. |

**Tests.** The four in `internal/proof/e2e/statuspage_follow_test.go`. That of the memory bars changes the status on its way to the page, and fills no node.

**Cost.** None.
