package io.github.latelydb.lately;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The tries of one call. The next begins when the last has failed, or beside it if that one is overdue.
 *
 * <p>A call only waits for its tries and never cancels one. A try that is too slow for its call still reads its reply,
 * so its connection serves a later call.
 *
 * <p>A firewall may have forgotten every idle connection. So once a try's node has been silent for DOUBT_NANOS, or two
 * other nodes have, it takes a connection that is known to work, or opens one. It may go to an overdue node again.
 */
final class Tries {
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(10).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(200).toNanos();
    /** An interrupt doesn't end a platform thread's read from a socket, so the caller reads only this long. */
    private static final long LONGEST_READ_NANOS = Duration.ofMillis(50).toNanos();
    /** A shorter silence is far more likely a busy node than a dead connection, and a handshake adds to its load. */
    private static final long DOUBT_NANOS = Duration.ofMillis(50).toNanos();

    private final Nodes nodes;
    private final Call<?> call;
    private final long timeout;
    private final long deadline;
    /** The nodes without a try in flight, the next first. */
    private final Deque<Node> free;
    private final List<Try> inFlight = new ArrayList<>();
    private final BlockingQueue<Try> ended = new LinkedBlockingQueue<>();
    private long nextAt;
    private int count;

    Tries(Nodes nodes, Call<?> call, Duration timeout) {
        this.nodes = nodes;
        this.call = call;
        this.timeout = timeout.toNanos();
        this.deadline = System.nanoTime() + this.timeout;
        this.free = nodes.order();
    }

    /** Returns once the call has its outcome, or its time is up, or the thread is interrupted. */
    void run() {
        try {
            start();
            while (!awaitTry()) {
                long now = System.nanoTime();
                if (now - waitUntil() >= 0 && now - deadline < 0) {
                    start();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            call.lost(awaitedAddrs(), new Try.Lost("the thread was interrupted", true));
        } finally {
            for (Try attempt : inFlight) {
                attempt.wanted = false;
            }
        }
    }

    private void start() {
        avoidOverdueNodes();
        long now = System.nanoTime();
        Call.Request request = call.request(deadline - now, nodes.store.name());
        Node node = free.isEmpty() ? lastInFlight().node : free.removeFirst();
        var attempt = new Try(node, nodes.store, request, now, deadline, ended);
        Long silentSince = node.overdueSince;
        if (silentSince == null && inFlight.size() > 1) {
            silentSince = inFlight.get(0).began;
        }
        if (silentSince != null && now - silentSince >= DOUBT_NANOS) {
            attempt.heardSince = silentSince;
        }
        inFlight.add(attempt);
        count++;
        nextAt = now + (long) (timeout * nodes.patience());
        attempt.node.trying();
        if (inFlight.size() == 1) {
            attempt.node.pool.send(attempt, now + Math.min(waitUntil() - now, LONGEST_READ_NANOS));
        } else { // this thread must be free to take either reply
            attempt.node.pool.send(attempt);
        }
    }

    private Try lastInFlight() {
        return inFlight.get(inFlight.size() - 1);
    }

    private boolean awaits(Node node) {
        for (Try attempt : inFlight) {
            if (attempt.node == node) {
                return true;
            }
        }
        return false;
    }

    /** Returns when the next try is due, or the deadline if none is due before it. */
    private long waitUntil() {
        long due = nextAt;
        if (free.isEmpty()) {
            if (inFlight.isEmpty() || lastInFlight().heardSince != null) {
                return deadline;
            }
            due += Math.max(0, lastInFlight().began + DOUBT_NANOS - due);
        }
        return deadline - due < 0 ? deadline : due;
    }

    /** Waits until a try ends or the next is due, and returns whether the call is over. */
    private boolean awaitTry() throws InterruptedException {
        Try attempt = ended.poll(waitUntil() - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (attempt != null) {
            return finish(attempt);
        }
        if (System.nanoTime() - deadline < 0) {
            return false;
        }
        avoidOverdueNodes();
        nodes.noteDuration(1);
        if (call.failure == null) { // an earlier try's failure says more
            String state = inFlight.stream().anyMatch(overdue -> overdue.connected) ? "" : "still connecting, so ";
            call.lost(awaitedAddrs(), new Try.Lost(state + "no reply within " + timeout / 1e6 + " ms", true));
        }
        return true;
    }

    private boolean finish(Try attempt) {
        inFlight.remove(attempt);
        if (attempt.outcome instanceof Try.Lost lost && !lost.retryable() && !(free.isEmpty() && inFlight.isEmpty())) {
            // This node's certificate is refused, but another's may do.
            call.lost(attempt.node.addr, new Try.Lost(lost.cause(), true));
            attempt.node.note(false);
            nextAt = System.nanoTime();
            return false;
        }
        if (!awaits(attempt.node)) {
            free.addLast(attempt.node);
        }
        boolean overloaded = false;
        if (attempt.outcome instanceof Try.Reply reply) {
            call.replied(attempt.node.addr, attempt.request, reply);
            overloaded = reply.status() == 429;
        } else {
            call.lost(attempt.node.addr, (Try.Lost) attempt.outcome);
        }
        boolean over = call.isOver();
        if (!call.isWhole() && call.isStale() && (count < nodes.size() || !inFlight.isEmpty())) {
            call.keepAsFallback();
            over = false;
        }
        attempt.node.note(over && attempt.outcome instanceof Try.Reply);
        long now = System.nanoTime();
        if (over) {
            nodes.noteDuration((double) (now - attempt.began) / timeout);
        } else {
            nextAt = now + pause(overloaded);
        }
        return over;
    }

    private long pause(boolean overloaded) {
        if (count < nodes.size() && !overloaded) {
            return 0; // the next node hasn't been tried
        }
        long longest = Math.min(FIRST_PAUSE_NANOS << Math.min(count - 1, 10), LONGEST_PAUSE_NANOS);
        return ThreadLocalRandom.current().nextLong(longest / 2, longest);
    }

    private void avoidOverdueNodes() {
        for (Try overdue : inFlight) {
            overdue.node.noteOverdue(overdue.began);
        }
    }

    private String awaitedAddrs() {
        var addrs = new StringJoiner(", ").setEmptyValue("between tries");
        inFlight.stream().map(attempt -> attempt.node.addr).distinct().forEach(addrs::add);
        return addrs.toString();
    }
}
