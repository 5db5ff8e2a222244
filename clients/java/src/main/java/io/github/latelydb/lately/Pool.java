package io.github.latelydb.lately;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * The connections to one address.
 *
 * <p>A caller sends a small request over an idle connection and reads the reply itself. Whatever could hold it too long
 * goes to a background thread: a name lookup, a handshake, a large request, and the rest of the wait for a slow reply.
 *
 * <p>A try that finds no idle connection takes the first that becomes free, while a few more are opened. A handshake in
 * a young JVM outlasts a tight timeout, so one handshake for each try would fail them all and starve the process.
 */
final class Pool {
    static final Executor THREADS = Executors.newCachedThreadPool(work -> {
        var thread = new Thread(work, "lately-client");
        thread.setDaemon(true);
        return thread;
    });

    /** How long a ping or a handshake may take, and how long a try may outlast its call. */
    private static final long GRACE_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_CONNECTIONS = 256;
    private static final int MAX_OPENING = 2;
    private static final byte[] NO_BODY = {};

    private final Connection.Target target;

    // Guarded by this.
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final Deque<Try> waiting = new ArrayDeque<>();
    /** Whether idle, in use or being opened. */
    private int connections;
    private int opening;

    Pool(Connection.Target target) {
        this.target = target;
    }

    /** Sends a try in the background. */
    synchronized void send(Try attempt) {
        waiting.addLast(attempt);
        dispatch();
    }

    /** Sends a try, and waits for its reply in this thread if it can, until the given reading of System.nanoTime. */
    void send(Try attempt, long blockUntil) {
        Connection connection = attempt.request.body().length <= Connection.SMALL_BYTES ? takeIdleFor(attempt) : null;
        if (connection == null) {
            send(attempt);
        } else {
            post(connection, attempt, blockUntil);
        }
    }

    /** Starts to open one more connection, and reports whether that succeeded. */
    synchronized void open(Consumer<Boolean> report) {
        connections++;
        opening++;
        THREADS.execute(() -> {
            Connection connection;
            try {
                connection = new Connection(target, System.nanoTime() + GRACE_NANOS);
            } catch (IOException | RuntimeException e) {
                failedToOpen(lost(e));
                report.accept(false);
                return;
            }
            Try first = opened();
            if (first == null) {
                report.accept(ping(connection)); // a node soon closes a connection that has had no request
            } else {
                report.accept(true);
                post(connection, first, first.deadline + GRACE_NANOS);
            }
        });
    }

    /** Pings over each idle connection, and opens more if fewer than the given number are left. */
    void keepConnected(int wanted) {
        for (int left = idleCount(); left > 0; left--) {
            Connection connection = takeOldestIdle();
            if (connection == null) {
                break;
            }
            ping(connection);
        }
        synchronized (this) {
            while (connections < wanted) {
                open(succeeded -> {});
            }
        }
    }

    synchronized void closeIdle() {
        connections -= idle.size();
        idle.forEach(Connection::close);
        idle.clear();
    }

    /** Returns whether the ping got a reply, and releases the connection. */
    private boolean ping(Connection connection) {
        long deadline = System.nanoTime() + GRACE_NANOS;
        try {
            connection.send("/healthz", "", NO_BODY, deadline);
            connection.receive(deadline);
        } catch (IOException e) {
            releaseFailed(connection);
            return false;
        }
        release(connection, connection.isReusable());
        return true;
    }

    private void post(Connection connection, Try attempt, long blockUntil) {
        attempt.connected = true;
        try {
            Call.Request request = attempt.request;
            connection.send(request.path(), request.headers(), request.body(), attempt.deadline + GRACE_NANOS);
        } catch (IOException e) {
            fail(connection, attempt, e);
            return;
        }
        receive(connection, attempt, blockUntil);
    }

    private void receive(Connection connection, Try attempt, long blockUntil) {
        long giveUpAt = attempt.deadline + GRACE_NANOS;
        try {
            Try.Reply reply = connection.receive(blockUntil);
            release(connection, connection.isReusable());
            attempt.end(reply);
        } catch (IOException e) {
            if (e instanceof SocketTimeoutException && blockUntil != giveUpAt) {
                THREADS.execute(() -> receive(connection, attempt, giveUpAt));
            } else {
                fail(connection, attempt, e);
            }
        }
    }

    private void fail(Connection connection, Try attempt, IOException cause) {
        if (Thread.currentThread().isInterrupted()) { // that closes a virtual thread's socket, and ends the call
            release(connection, false);
            return;
        }
        releaseFailed(connection);
        attempt.end(lost(cause));
    }

    /** Returns the try that gets the new connection, or null. */
    private synchronized Try opened() {
        opening--;
        Try first = hasWaiting() ? waiting.removeFirst() : null;
        dispatch();
        return first;
    }

    private synchronized void failedToOpen(Try.Lost cause) {
        opening--;
        connections--;
        if (connections == opening + idle.size()) { // no other connection will become free
            while (hasWaiting()) {
                waiting.removeFirst().end(cause);
            }
        }
    }

    private synchronized int idleCount() {
        return idle.size();
    }

    private synchronized Connection takeOldestIdle() {
        return idle.pollFirst();
    }

    private synchronized Connection takeIdleFor(Try attempt) {
        return attempt.mayUse(idle.peekLast()) ? idle.removeLast() : null;
    }

    private void closeOldestIdle() {
        connections--;
        idle.removeFirst().close();
    }

    /** Closes a connection, and the idle ones that have been unheard since it was asked. They may have died too. */
    private synchronized void releaseFailed(Connection connection) {
        while (!idle.isEmpty() && idle.peekFirst().heardAt - connection.askedAt < 0) {
            closeOldestIdle();
        }
        release(connection, false);
    }

    private synchronized void release(Connection connection, boolean reusable) {
        if (reusable) {
            idle.addLast(connection);
        } else {
            connections--;
            connection.close();
        }
        dispatch();
    }

    /** Drops the first tries if their calls are over, and returns whether any is left. */
    private boolean hasWaiting() {
        while (!waiting.isEmpty() && !waiting.peekFirst().wanted) {
            waiting.removeFirst();
        }
        return !waiting.isEmpty();
    }

    private void dispatch() {
        for (var tries = waiting.iterator(); tries.hasNext() && !idle.isEmpty(); ) {
            Try attempt = tries.next();
            Connection connection = attempt.wanted ? takeIdleFor(attempt) : null;
            if (connection != null) {
                tries.remove();
                THREADS.execute(() -> post(connection, attempt, attempt.deadline + GRACE_NANOS));
            }
        }
        if (!hasWaiting() || opening >= Math.min(waiting.size(), MAX_OPENING)) {
            return;
        }
        if (!idle.isEmpty()) {
            closeOldestIdle(); // the new connection replaces it, so that slow replies don't grow the pool
        }
        if (connections < MAX_CONNECTIONS) {
            open(succeeded -> {});
        }
    }

    private static Try.Lost lost(Exception cause) {
        return new Try.Lost(cause.toString(), cause instanceof IOException && !isUntrusted(cause));
    }

    private static boolean isUntrusted(Throwable failure) {
        return failure != null && (failure instanceof CertificateException || isUntrusted(failure.getCause()));
    }
}
