package io.github.latelydb.lately;

import java.time.Duration;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;

/** One address, and whether it has lately failed. Threads may race here, at the cost of one try. */
final class Node {
    private static final long AVOID_NANOS = Duration.ofSeconds(5).toNanos();
    /** An address that says "unavailable" is tried again this soon, since the cluster may be recovered there. */
    private static final long RECOVERY_POLL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final Pattern HOST_PORT = Pattern.compile("(?:([\\w.-]+)|\\[([\\w:.%]+)]):(\\d{1,5})");

    final String addr;
    final Pool pool;
    /** When the first try began that has been overdue since its last reply, by System.nanoTime, or null. */
    volatile Long overdueSince;
    /** Whether its last try ended with that reply. */
    volatile boolean isUnavailable;
    private volatile boolean failed;
    private volatile long failedAt;

    /** Any setting but the address may be null. The server's name is then the host's. */
    Node(String addr, String token, Supplier<SSLContext> tls, String serverName) {
        Matcher parts = HOST_PORT.matcher(addr);
        int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
        if (port < 1 || port > 65535) {
            throw new IllegalArgumentException(addr + " is not HOST:PORT");
        }
        String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
        String headers = "Host: " + addr + "\r\nContent-Type: application/json\r\nLately-Numbers: typed\r\n"
                + "Lately-Lists: columns\r\n" + (token == null ? "" : "Authorization: Bearer " + token + "\r\n");
        this.addr = addr;
        var addresses = new Addresses(host, port);
        this.pool = new Pool(new Connection.Target(addresses, tls, serverName == null ? host : serverName, headers));
    }

    /** Notes the start of a try. While one call finds out whether a node is back, others keep away. */
    void trying() {
        if (failed) {
            failedAt = System.nanoTime();
        }
    }

    void note(boolean served) {
        if (!served) {
            failedAt = System.nanoTime();
        }
        failed = !served;
    }

    void noteOverdue(long began) {
        note(false);
        Long since = overdueSince;
        if (since == null || began - since < 0) {
            overdueSince = began;
        }
    }

    boolean isAvoided() {
        return failed && System.nanoTime() - failedAt < (isUnavailable ? RECOVERY_POLL_NANOS : AVOID_NANOS);
    }
}
