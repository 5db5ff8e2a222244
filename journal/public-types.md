# The public package's types

**Decision.** The root package declares its own structs, each with the layout of a twin in `internal/wire/api`, and hands
values across by reinterpreting them. It holds no logic. A compile-time size check and a test keep the twins equal.

## The problem

Nineteen public types were aliases, so `go doc lately.Event` printed `type Event = api.Event` and no field. The codec and
the engine use those types, and the root package imports the codec, so the root can't simply own them.

## Options

Only the last was built. The others fell to reasoning.

| option | why not |
| --- | --- |
| Make `api` a public package, and keep the aliases | The fields are then documented in another package than the calls, beside helpers that are no user's business. |
| Declare the types in the root, and register the transport from a blank import | Every program needs a second import, or fails when it runs. |
| Copy between two sets of types | It allocates for each event's fields and each check's answers, which `Check.Into` exists to avoid. |
| Go's own conversions between identical structs | They don't reach through `[]Field` or `*Error`. `Config`, `Stats` and `Location` are flat, and do use them. |
| Generate the root's declarations | It needs a generator, and the comments for users would live in an internal package. |
| **Twins and one `unsafe` cast** | Chosen. A new field is written twice. |

A callback needed one more step. Its error has to become a `*lately.Error`, and a closure for that would be an allocation in
each call. A function converts to an interface for free, so the transport takes a `Receiver`.

## Measured

`go test -bench Async` through the public client against fake nodes in the same process, five alternating rounds on four
cores of a busy AMD EPYC virtual machine; medians.

| | before (9dbbff6) | after (9b1cdba) |
| --- | --- | --- |
| `RecordAsync` | 2.6 µs, 1 allocation | 2.5 µs, 1 allocation |
| `CheckAsync`, twelve questions | 17.2 µs, 21 allocations | 17.2 µs, 21 allocations |

The size check alone is not enough. The first field that anyone added, `Answer.Places`, fitted into padding and compiled. The
test named it.
