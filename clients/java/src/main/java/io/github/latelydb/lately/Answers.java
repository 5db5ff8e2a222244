package io.github.latelydb.lately;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * The values that a call asked for, by name.
 *
 * <p>A value is empty if the event lacks its key or member, for the extreme of nothing, and for what was never seen.
 * Asking for one throws {@link NoSuchElementException} if the check has no value of that name,
 * {@link ClassCastException} if it is of another type, and {@link LatelyException} if a partial check could not answer
 * it.
 */
public class Answers {
    private final JsonNode values;
    private final Lists lists;
    private final Map<String, String> incomplete;
    private final Map<String, Failure> failures;
    private final boolean trusted;
    private final Map<String, String> doubts;
    private final Map<String, Cause> causes;
    private final Duration staleness;
    private final boolean byQuorum;
    private final boolean mayMissConcurrent;
    private final boolean refusingWrites;
    private final Optional<Duration> streamLag;
    private final Optional<Result> result;
    private final Map<String, Explanation> explain;

    Answers(JsonNode reply, Lists lists, Optional<Result> result) {
        this.lists = lists;
        this.values = reply.required("values");
        this.incomplete = Json.members(reply.required("incomplete"), JsonNode::asText);
        this.failures = Json.members(reply.path("errors"), Json::failure);
        this.trusted = reply.path("trusted").asBoolean();
        this.doubts = Json.members(reply.path("doubts"), JsonNode::asText);
        this.causes = Json.members(reply.path("causes"), Json::cause);
        this.staleness = Duration.ofMillis(reply.path("staleness_ms").asLong());
        this.byQuorum = reply.path("role").asText().equals("quorum");
        this.mayMissConcurrent = reply.path("may_miss_concurrent").asBoolean();
        this.refusingWrites = reply.path("refusing_writes").asBoolean();
        this.streamLag = Optional.ofNullable(reply.get("stream_lag_ms")).map(lag -> Duration.ofMillis(lag.asLong()));
        this.result = result;
        this.explain = reply.has("explain") ? Json.members(reply.get("explain"), Json::explanation) : Map.of();
    }

    /** Returns a count, the size of a set, 1 or 0 for a member, or the total of an int field. */
    public OptionalLong getLong(String name) {
        return value(name, value -> value.isIntegralNumber() && value.canConvertToLong(), "a long: use getDecimal")
                .map(value -> OptionalLong.of(value.longValue()))
                .orElse(OptionalLong.empty());
    }

    /** Returns any number exactly, such as the total of a decimal or float field. */
    public Optional<BigDecimal> getDecimal(String name) {
        return value(name, JsonNode::isNumber, "a number").map(JsonNode::decimalValue);
    }

    /** Returns the value of a condition, which is empty if its inputs leave it open. */
    public Optional<Boolean> getBoolean(String name) {
        return value(name, JsonNode::isBoolean, "a boolean").map(JsonNode::booleanValue);
    }

    /** Returns the value of an expression that gives a string, such as a reason. */
    public Optional<String> getString(String name) {
        return value(name, value -> value.has("string"), "a string").map(value -> value.get("string").asText());
    }

    /** Returns when something was seen. */
    public Optional<Instant> getTime(String name) {
        return value(name, JsonNode::isTextual, "a time").map(value -> Instant.parse(value.asText()));
    }

    /** Returns a sequence's items, newest first. */
    public Optional<List<Item>> getItems(String name) {
        return value(name, Lists::isList, "a sequence").map(lists::items);
    }

    /** Returns the reason for each value that may be inexact. */
    public Map<String, String> incomplete() {
        return incomplete;
    }

    /** Returns the values that a partial check could not answer. */
    public Map<String, Failure> failures() {
        return failures;
    }

    /** Returns whether every value was answered, is complete, and has no flag. */
    public boolean trusted() {
        return trusted;
    }

    /** Returns the reason for each value that keeps the answers from being trusted. */
    public Map<String, String> doubts() {
        return doubts;
    }

    /** Returns the code, the source and the period of each doubt. */
    public Map<String, Cause> causes() {
        return causes;
    }

    /** Returns how far behind any value may be. It is zero unless secondaries answered. */
    public Duration staleness() {
        return staleness;
    }

    /** Returns whether a majority of some shard's copies answered in place of its primary. */
    public boolean byQuorum() {
        return byQuorum;
    }

    /** Returns whether the values may lack attempts that raced with this check, because a primary has just failed. */
    public boolean mayMissConcurrent() {
        return mayMissConcurrent;
    }

    /** Returns whether a shard that answered is turning events away, so that its counts may lack some. */
    public boolean refusingWrites() {
        return refusingWrites;
    }

    /** Returns how far behind the slowest stream is, if the cluster consumes any. */
    public Optional<Duration> streamLag() {
        return streamLag;
    }

    /** Returns what became of the event, if it was to be saved. */
    public Optional<Result> result() {
        return result;
    }

    /** With {@link CheckOption#EXPLAIN} or from ask, returns where each value came from, if a node was asked for it. */
    public Map<String, Explanation> explain() {
        return explain;
    }

    private Optional<JsonNode> value(String name, Predicate<JsonNode> hasType, String type) {
        if (failures.containsKey(name)) {
            throw new LatelyException(failures.get(name), List.of());
        }
        JsonNode value = values.get(name);
        if (value == null) {
            throw new NoSuchElementException("the check has no value " + name);
        }
        if (value.isNull()) {
            return Optional.empty();
        }
        if (!hasType.test(value)) {
            throw new ClassCastException(name + " is not " + type);
        }
        return Optional.of(value);
    }

    @Override
    public String toString() {
        return values.toString();
    }
}
