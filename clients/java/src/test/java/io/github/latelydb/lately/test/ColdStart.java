package io.github.latelydb.lately.test;

import io.github.latelydb.lately.CheckOption;
import io.github.latelydb.lately.Event;
import io.github.latelydb.lately.LatelyClient;
import io.github.latelydb.lately.LatelyException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;

/** Counts the checks that fail under a 10 ms timeout in a new JVM. Its argument is the number of threads. */
final class ColdStart {
    private static final int CALLS = 2000;

    private ColdStart() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        int threads = Integer.parseInt(args[0]);
        long began = System.nanoTime();
        LatelyClient client = Cluster.as("write").timeout(Duration.ofMillis(10)).build();
        long built = System.nanoTime();
        var failed = new ConcurrentSkipListSet<Integer>();
        long[] waits = new long[CALLS];
        var callers = new ArrayList<Thread>();
        for (int thread = 0; thread < threads; thread++) {
            int first = thread;
            callers.add(new Thread(() -> {
                for (int i = first; i < CALLS; i += threads) {
                    String id = UUID.randomUUID().toString();
                    long asked = System.nanoTime();
                    try {
                        client.check("pay", Event.of(id, Instant.now()).with("card", id), CheckOption.SAVE_AFTER);
                    } catch (LatelyException e) {
                        failed.add(i);
                    }
                    waits[i] = System.nanoTime() - asked;
                }
            }));
            callers.get(thread).start();
        }
        for (Thread caller : callers) {
            caller.join();
        }
        double firstWait = waits[0] / 1e6;
        Arrays.sort(waits);
        System.out.printf(
                "build %.0f ms, first call %.1f ms, p50 %.1f ms, p99 %.1f ms; %d of %d failed, starting with %s%n",
                (built - began) / 1e6, firstWait, waits[CALLS / 2] / 1e6, waits[CALLS * 99 / 100] / 1e6,
                failed.size(), CALLS, failed.stream().limit(5).toList());
    }
}
