openapi: 3.0.3
info:
  title: Lately
  version: "1"
  description: >
    Save events, and ask windowed questions about one entity. Every node serves these calls, and a gateway all but two.
    An option of a request that is null counts as left out, except for `member`.
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []
  - {}

paths:
  /v1/events:
    post:
      operationId: record
      summary: Save events
      description: Needs the write right. One bad event doesn't stop the others.
      parameters: [{$ref: "#/components/parameters/Forward"}, {$ref: "#/components/parameters/RequestID"}, {$ref: "#/components/parameters/Store"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [events]
              properties:
                events: {$ref: "#/components/schemas/Events"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200": {$ref: "#/components/responses/AllSaved"}
        "422": {$ref: "#/components/responses/SomeRejected"}
        "503": {$ref: "#/components/responses/SomeUnknown"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/check:
    post:
      operationId: check
      summary: Ask questions, and save an event if there is one
      description: Needs the read right, and to save an event the write right too.
      parameters: [{$ref: "#/components/parameters/Forward"}, {$ref: "#/components/parameters/Numbers"}, {$ref: "#/components/parameters/Lists"}, {$ref: "#/components/parameters/RequestID"}, {$ref: "#/components/parameters/Store"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [questions]
              properties:
                questions: {type: array, maxItems: 256, items: {$ref: "#/components/schemas/Question"}}
                event: {$ref: "#/components/schemas/CheckEvent"}
                save: {$ref: "#/components/schemas/Save"}
                read: {$ref: "#/components/schemas/Read"}
                partial: {$ref: "#/components/schemas/Partial"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200":
          description: The answers, in the order of the questions.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answers"}}}
        "503":
          description: The check failed, or its event is unknown. With save after, such an event may have answers beside it.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/Failure"}, {$ref: "#/components/schemas/Answers"}]}
        default: {$ref: "#/components/responses/Failure"}

  /v1/checks/{name}:
    post:
      operationId: namedCheck
      summary: Ask the questions that the schema defines under a name, about the keys of an event
      description: Needs the read right, and to save the event the write right too.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: "#/components/parameters/Forward"}
        - {$ref: "#/components/parameters/Numbers"}
        - {$ref: "#/components/parameters/Lists"}
        - {$ref: "#/components/parameters/RequestID"}
        - {$ref: "#/components/parameters/Store"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [event]
              properties:
                event: {$ref: "#/components/schemas/CheckEvent"}
                save: {$ref: "#/components/schemas/Save"}
                read: {$ref: "#/components/schemas/Read"}
                partial: {$ref: "#/components/schemas/Partial"}
                explain: {type: boolean, description: The reply also says where each value came from.}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200":
          description: The check's values.
          content: {application/json: {schema: {$ref: "#/components/schemas/Values"}}}
        "503":
          description: The check failed, or its event is unknown. With save after, such an event may have values beside it.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/Failure"}, {$ref: "#/components/schemas/Values"}]}
        default: {$ref: "#/components/responses/Failure"}

  /v1/batch:
    post:
      operationId: checkBatch
      summary: Run a named check for each of many events, and save none
      description: Needs the read right. An invalid event fails the whole call.
      parameters: [{$ref: "#/components/parameters/Forward"}, {$ref: "#/components/parameters/Numbers"}, {$ref: "#/components/parameters/Lists"}, {$ref: "#/components/parameters/RequestID"}, {$ref: "#/components/parameters/Store"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [check, events]
              properties:
                check: {type: string, description: The name of a check in the schema.}
                events: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/CheckEvent"}}
                read: {$ref: "#/components/schemas/Read"}
                partial: {$ref: "#/components/schemas/Partial"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200":
          description: The values for each event, in their order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [results, trusted]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/Values"}}
                  trusted: {type: boolean, description: Every result is.}
        default: {$ref: "#/components/responses/Failure"}

  /v1/import:
    post:
      operationId: import
      summary: Load a chunk of history
      description: Needs the admin right. A chunk that is sent again, however much later, counts once.
      parameters: [{$ref: "#/components/parameters/Forward"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [job, chunk, events]
              properties:
                job: {type: string, minLength: 1}
                chunk: {type: integer, format: int64, minimum: 0}
                events: {$ref: "#/components/schemas/Events"}
                before: {$ref: "#/components/schemas/Time"}
                only: {$ref: "#/components/schemas/ObjectNames"}
                disjoint: {type: boolean, description: The caller states that no event of the chunk came before by another chunk or path.}
                unique_ids: {type: boolean, description: "With `disjoint` or `only`, the caller states that no ID repeats, and none is remembered. Otherwise it has no effect."}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200": {$ref: "#/components/responses/AllSaved"}
        "422": {$ref: "#/components/responses/SomeRejected"}
        "503": {$ref: "#/components/responses/SomeUnknown"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/filled:
    post:
      operationId: markFilled
      summary: Say that an import has filled new objects from a time on
      description: Needs the admin right. Windows that start at or after `since`, or without it all windows, are then complete.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [objects]
              properties:
                objects: {$ref: "#/components/schemas/ObjectNames"}
                since: {$ref: "#/components/schemas/Time"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/erase:
    post:
      operationId: erase
      summary: Erase an entity
      description: >-
        Needs the admin right. It is as durable as a write, and also removes the key from other entities. That may search
        every shard, and the call then waits up to 70 seconds for the erasure's time to pass, so the default timeout is 5 minutes.
        Each call is a new request, whose time is just past every saved event.
      parameters: [{$ref: "#/components/parameters/Forward"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [entity, key]
              properties:
                entity: {type: string}
                key: {$ref: "#/components/schemas/Key"}
                timeout_ms: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/locate:
    get:
      operationId: locate
      summary: Find the nodes that hold an entity
      description: Needs the read right.
      parameters:
        - {name: entity, in: query, required: true, schema: {type: string}}
        - name: key
          in: query
          required: true
          description: Given once for each field of the key.
          schema: {type: array, items: {type: string}}
      responses:
        "200":
          description: The entity's shard and its copies.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [shard, epoch, primary, secondaries]
                properties:
                  shard: {type: integer}
                  epoch: {type: integer, format: int64}
                  primary: {type: string}
                  secondaries: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/token:
    get:
      operationId: describeToken
      summary: The name and rights of the caller's token
      description: Needs any right. A gateway doesn't serve it.
      responses:
        "200":
          description: Without TLS, the name is "(none)" and the caller has every right.
          content:
            application/json:
              schema:
                type: object
                required: [name, rights]
                properties:
                  name: {type: string}
                  rights: {type: array, items: {type: string, enum: [admin, extend, read, stream, write]}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/schema:
    get:
      operationId: schema
      summary: The cluster's schema, as JSON
      description: Needs any right. A gateway doesn't serve it.
      parameters:
        - {name: version, in: query, description: "An earlier version, which fails with not_found if the cluster no longer has it.", schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: Entities and objects refer to fields by their IDs, and durations are in milliseconds.
          content:
            application/json:
              schema:
                type: object
                required: [version, fields, entities]
                properties:
                  version: {type: integer, description: Rises with each change.}
                  fields: {type: array, items: {type: object}}
                  entities: {type: array, items: {type: object}}
                  checks: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Failure"}

  /healthz:
    get:
      operationId: health
      summary: Whether the process lives
      security: []
      responses:
        "200": {description: It does.}

  /readyz:
    get:
      operationId: ready
      summary: Whether all of the node's copies have caught up, and it has its primaries back
      security: []
      responses:
        "200": {description: They have.}
        "503": {description: Not yet.}

  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      responses:
        "200": {description: The Prometheus text format.}
        default: {$ref: "#/components/responses/Failure"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Needed by a cluster that runs with TLS.}

  parameters:
    Forward:
      name: Lately-Forward
      in: header
      description: With `no`, the node uses only its own copies, or fails with `not_primary`.
      schema: {type: string, enum: ["yes", "no"]}
    Numbers:
      name: Lately-Numbers
      in: header
      description: With `typed`, a whole decimal or float is written `100.0`, so that a parser gives all of a field's values one type. A named check's value that is a string is then written as an object, so that it can't pass for a time.
      schema: {type: string, enum: [typed]}
    Lists:
      name: Lately-Lists
      in: header
      description: With `columns`, a reply with a list of over 64 items may be `application/vnd.lately.columns`, which docs/http-api.md describes.
      schema: {type: string, enum: [columns]}
    Store:
      name: Lately-Store
      in: header
      description: On any data call, as an earlier reply gave it. Any other cluster, also a restore of that one, fails with `unavailable`.
      schema: {type: string}
    RequestID:
      name: X-Request-ID
      in: header
      description: On any call. The reply has the same header, and the log of slow and failed calls has its first 128 bytes.
      schema: {type: string}

  responses:
    AllSaved:
      description: Every event is saved or a duplicate.
      content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
    SomeRejected:
      description: Some events are rejected, and none is unknown.
      content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
    SomeUnknown:
      description: Some events are unknown, or there is no cluster to take the request. Send them again with the same IDs.
      content:
        application/json:
          schema: {anyOf: [{$ref: "#/components/schemas/Results"}, {$ref: "#/components/schemas/Failure"}]}
    Done:
      description: It is durable.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [status]
            properties:
              status: {type: string, enum: [erased, not_found, filled]}
              found: {type: boolean, description: "Whether this erasure or an earlier one has found the key. If not, the status is not_found: check its spelling. It is recorded as erased even so."}
              as_of: {type: string, description: "An erasure's time, in RFC 3339. The key's events up to it are erased, and later ones count. Repeating the erasure after a restore needs it."}
              reach: {type: string, deprecated: true, description: "The same as as_of."}
    Failure:
      description: >
        400 invalid, 401 unauthenticated, 403 forbidden, 404 not_found, 413 too_large, 422 overflow or a check's rejected event,
        429 overloaded or hot_key, 503 unavailable, not_primary, too_stale or a check's unknown event.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}

  # Generators of clients misread a reply that has a oneOf. So where a reply has several forms, its type is left open, and x-one-of lists the forms.
  schemas:
    Time:
      description: RFC 3339 with an offset, or Unix milliseconds. Kept to the millisecond, rounded down.
      oneOf: [{type: string}, {type: number, format: double}]
    Timeout:
      type: integer
      minimum: 1
      description: Bounds the wait, in milliseconds. By default 2000; for an import and for filled, 30000; for an erasure, 300000, which is also the most that counts.
    Scalar:
      description: A string may have 1,024 bytes of UTF-8, which can be fewer characters. Generated clients round numbers, so send a key of over 15 digits as a string.
      oneOf: [{type: string, minLength: 1, maxLength: 1024}, {type: number, format: double}, {type: boolean}]
    Key:
      description: A list for a key of several fields.
      oneOf:
        - {$ref: "#/components/schemas/Scalar"}
        - {type: array, minItems: 1, maxItems: 8, items: {$ref: "#/components/schemas/Scalar"}}
    ObjectNames:
      type: array
      minItems: 1
      items: {type: string, example: card.merchants}

    Event:
      type: object
      description: Its other members are the schema's fields. null and "" are absent; undeclared ones are ignored.
      required: [id, time]
      properties:
        id: {$ref: "#/components/schemas/Scalar"}
        time: {$ref: "#/components/schemas/Time"}
      additionalProperties: {nullable: true}
      example: {id: e1, time: "2027-01-05T10:00:00.250Z", type: payment, amount: 1299, card_id: c1}
    Events:
      type: array
      maxItems: 10000
      items: {$ref: "#/components/schemas/Event"}
    Result:
      type: object
      additionalProperties: false
      required: [id, status]
      properties:
        id: {type: string}
        status:
          type: string
          enum: [saved, duplicate, pending, rejected, unknown]
          description: Only a check with save after gives pending. Its primaries have taken the event, which is not yet durable.
        error: {$ref: "#/components/schemas/Error"}
        saved_for: {type: array, items: {type: string}, description: The entity types that do hold a rejected event.}
        may_count: {type: boolean, description: "A rejected event may count all the same, by an earlier try or for another entity. Left out when false."}
        too_long: {type: array, items: {type: string}, description: "The fields of a check's event whose strings are over 1,024 bytes."}
        not_saved_for: {type: array, items: {type: string}, description: "The entities and objects that need those fields, and so go without the event."}
    Results:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        error: {$ref: "#/components/schemas/Error"}

    CheckEvent:
      type: object
      description: An Event. It needs its id and time only if it is to be saved.
      additionalProperties: {nullable: true}
    Save:
      type: string
      enum: [first, after, "no"]
      description: >
        By default first, so that the event is durable and the answers include it. With after, the answers count it and the
        events that race with it, and don't wait for the disk. With no, it only supplies a named check's keys.
    Read:
      type: string
      enum: [primary, primary_only, any_fresh, secondary]
      description: >
        By default primary. With primary_only, no other copy stands in. With any_fresh, other copies answer for a slow
        primary even with save after. A secondary is at most 2 s behind, and can't go with an event that is saved.
    Partial:
      type: boolean
      description: A question that is invalid or can't be answered gets an error of its own, and the others are answered.
    Trusted:
      type: boolean
      description: Every value was answered and is complete, and none has `may_miss_concurrent` or `refusing_writes`.
    Doubts:
      type: object
      description: Present unless the reply is trusted. It has a reason for each value that isn't, by the value's name or the question's index.
      additionalProperties: {type: string}
    Causes:
      type: object
      description: Present with `doubts`, and has the same members. docs/gaps.md has each code's cause and cure. A later release may add codes.
      additionalProperties:
        type: object
        additionalProperties: false
        required: [code, source]
        properties:
          code: {type: string, minLength: 1}
          source: {type: string, description: "A stream's name, an object such as `card.spend`, a shard such as `shard 7`, or `check`."}
          from: {type: string, format: date-time, description: "The start of the period that is in doubt, unless that is open."}
          until: {type: string, format: date-time, description: "Its end, unless that is open."}
    Answers:
      type: object
      additionalProperties: false
      required: [answers, trusted]
      properties:
        trusted: {$ref: "#/components/schemas/Trusted"}
        doubts: {$ref: "#/components/schemas/Doubts"}
        causes: {$ref: "#/components/schemas/Causes"}
        answers: {type: array, items: {$ref: "#/components/schemas/Answer"}}
        result: {$ref: "#/components/schemas/Result"}
        error: {$ref: "#/components/schemas/Error"}
    Values:
      type: object
      additionalProperties: false
      required: [values, incomplete, trusted, schema_version, at]
      properties:
        trusted: {$ref: "#/components/schemas/Trusted"}
        doubts: {$ref: "#/components/schemas/Doubts"}
        causes: {$ref: "#/components/schemas/Causes"}
        values:
          type: object
          description: Null where the event lacks the key or member, for the extreme of nothing, for what was never seen, and where an expression is null.
          additionalProperties:
            nullable: true
            x-one-of:
              - {type: number}
              - {type: boolean}
              - {type: string, description: "A time in RFC 3339, or the string that an expression gives."}
              - {type: object, additionalProperties: false, required: [string], properties: {string: {type: string}}, description: "Such a string, with Lately-Numbers."}
              - {type: array, items: {$ref: "#/components/schemas/Item"}}
        incomplete: {type: object, description: Why each value that isn't complete is not., additionalProperties: {type: string}}
        errors:
          type: object
          description: In a partial check, the values that could not be answered. They are not in `values`.
          additionalProperties: {$ref: "#/components/schemas/Error"}
        schema_version: {type: integer, description: The version whose definition of the check was used.}
        at: {type: string, format: date-time, description: The cluster's clock when it answered.}
        staleness_ms: {type: integer, minimum: 1, maximum: 2000, description: The most of any secondary that answered.}
        stream_lag_ms: {type: integer, format: int64, description: How far behind the slowest stream is. Present if the cluster consumes one.}
        refusing_writes: {type: boolean, description: Present while any shard that answered is turning events away.}
        may_miss_concurrent: {type: boolean, description: Present if any value may lack attempts that raced with this check.}
        role: {type: string, enum: [quorum], description: Present if other copies answered in place of any primary.}
        shadow:
          description: The check's shadow values, if it has any. They are in no other member, and may have `errors` even if the check isn't partial.
          allOf: [{$ref: "#/components/schemas/Values"}]
        explain:
          type: object
          description: Present if the request asked for it. It leaves out the values for which no node was asked, and those in `errors`.
          additionalProperties: {$ref: "#/components/schemas/Explanation"}
        result: {$ref: "#/components/schemas/Result"}
        error: {$ref: "#/components/schemas/Error"}
    Explanation:
      type: object
      additionalProperties: false
      required: [from, served, took_ms]
      properties:
        from: {type: string, format: date-time, description: The value covers exactly the saved events from this time on.}
        until: {type: string, format: date-time, description: "Where the window ends, if the value is defined with ago."}
        served: {$ref: "#/components/schemas/Served"}
        took_ms: {type: number, format: double, minimum: 0, description: From the start of the check until this value's answer reached the node or gateway that took the call.}
    Question:
      type: object
      additionalProperties: false
      required: [entity, key]
      properties:
        entity: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        object: {type: string, description: Left out only when `seen` asks about the entity itself.}
        window: {type: string, example: 1h30m}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        ago: {type: string, example: 7d, description: "Instead of until: how long ago the window of a counter or sequence ended."}
        last: {type: integer, minimum: 1, description: "How many items of a sequence, by default all; or how many of a set's listed members."}
        skip: {type: integer, minimum: 0, description: How many of a sequence's newest items to leave out.}
        member: {$ref: "#/components/schemas/Scalar"}
        seen: {type: string, enum: [first, last]}
        exclude_event: {type: boolean, description: Leaves the check's own event out of the answer.}
    Answer:
      type: object
      description: Has one of value, items and time; or, in a partial check, only an error.
      additionalProperties: false
      properties:
        value: {type: number, format: double, nullable: true, description: "Null for a statistic of too few events. An int or a decimal is exact, and may have more digits than a double."}
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
        time: {type: string, format: date-time, nullable: true, description: Null if it was never seen.}
        from: {type: string, format: date-time}
        until: {type: string, format: date-time, description: "Where the window ends, if the question has until or ago."}
        complete: {type: boolean}
        reason: {type: string, description: Why it is not complete.}
        served: {$ref: "#/components/schemas/Served"}
        error: {$ref: "#/components/schemas/Error"}
      x-one-of:
        - required: [value, from, complete, served]
        - required: [items, from, complete, served]
        - required: [time, from, complete, served]
        - required: [error]
    Item:
      type: object
      required: [time]
      properties:
        time: {type: string, format: date-time}
      additionalProperties:
        x-one-of: [{$ref: "#/components/schemas/Scalar"}]
    Served:
      type: object
      additionalProperties: false
      required: [role, node, shard, epoch, position, staleness_ms]
      properties:
        role: {type: string, enum: [primary, secondary, quorum]}
        node: {type: string}
        shard: {type: integer}
        epoch: {type: integer, format: int64}
        position: {type: integer, format: int64, description: "0 if the check saved first, and excluded its event from a question about this entity."}
        staleness_ms: {type: integer, minimum: 0, maximum: 2000}
        stream_lag_ms: {type: integer, format: int64, description: How far behind the slowest stream is on this shard. Present if the cluster consumes one.}
        refusing_writes: {type: boolean, description: Present while the shard is turning events away.}
        may_miss_concurrent: {type: boolean, description: Present if the answer may lack attempts that raced with its check.}

    Error:
      type: object
      additionalProperties: false
      required: [code, message, retryable]
      properties:
        code:
          type: string
          enum: [invalid, unauthenticated, forbidden, not_found, too_large, overflow, too_late, too_early, id_conflict,
                 erased, hot_key, overloaded, unavailable, not_primary, too_stale]
        message: {type: string, minLength: 1}
        retryable: {type: boolean}
        entities:
          description: With hot_key, the types of the check's entities whose keys are hot.
          type: array
          items: {type: string}
    Failure:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
        result: {$ref: "#/components/schemas/Result"}
