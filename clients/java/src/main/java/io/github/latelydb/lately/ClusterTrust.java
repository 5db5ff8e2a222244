package io.github.latelydb.lately;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Trusts only the cluster's own authority. */
final class ClusterTrust {
    /** The name in every node's certificate, whatever its address. */
    static final String NODE_NAME = "node.lately.internal";

    private ClusterTrust() {}

    static SSLContext context(Path ca) throws IOException {
        try (InputStream file = Files.newInputStream(ca)) {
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
