package io.github.latelydb.lately;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One call through all of its tries: what each sends, and what the replies add up to. It does no I/O. */
abstract class Call<T> {
    private static final Failure UNATTRIBUTED = new Failure(
            "unavailable",
            "the event is saved, but a try went unanswered, and that may have saved it or an earlier call may have",
            true);

    private final String path;
    /** One for each event that is to be saved. */
    final List<Result> results = new ArrayList<>();
    /** Of the last try, or null if that succeeded. */
    Failure failure;
    /** Those that follow the last reply. */
    Lists lists;
    /** Header lines that each try adds to those of its connection. */
    String headers = "";
    private int tries;
    private T fallback;
    /** The events whose duplicate may be the work of another of the tries. */
    private final BitSet unattributed = new BitSet();

    Call(String path, List<Event> savedEvents) {
        this.path = path;
        savedEvents.forEach(event -> results.add(unknown(event.id(), null)));
    }

    /** What one try sends, and the index of each event that it is to save. */
    record Request(String path, String headers, byte[] body, int[] events) {}

    abstract Map<String, Object> members(int[] events);

    abstract void read(int[] events, JsonNode reply);

    abstract T value();

    /** Returns the next try's request. The node gets a little less time, so that its reason for giving up arrives. */
    Request request(long nanosLeft, String store) {
        tries++;
        int[] unknown = IntStream.range(0, results.size())
                .filter(index -> results.get(index).status() == Result.Status.UNKNOWN)
                .toArray();
        var members = new HashMap<>(members(unknown));
        members.put("timeout_ms", Math.max(1, Math.round(nanosLeft * 0.9 / 1e6)));
        String lines = store == null ? headers : headers + "Lately-Store: " + store + "\r\n";
        try {
            return new Request(path, lines, Json.MAPPER.writeValueAsBytes(members), unknown);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads the reply to a try. */
    void replied(String addr, Request request, Try.Reply reply) {
        int status = reply.status();
        byte[] body = reply.body();
        try {
            lists = new Lists(body);
            JsonNode members = Json.MAPPER.readTree(body, 0, lists.jsonBytes);
            failure = status == 200 ? null : Json.failure(members.required("error"));
            read(request.events(), members);
        } catch (IOException | IllegalArgumentException | DateTimeException e) { // such as a proxy's own page
            String start = new String(body, 0, Math.min(body.length, 100), StandardCharsets.UTF_8).strip();
            boolean retryable = status < 300 || status >= 500 || status == 429;
            lost(addr, new Try.Lost("HTTP " + status + " with " + start, retryable));
        }
    }

    /** Notes why a try got no reply. */
    void lost(String addr, Try.Lost lost) {
        failure = new Failure("unavailable", addr + ": " + lost.cause(), lost.retryable());
    }

    boolean isOver() {
        return failure == null || !failure.retryable();
    }

    /** Returns whether the last reply has all that was asked. A gateway answers a partial check with no cluster. */
    boolean isWhole() {
        return failure == null && results.stream().allMatch(Result::ok);
    }

    /** Returns whether the last reply lacks values because its node reached no fresh copy. Another node may. */
    boolean isStale() {
        return false;
    }

    /** Has the call return the last reply's value if its later tries fail. */
    void keepAsFallback() {
        fallback = value();
    }

    T outcome() {
        Failure cause = failure != null
                ? failure
                : results.stream()
                        .filter(r -> r.status() == Result.Status.REJECTED)
                        .map(Result::failure)
                        .findFirst()
                        .orElse(null);
        if (cause == null) {
            return value();
        }
        if (fallback != null) {
            return fallback;
        }
        results.replaceAll(r -> r.ok() || r.failure() != null ? r : unknown(r.id(), cause));
        throw new LatelyException(cause, reported());
    }

    /** Returns the results for the caller. An unattributed event is durable, so it doesn't fail the call. */
    List<Result> reported() {
        return withUnattributedAs(Result.Status.UNKNOWN, UNATTRIBUTED);
    }

    /** Returns the results of a check that has answers. An unattributed event may be this call's. */
    List<Result> besideAnswers() {
        return withUnattributedAs(Result.Status.SAVED, null);
    }

    private List<Result> withUnattributedAs(Result.Status status, Failure cause) {
        var reported = new ArrayList<>(results);
        unattributed.stream().forEach(index -> {
            Result r = results.get(index);
            reported.set(index, new Result(r.id(), status, cause, List.of(), false, r.tooLong(), r.notSavedFor()));
        });
        return List.copyOf(reported);
    }

    void settle(int index, JsonNode result) {
        Result.Status status = results.get(index).status();
        Result next = Json.result(result, tries > 1);
        boolean attributed = unattributed.get(index) && next.status() == Result.Status.SAVED;
        if (attributed || status == Result.Status.UNKNOWN || status == Result.Status.PENDING) {
            results.set(index, next);
            unattributed.set(index, next.status() == Result.Status.DUPLICATE && tries > 1);
        }
    }

    private static Result unknown(String id, Failure cause) {
        return new Result(id, Result.Status.UNKNOWN, cause, List.of(), false);
    }

    /** Saves events. Each try sends those that are still unknown. */
    static final class Save extends Call<List<Result>> {
        private final List<Event> events;

        Save(List<Event> events) {
            super("/v1/events", events);
            this.events = events;
        }

        @Override
        Map<String, Object> members(int[] sent) {
            return Map.of("events", IntStream.of(sent).mapToObj(index -> events.get(index).members()).toList());
        }

        @Override
        void read(int[] sent, JsonNode reply) {
            if (failure == null || reply.has("results")) {
                for (int i = 0; i < sent.length; i++) {
                    settle(sent[i], reply.required("results").required(i));
                }
            }
        }

        @Override
        List<Result> value() {
            return reported();
        }
    }
}
