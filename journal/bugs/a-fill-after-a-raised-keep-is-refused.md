# A fill after a raised `keep` is refused under live traffic

State: fixed

Found by a judged fault test.

**How it showed.** A counter's `keep` went from 5 s to an hour while events flowed. An export from a few seconds later was refused, for lacking events of the last seconds.

**Cause.** A fill may compare a span with what it was at the schema change, but only if the span hadn't grown past that. A new object's last span ends at the change. After a raised `keep`, the times that the object lacks end inside a span, which live events go on extending.

**Fix.** Only the part of the span that the object lacks must lie in what was recorded at the change.

**Test.** `TestAFillAfterARaisedKeepIsNotHeldUpByLiveEvents`.
