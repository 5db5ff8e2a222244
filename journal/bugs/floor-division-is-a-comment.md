# `a // b` means `a`, and drops the rest of a rule

State: fixed

Found by an independent tester.

## How it showed

`cents // 100` as a derived field summed to 15588 for 144. `spent > event.cents * 5000 // 100 || attempts > 10` was false with 12 attempts, and trusted.

## Cause

The parser's lexer drops `//` and `/* */` as comments, so the compiler never saw them. Reading the lexer showed three more spellings that compile to something else than they seem to say:
`a -- b` adds, `a | coalesce(b, c)` passes `a` as the first argument, and `s-1` subtracts although a value has that name.

## Fix

`expr.FindMisleading` goes through the tokens and the gaps between them, and a schema file with any of the five is refused with its line and the cure.

Refusing them in the compiler would have been simpler. But every client and node compiles the stored schema, so an upgrade would have removed such a check, and made every derived field underivable.
A stored expression therefore keeps its meaning, and `lately status` names it until it is corrected. A derived field's comment may now be removed, which counted as a change of meaning before.

## Test

`TestMisleadingSyntaxIsRefusedInEveryKindOfExpression`, `TestAStoredExpressionKeepsItsMeaning` and `TestTheStatusNamesAStoredCommentUntilItIsRemoved`.

## Cost

A file that has real comments inside expressions must move them out before it is applied again.
