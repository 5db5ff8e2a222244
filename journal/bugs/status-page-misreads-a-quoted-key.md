# The status page answers a quoted key for another entity

State: fixed

Found by an independent tester.

**How it shows.** With cards `"c1"` and `c1`, typing the first gives the answer for the second.

**Cause.** The question box reads the key as JSON.

**Fix.** Both boxes take text as it is typed. A key that an input field can't hold is written as a JSON string after `json:`, which a click on a hot key does by itself. Typed text that is also how the page shows another key is refused, with both spellings.

**Test.** `TestThePageAsksAboutAQuotedKeyAsTyped` in `internal/proof/e2e`.

**Cost.** A quoted key that is copied from the page needs `json:` in front.
