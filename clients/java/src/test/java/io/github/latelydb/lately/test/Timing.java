package io.github.latelydb.lately.test;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.github.latelydb.lately.CheckOption;
import io.github.latelydb.lately.Event;
import io.github.latelydb.lately.LatelyClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;

/** The Java caller of benchmarks/interfaces. Its arguments are HOST:PORT FIELDS. */
final class Timing {
    private static final int BATCH = 500;

    /** A call's median wait and mean CPU time, in nanoseconds. */
    private record Cost(double waited, double cpu) {}

    private Timing() {}

    public static void main(String[] args) throws IOException {
        LatelyClient client = LatelyClient.builder(args[0]).timeout(Duration.ofSeconds(30)).build();
        JsonNode fields = new ObjectMapper().readTree(args[1]);
        Event checked = event(fields);
        Cost check = measure(() -> client.check("risk", checked, CheckOption.NO_SAVE));
        Cost items = measure(() -> client.check("risk", checked, CheckOption.NO_SAVE).getItems("recent"));
        Cost save = measure(() -> client.record(Stream.generate(() -> event(fields)).limit(BATCH).toList()));
        System.out.printf(
                Locale.ROOT,
                "{\"check_p50_ms\": %f, \"check_cpu_us\": %f, \"items_p50_ms\": %f, \"items_cpu_us\": %f, "
                        + "\"record_p50_ms\": %f, \"event_cpu_us\": %f}%n",
                check.waited / 1e6, check.cpu / 1e3, items.waited / 1e6, items.cpu / 1e3,
                save.waited / 1e6, save.cpu / 1e3 / BATCH);
    }

    private static Event event(JsonNode fields) {
        Event event = Event.of(UUID.randomUUID().toString(), Instant.now());
        for (var each = fields.fields(); each.hasNext();) {
            var field = each.next();
            JsonNode value = field.getValue();
            event = switch (value.asToken()) {
                case VALUE_STRING -> event.with(field.getKey(), value.textValue());
                case VALUE_NUMBER_INT -> event.with(field.getKey(), value.longValue());
                case VALUE_NUMBER_FLOAT -> event.with(field.getKey(), value.doubleValue());
                default -> event.with(field.getKey(), value.booleanValue());
            };
        }
        return event;
    }

    private static Cost measure(Runnable call) {
        repeat(call, Duration.ofSeconds(5)); // while the JVM compiles it
        return repeat(call, Duration.ofSeconds(1));
    }

    private static Cost repeat(Runnable call, Duration length) {
        var waits = new ArrayList<Long>();
        long before = cpuNanos();
        for (long start = System.nanoTime(); System.nanoTime() - start < length.toNanos();) {
            long began = System.nanoTime();
            call.run();
            waits.add(System.nanoTime() - began);
        }
        double cpu = (double) (cpuNanos() - before) / waits.size();
        Collections.sort(waits);
        return new Cost(waits.get(waits.size() / 2), cpu);
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().map(Duration::toNanos).orElseThrow();
    }
}
