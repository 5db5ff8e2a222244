package io.github.latelydb.lately;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Trusts only the cluster's own authorities, as their file has them when a connection is opened. */
final class ClusterTrust implements Supplier<SSLContext> {
    /** The name in every node's certificate, whatever its address. */
    static final String NODE_NAME = "node.lately.internal";

    private final Path ca;
    private byte[] loaded;
    private SSLContext current;

    ClusterTrust(Path ca) throws IOException {
        this.ca = ca;
        load();
    }

    @Override
    public synchronized SSLContext get() {
        try {
            load();
            return current;
        } catch (IOException e) {
            return current; // while the file is being replaced, its last content serves
        }
    }

    private void load() throws IOException {
        byte[] content = Files.readAllBytes(ca);
        if (!Arrays.equals(content, loaded)) {
            current = context(content);
            loaded = content;
        }
    }

    private SSLContext context(byte[] content) throws IOException {
        try (InputStream file = new ByteArrayInputStream(content)) {
            KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
            roots.load(null, null);
            for (Certificate root : CertificateFactory.getInstance("X.509").generateCertificates(file)) {
                roots.setCertificateEntry("root " + roots.size(), root);
            }
            if (roots.size() == 0) {
                throw new IOException(ca + " holds no certificate");
            }
            var factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(roots);
            var context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException(ca + ": " + e.getMessage(), e);
        }
    }
}
