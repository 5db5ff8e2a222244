# An empty member gets the size of the whole set

State: open

Found by an independent tester.

**How it shows.** In Go and `lately ask`, asking whether an account knows the device `""` gave 1, complete, since it had one other device. HTTP refuses the question.

**Cause.** `StringValue("")` is the zero `Value`, which means no member.

**Lead for a fix,** untried. Tell the two apart, and refuse the empty one.

**Test.** `TestKnownAnEmptyMemberIsNotTheWholeSet` in `internal/proof/e2e`.
