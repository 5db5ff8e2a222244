package io.github.latelydb.lately;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The addresses of a client. Threads may race here, at the cost of one try. */
final class Nodes {
    /** Pings keep connections open. Nodes close one that is idle for two minutes. */
    private static final Duration PING_INTERVAL = Duration.ofSeconds(20);

    /** No call times out this soon after the first began. Those also pay for caches and connections on the way. */
    private static final Duration COLD_START = Duration.ofMillis(100);

    final List<Node> all;
    final Store store;
    private final AtomicInteger turns = new AtomicInteger(ThreadLocalRandom.current().nextInt());
    private volatile double usualShare;
    /** A reading of System.nanoTime, or null before the first call. */
    private volatile Long coldUntil;

    Nodes(List<Node> all) {
        if (all.isEmpty()) {
            throw new IllegalArgumentException("give the HOST:PORT of a gateway or of some nodes");
        }
        this.all = all;
        this.store = new Store();
    }

    int size() {
        return all.size();
    }

    /** Returns how many connections each address has before any call needs them. */
    int readyConnections() {
        return Math.max(2, 18 / all.size());
    }

    /** Returns how long a call that begins now may take. */
    Duration allowedTime(Duration timeout) {
        long now = System.nanoTime();
        if (coldUntil == null) {
            coldUntil = now + COLD_START.toNanos();
        }
        return Duration.ofNanos(Math.max(timeout.toNanos(), coldUntil - now));
    }

    /** Returns the order in which one call tries the nodes: in turn, with those that have lately failed last. */
    Deque<Node> order() {
        var order = new ArrayDeque<Node>(all.size());
        var avoided = new ArrayList<Node>();
        int first = Math.floorMod(turns.getAndIncrement(), all.size());
        for (int i = 0; i < all.size(); i++) {
            Node node = all.get((first + i) % all.size());
            (node.isAvoided() ? avoided : order).add(node);
        }
        order.addAll(avoided);
        return order;
    }

    /** Adds the share of its call's timeout that a reply took to a moving average. */
    void noteDuration(double share) {
        usualShare += (Math.min(share, 1) - usualShare) / 8;
    }

    /**
     * Returns the share of a call's timeout after which a try is overdue, and another is sent beside it. It rises when
     * replies are usually slow, because second tries would then only add to the load.
     */
    double patience() {
        return Math.max(1.0 / 3, 2 * usualShare);
    }

    /** Pings every node at intervals. Once the client is garbage, it closes the connections instead. */
    void keepConnected() {
        keepConnected(new WeakReference<>(this), all, readyConnections());
    }

    private static void keepConnected(WeakReference<Nodes> owner, List<Node> all, int ready) {
        CompletableFuture.delayedExecutor(PING_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, Pool.THREADS).execute(() -> {
            if (owner.get() == null) {
                all.forEach(node -> node.pool.closeIdle());
                return;
            }
            all.forEach(node -> Pool.THREADS.execute(() -> node.pool.keepConnected(ready)));
            keepConnected(owner, all, ready);
        });
    }
}
