package io.github.latelydb.lately;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** The addresses of a client, and its opinion of each. */
final class Nodes {
    private static final long AVOID_NANOS = Duration.ofSeconds(5).toNanos();

    private final List<Node> all;
    private final AtomicInteger turns = new AtomicInteger(ThreadLocalRandom.current().nextInt());

    Nodes(String scheme, List<String> addrs) {
        if (addrs.isEmpty()) {
            throw new IllegalArgumentException("give the HOST:PORT of a gateway or of some nodes");
        }
        all = addrs.stream().map(addr -> new Node(scheme, addr)).toList();
    }

    /** Returns the order in which one call should try them: in turn, with those that have lately failed last. */
    List<Node> order() {
        var order = new ArrayList<Node>(all.size());
        int first = Math.floorMod(turns.getAndIncrement(), all.size());
        int good = 0;
        for (int i = 0; i < all.size(); i++) {
            Node node = all.get((first + i) % all.size());
            order.add(node.isAvoided() ? order.size() : good++, node);
        }
        return order;
    }

    /** One address. Threads may race here, at the cost of one try. */
    static final class Node {
        final String addr;
        final String url;
        private volatile boolean failed;
        private volatile long failedAt;

        private Node(String scheme, String addr) {
            this.addr = addr;
            this.url = scheme + "://" + addr;
            URI parsed = URI.create(url);
            if (parsed.getPort() < 1 || !addr.equals(parsed.getHost() + ":" + parsed.getPort())) {
                throw new IllegalArgumentException(addr + " is not HOST:PORT");
            }
        }

        /** Notes the start of a try. While one call finds out whether a node is back, others keep away. */
        void trying() {
            if (failed) {
                failedAt = System.nanoTime();
            }
        }

        void tried(boolean served) {
            if (!served) {
                failedAt = System.nanoTime();
            }
            failed = !served;
        }

        private boolean isAvoided() {
            return failed && System.nanoTime() - failedAt < AVOID_NANOS;
        }
    }
}
