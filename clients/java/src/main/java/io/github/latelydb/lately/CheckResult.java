package io.github.latelydb.lately;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Optional;

/** The values of a named check. */
public final class CheckResult extends Answers {
    private final long schemaVersion;
    private final Instant at;
    private final Optional<Answers> shadow;

    CheckResult(JsonNode reply, Lists lists, Optional<Result> result) {
        super(reply, lists, result);
        this.schemaVersion = reply.required("schema_version").asLong();
        this.at = Instant.parse(reply.required("at").asText());
        this.shadow = Optional.ofNullable(reply.get("shadow")).map(part -> new Answers(part, lists, Optional.empty()));
    }

    /** Returns the values that the schema marks as shadow, if any. Their doubts and failures are theirs alone. */
    public Optional<Answers> shadow() {
        return shadow;
    }

    /** Returns the version of the schema whose definition of the check was used. */
    public long schemaVersion() {
        return schemaVersion;
    }

    /** Returns the cluster's clock when it answered. */
    public Instant at() {
        return at;
    }
}
