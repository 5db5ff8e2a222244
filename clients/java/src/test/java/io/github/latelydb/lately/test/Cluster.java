package io.github.latelydb.lately.test;

import io.github.latelydb.lately.LatelyClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The cluster with TLS that clients/clients_test.go starts. Its schema is clients/schema.yaml. */
final class Cluster {
    private Cluster() {}

    static LatelyClient.Builder as(String role) throws IOException {
        return at(System.getenv("LATELY_ADDR"), role);
    }

    static LatelyClient.Builder at(String addrs, String role) throws IOException {
        Path certs = Path.of(System.getenv("LATELY_CERTS"));
        return LatelyClient.builder(addrs.split(","))
                .ca(certs.resolve("ca.crt"))
                .token(Files.readString(certs.resolve(role + ".token")))
                .timeout(Duration.ofSeconds(15));
    }
}
