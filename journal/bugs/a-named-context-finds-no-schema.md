# A context in the registry's URL finds no schema, and a rate limit stops a stream

State: fixed

Found by an independent tester, with an imitation of Confluent's registry.

**How it showed.** With `/contexts/.eu` and subjects named after records, every record was a dead letter. With `/contexts/:.:`, the registry could give another context's schema. And with 50 contexts and 75 requests a second, no record was ever read.

**Cause.** The consumer sent the topic's subject even when the URL named a context. The registry then looks only under that subject, and for the default context goes on to the others. The search for a rival context takes two requests for each,
and began again from the first after one refusal.

**Fix.** With a named context, the subject is that context alone. A request that gets a 429 is repeated by itself, for up to 90 s.

**Test.** `TestAContextInTheURLIsSearchedUnderEverySubjectAndNoOtherIs` and `TestASearchOfContextsOutlastsARateLimit` in `internal/ingest`.
