# An empty member gets the size of the whole set

State: fixed

Found by an independent tester.

**How it shows.** In Go and `lately ask`, asking whether an account knows the device `""` gave 1, complete, since it had one other device. HTTP refuses the question.

**Cause.** `StringValue("")` is the zero `Value`, which means no member.

**Fix.** The Go client's `StringValue("")` is still absent, but differs from the zero `Value`, and `CheckOptions` refuses it as a member. `lately ask` refuses `--member ""`.

**Test.** `TestAnEmptyMemberIsNotTheWholeSet` and `TestAskRefusesAnEmptyMember` in `internal/proof/e2e`.

**Cost.** `StringValue("") == Value{}` is false. `IsAbsent` is true of both.
