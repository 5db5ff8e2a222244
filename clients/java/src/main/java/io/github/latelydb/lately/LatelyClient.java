package io.github.latelydb.lately;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/**
 * The client of Lately, a store for windowed questions about one entity. It keeps a pool of connections, so make one
 * for the process and share it among threads.
 *
 * <pre>{@code
 * var client = LatelyClient.builder("n1:7400", "n2:7400", "n3:7400").build();
 * long attempts = client.check("checkout", event).getLong("attempts_1m").orElseThrow();
 * }</pre>
 *
 * <p>A call tries the addresses in turn, with the same IDs, until its time is up. It throws {@link LatelyException}
 * if it fails. That is also how it ends if its thread is interrupted, and the thread stays interrupted.
 */
public final class LatelyClient {
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(10).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(200).toNanos();

    private final HttpClient http;
    private final Nodes nodes;
    private final String token;
    private final Duration timeout;

    private LatelyClient(HttpClient http, Nodes nodes, String token, Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("the timeout must be positive");
        }
        this.http = http;
        this.nodes = nodes;
        this.token = token;
        this.timeout = timeout;
    }

    /** Starts a client of a gateway, or of any nodes, each given as HOST:PORT. */
    public static Builder builder(String... addrs) {
        return new Builder(List.of(addrs));
    }

    /** Returns a client with another timeout that shares this one's connections. It is cheap enough for each call. */
    public LatelyClient withTimeout(Duration timeout) {
        return new LatelyClient(http, nodes, token, timeout);
    }

    /**
     * Runs the schema's check of this name, about the keys in the event. Unless an option says otherwise, the event is
     * saved first, the values include it, and a value that can't be answered fails the call.
     */
    public CheckResult check(String name, Event event, CheckOption... options) {
        return run(new Call.Check(name, event, List.of(options)));
    }

    /**
     * Saves events, and returns a result for each. Unless every one is saved or a duplicate it throws, and the
     * exception has the results. One bad event doesn't stop the others.
     */
    public List<Result> record(List<Event> events) {
        return run(new Call.Save(List.copyOf(events)));
    }

    /** Each try gets only a share of the time, so that a silent node can't take it all. */
    private <T> T run(Call<T> call) {
        List<Nodes.Node> order = nodes.order();
        long deadline = System.nanoTime() + timeout.toNanos();
        long share = timeout.toNanos() / Math.min(order.size(), 3);
        long left = timeout.toNanos();
        long pause = 0;
        for (int tries = 0; left > 0; tries++) {
            Nodes.Node node = order.get(tries % order.size());
            try {
                TimeUnit.NANOSECONDS.sleep(pause);
                attempt(call, node, Duration.ofNanos(Math.max(1, Math.min(share, left))));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                call.lost(node.addr, "the thread was interrupted", true);
                break;
            }
            if (call.isOver()) {
                break;
            }
            long longest = Math.min(FIRST_PAUSE_NANOS << Math.min(tries, 10), LONGEST_PAUSE_NANOS);
            pause = ThreadLocalRandom.current().nextLong(longest / 2, longest);
            left = deadline - System.nanoTime() - pause;
        }
        return call.outcome();
    }

    private void attempt(Call<?> call, Nodes.Node node, Duration limit) throws InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(node.url + call.path))
                .timeout(limit)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(call.body(limit)));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        long deadline = System.nanoTime() + limit.toNanos();
        node.trying();
        try {
            HttpResponse<byte[]> reply = http.send(request.build(), head -> new TimedBody(deadline));
            call.replied(node.addr, reply.statusCode(), reply.body());
        } catch (IOException e) {
            call.lost(node.addr, e.toString(), !isUntrusted(e));
        }
        node.tried(call.isOver());
    }

    private static boolean isUntrusted(Throwable failure) {
        return failure != null && (failure instanceof CertificateException || isUntrusted(failure.getCause()));
    }

    /** The settings of a client. */
    public static final class Builder {
        private final List<String> addrs;
        private String token;
        private SSLContext tls;
        private Duration timeout = Duration.ofSeconds(2);

        private Builder(List<String> addrs) {
            this.addrs = addrs;
        }

        /** Sets the credential, if the cluster asks for one. */
        public Builder token(String token) {
            this.token = token.strip();
            return this;
        }

        /** Turns on TLS with the cluster's ca.crt, and the name that every node's certificate has. */
        public Builder ca(Path file) throws IOException {
            return tls(ClusterTrust.context(file));
        }

        /** Turns on TLS for a gateway or a proxy, whose certificate has the name in its address. */
        public Builder tls(SSLContext context) {
            this.tls = context;
            return this;
        }

        /** Sets how long a call may take, with all of its tries. The default is 2 seconds. */
        public Builder timeout(Duration timeout) {
            this.timeout = timeout;
            return this;
        }

        /** Returns the client. It connects when a call needs it to. */
        public LatelyClient build() {
            var nodes = new Nodes(tls == null ? "http" : "https", addrs);
            var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
            if (tls != null) {
                http.sslContext(tls);
            }
            return new LatelyClient(http.build(), nodes, token, timeout);
        }
    }
}
