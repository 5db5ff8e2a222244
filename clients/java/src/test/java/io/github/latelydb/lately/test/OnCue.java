package io.github.latelydb.lately.test;

import io.github.latelydb.lately.CheckResult;
import io.github.latelydb.lately.Event;
import io.github.latelydb.lately.LatelyClient;
import java.io.IOException;
import java.time.Instant;
import java.util.Scanner;

/** Pays with one card for each ID on its input, and prints the card's count and whether that is complete. */
final class OnCue {
    private OnCue() {}

    public static void main(String[] args) throws IOException {
        LatelyClient client = Cluster.as("write").build();
        for (Scanner ids = new Scanner(System.in); ids.hasNextLine(); ) {
            CheckResult checked = client.check("pay", Event.of(ids.nextLine(), Instant.now()).with("card", "c"));
            boolean complete = !checked.incomplete().containsKey("tries");
            System.out.println(checked.getLong("tries").orElseThrow() + " " + complete);
        }
    }
}
