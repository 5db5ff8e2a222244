package io.github.latelydb.lately.test;

import io.github.latelydb.lately.Event;
import io.github.latelydb.lately.LatelyClient;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Checks one card again and again until it gets input, while clients_test.go breaks the cluster. It prints the count
 * after each check, and fails at the first that isn't exact. Its argument is the card.
 */
final class Steady {
    private Steady() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        LatelyClient client = Cluster.as("write").build();
        for (long count = 2; System.in.available() == 0; count += 2) {
            client.record(List.of(Event.of("e" + (count - 1), Instant.now()).with("card", args[0])));
            Event event = Event.of("e" + count, Instant.now()).with("card", args[0]);
            long tries = client.check("pay", event).getLong("tries").orElseThrow();
            if (tries != count) {
                throw new AssertionError("the card has " + tries + " tries after " + count + " events");
            }
            System.out.println(count);
            Thread.sleep(10);
        }
    }
}
