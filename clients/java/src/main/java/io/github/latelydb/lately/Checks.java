package io.github.latelydb.lately;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The calls that ask questions. */
final class Checks {
    private Checks() {}

    /** Asks questions, and perhaps saves an event. */
    private abstract static class Asking<T extends Answers> extends Call<T> {
        final Map<String, Object> request;
        private T answers;

        Asking(String path, Optional<Event> event, List<CheckOption> options) {
            super(path, options.contains(CheckOption.NO_SAVE) ? List.of() : event.stream().toList());
            request = CheckOption.members(options);
            event.ifPresent(given -> request.put("event", given.members()));
        }

        abstract T parse(JsonNode reply, Optional<Result> result);

        @Override
        Map<String, Object> members(int[] events) {
            return request;
        }

        @Override
        void read(int[] events, JsonNode reply) {
            if (!results.isEmpty() && (failure == null || reply.has("result"))) {
                settle(0, reply.required("result"));
            }
            // SAVE_AFTER gives them even if the event is unknown, and doesn't wait for it.
            if (reply.has("values") || reply.has("answers")) {
                failure = null;
            }
            if (failure == null) {
                answers = parse(reply, besideAnswers().stream().findFirst());
            }
        }

        @Override
        boolean isWhole() {
            return super.isWhole() && answers.failures().isEmpty();
        }

        @Override
        boolean isStale() {
            return failure == null && hasStaleValue(answers);
        }

        @Override
        T value() {
            return answers;
        }
    }

    /** Runs a named check. */
    static final class Named extends Asking<CheckResult> {
        Named(String name, Event event, List<CheckOption> options) {
            super(
                    "/v1/checks/" + URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20"),
                    Optional.of(event),
                    options);
        }

        @Override
        CheckResult parse(JsonNode reply, Optional<Result> result) {
            return new CheckResult(reply, lists, result);
        }
    }

    /** Asks the caller's own questions. */
    static final class Plain extends Asking<Answers> {
        private final List<String> names;

        Plain(Map<String, Question> questions, Optional<Event> event, List<CheckOption> options) {
            super("/v1/check", event, options);
            if (questions.isEmpty()) {
                throw new IllegalArgumentException("there are no questions");
            }
            names = List.copyOf(questions.keySet());
            request.remove("explain"); // every answer comes with its explanation
            request.put("questions", names.stream().map(name -> questions.get(name).options()).toList());
        }

        /** Gives the answers their names, in the form of a named check's reply. */
        @Override
        Answers parse(JsonNode reply, Optional<Result> result) {
            ObjectNode named = Json.MAPPER.createObjectNode().put("trusted", reply.path("trusted").asBoolean());
            ObjectNode values = named.putObject("values");
            ObjectNode incomplete = named.putObject("incomplete");
            ObjectNode errors = named.putObject("errors");
            ObjectNode doubts = named.putObject("doubts");
            ObjectNode causes = named.putObject("causes");
            ObjectNode explain = named.putObject("explain");
            for (int i = 0; i < names.size(); i++) {
                String name = names.get(i);
                ObjectNode answer = reply.required("answers").required(i).require();
                Optional.ofNullable(reply.path("doubts").get(String.valueOf(i))).ifPresent(d -> doubts.set(name, d));
                Optional.ofNullable(reply.path("causes").get(String.valueOf(i))).ifPresent(c -> causes.set(name, c));
                if (answer.has("error")) {
                    errors.set(name, answer.get("error"));
                    continue;
                }
                String kind = answer.has("items") ? "items" : answer.has("time") ? "time" : "value";
                values.set(name, answer.required(kind));
                if (!answer.required("complete").asBoolean()) {
                    incomplete.set(name, answer.required("reason"));
                }
                explain.set(name, answer.put("took_ms", 0));
                addFlags(named, answer.required("served"));
            }
            return new Answers(named, lists, result);
        }

        private static void addFlags(ObjectNode named, JsonNode served) {
            for (String flag : List.of("staleness_ms", "stream_lag_ms", "may_miss_concurrent", "refusing_writes")) {
                if (served.path(flag).asLong() > named.path(flag).asLong()) { // true counts as 1
                    named.set(flag, served.get(flag));
                }
            }
            if (served.required("role").asText().equals("quorum")) {
                named.put("role", "quorum");
            }
        }
    }

    /** Runs a named check for each of many events, and saves none. */
    static final class Batch extends Call<List<CheckResult>> {
        private final Map<String, Object> request;
        private final int size;
        private List<CheckResult> checked;

        Batch(String name, List<Event> events, List<CheckOption> options) {
            super("/v1/batch", List.of());
            request = CheckOption.members(options);
            request.remove("save", "no");
            request.putAll(Map.of("check", name, "events", events.stream().map(Event::members).toList()));
            size = events.size();
        }

        @Override
        void read(int[] events, JsonNode reply) {
            if (failure == null) {
                checked = IntStream.range(0, size)
                        .mapToObj(i -> new CheckResult(reply.required("results").required(i), lists, Optional.empty()))
                        .toList();
            }
        }

        @Override
        Map<String, Object> members(int[] events) {
            return request;
        }

        @Override
        boolean isWhole() {
            return super.isWhole() && checked.stream().allMatch(one -> one.failures().isEmpty());
        }

        @Override
        boolean isStale() {
            return failure == null && checked.stream().anyMatch(Checks::hasStaleValue);
        }

        @Override
        List<CheckResult> value() {
            return checked;
        }
    }

    private static boolean hasStaleValue(Answers answers) {
        return answers.failures().values().stream().anyMatch(failure -> failure.code().equals("too_stale"));
    }
}
