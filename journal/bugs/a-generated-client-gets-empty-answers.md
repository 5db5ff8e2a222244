# A client that was generated from the OpenAPI description got empty answers

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With openapi-generator 7.27's Python client, every answer's value was `None`, beside `trusted: true`. Items lost their fields, and a named check with a null raised after its event was saved.

**Cause.** Three schemas of replies had a `oneOf`. The generator drops the properties beside one, and can't make a null of one. Numbers had no `format`, which makes them `float32` in Go.

**Fix.** In a reply, a value with several forms has an open type, and the extension `x-one-of` lists the forms. Generators ignore it. The tests of the HTTP interface read it as `oneOf`, so they check every reply as strictly as before. Numbers are doubles.

**What failed.** Opening the types of requests too. The Python client then sent `"member": null` in every question, which is refused.

**What remains.** That client sends a numeric key as a float. Past 2^53 the node refuses that, and says to send text, as the description now does. Only the Python client has been run.

**Test.** `TestAClientGeneratedFromTheDescriptionReadsEveryFormOfValue` in `clients`.
