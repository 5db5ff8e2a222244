package io.github.latelydb.lately;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Reads the parts of a reply. A part that is malformed throws IllegalArgumentException. */
final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .setNodeFactory(JsonNodeFactory.withExactBigDecimals(true)); // or 100.0 would be printed as 1E+2

    private Json() {}

    static Failure failure(JsonNode error) {
        return new Failure(
                error.required("code").asText(),
                error.required("message").asText(),
                error.required("retryable").asBoolean(),
                names(error.path("entities")));
    }

    static Result result(JsonNode result, boolean triedBefore) {
        var status = Result.Status.valueOf(result.required("status").asText().toUpperCase(Locale.ROOT));
        return new Result(
                result.required("id").asText(),
                status,
                result.has("error") ? failure(result.get("error")) : null,
                names(result.path("saved_for")),
                result.path("may_count").asBoolean() || status == Result.Status.REJECTED && triedBefore,
                names(result.path("too_long")),
                names(result.path("not_saved_for")));
    }

    private static List<String> names(JsonNode array) {
        var names = new ArrayList<String>();
        array.forEach(name -> names.add(name.asText()));
        return List.copyOf(names);
    }

    static Cause cause(JsonNode cause) {
        return new Cause(
                cause.required("code").asText(),
                cause.required("source").asText(),
                optionalTime(cause, "from"),
                optionalTime(cause, "until"));
    }

    private static Optional<Instant> optionalTime(JsonNode object, String name) {
        return Optional.ofNullable(object.get(name)).map(time -> Instant.parse(time.asText()));
    }

    static Explanation explanation(JsonNode explanation) {
        JsonNode served = explanation.required("served");
        return new Explanation(
                Instant.parse(explanation.required("from").asText()),
                optionalTime(explanation, "until"),
                new Explanation.Served(
                        served.required("role").asText(),
                        served.required("node").asText(),
                        served.required("shard").asInt(),
                        served.required("epoch").asLong(),
                        served.required("position").asLong(),
                        Duration.ofMillis(served.required("staleness_ms").asLong()),
                        served.path("may_miss_concurrent").asBoolean(),
                        served.path("refusing_writes").asBoolean()),
                Duration.ofNanos(Math.round(explanation.required("took_ms").asDouble() * 1e6)));
    }

    static Item item(JsonNode item) {
        Map<String, Object> fields = members(item, Json::scalar);
        return new Item(Instant.parse((String) fields.remove("time")), fields);
    }

    static <T> Map<String, T> members(JsonNode object, Function<JsonNode, T> read) {
        var members = new LinkedHashMap<String, T>();
        object.fields().forEachRemaining(member -> members.put(member.getKey(), read.apply(member.getValue())));
        return members;
    }

    private static Object scalar(JsonNode value) {
        if (value.isIntegralNumber() && value.canConvertToLong()) {
            return value.longValue();
        }
        if (value.isNumber()) {
            return value.decimalValue();
        }
        return value.isBoolean() ? value.booleanValue() : value.asText();
    }
}
