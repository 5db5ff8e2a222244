# A gateway behind a port mapping is ready, and fails every check

State: fixed

Found by an independent tester.

**How it showed.** With the nodes reachable only at mapped ports, `/readyz` was 200 while each check timed out, and an import showed 0% for 45 s.

**Cause.** Both tested only the addresses that they were given. Reads and writes go to the advertised ones.

**Fix.** Readiness, and commands such as `import`, need a node at its advertised address. A call that times out while dialing names that address, and an import notes each node that it cannot connect to. See [the design](../dead-connections.md).

**Tests.** `TestCallersBehindAPortMappingNameTheAdvertisedAddress` and `TestAnImportThatWaitsNamesTheNodeThatItCannotReach` in `internal/daemon/httpapi`, and `TestAnErrorNamesTheAddressThatCannotBeReached` in `internal/transport`.
