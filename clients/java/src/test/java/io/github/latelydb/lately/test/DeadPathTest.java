package io.github.latelydb.lately.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.latelydb.lately.CheckOption;
import io.github.latelydb.lately.Event;
import io.github.latelydb.lately.LatelyClient;
import io.github.latelydb.lately.LatelyException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One dead connection or address costs a call at most one try, and an error names the cause. */
@Timeout(60)
class DeadPathTest {
    private static final String ANSWERED =
            "200 {'values': {'n': 1}, 'incomplete': {}, 'schema_version': 1, 'at': '2027-01-05T10:00:00Z'}";

    private final List<AutoCloseable> opened = new ArrayList<>();

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable resource : opened) {
            resource.close();
        }
    }

    private ScriptedNode node() throws IOException {
        var node = new ScriptedNode(ANSWERED);
        opened.add(node);
        return node;
    }

    /** Returns a name whose first two addresses are refusing, silent or frozen, and whose third is the node's. */
    private String name(ScriptedNode node, String... kinds) throws IOException {
        int port = Integer.parseInt(node.addr().split(":")[1]);
        for (int i = 0; i < kinds.length; i++) {
            InetAddress ip = InetAddress.getByName("127.0.3." + (2 + i)); // no other test listens in 127.0.3.0/24
            if (!kinds[i].equals("refusing")) {
                opened.add(new ServerSocket(port, kinds[i].equals("silent") ? 1 : 100, ip));
            }
            if (kinds[i].equals("silent")) {
                fillBacklog(new InetSocketAddress(ip, port));
            }
        }
        return "three.test:" + port;
    }

    /** Makes the kernel drop further handshakes. It doesn't wait, since an earlier client may have taken a place. */
    private void fillBacklog(InetSocketAddress address) throws IOException {
        for (int i = 0; i < 2; i++) {
            SocketChannel filler = SocketChannel.open();
            opened.add(filler.configureBlocking(false));
            filler.connect(address);
        }
    }

    private static long check(LatelyClient client) {
        return client.check("pay", Event.of("e1", Instant.EPOCH), CheckOption.NO_SAVE).getLong("n").orElseThrow();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.parseInt(System.getenv().getOrDefault("LATELY_SEEDS", "12")));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void deadConnectionsAndAddressesFailNoCall(int seed) throws IOException {
        var draw = new SplittableRandom(seed);
        var nodes = new ArrayList<ScriptedNode>();
        var addrs = new String[draw.nextInt(1, 4)];
        String[] dead = {"refusing", "silent"};
        for (int i = 0; i < addrs.length; i++) {
            nodes.add(node());
            addrs[i] = name(nodes.get(i), dead[draw.nextInt(2)], dead[draw.nextInt(2)]);
        }
        LatelyClient client = LatelyClient.builder(addrs).timeout(Duration.ofSeconds(3)).build();
        int forgetAt = draw.nextInt(5);
        String fault = draw.nextBoolean() ? "silent" : "hang up";
        for (int call = 0; call < 10; call++) {
            if (call == forgetAt) {
                nodes.forEach(node -> node.forgetConnections(fault));
            }
            assertEquals(1, check(client));
        }
    }

    @Test
    @EnabledIf("hasVirtualThreads")
    void anInterruptedVirtualThreadCostsOnlyItsOwnConnection() throws Exception {
        ScriptedNode node = node();
        LatelyClient client = LatelyClient.builder(node.addr()).timeout(Duration.ofSeconds(30)).build();
        var threads = (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        node.delayMillis = 200;
        while (node.callers.size() < 4) {
            threads.invokeAll(Collections.nCopies(4, () -> check(client)));
        }
        threads.submit(() -> {
            Thread.currentThread().interrupt();
            assertThrows(LatelyException.class, () -> check(client));
        }).get();
        int known = node.callers.size();
        assertEquals(1, check(client));
        assertEquals(known, node.callers.size());
    }

    static boolean hasVirtualThreads() {
        return Runtime.version().feature() >= 21;
    }

    @Test
    void aWholePoolOfDeadConnectionsCostsOneTry() throws IOException {
        ScriptedNode node = node();
        LatelyClient client = LatelyClient.builder(node.addr()).timeout(Duration.ofSeconds(3)).build();
        node.forgetConnections("silent");
        for (int call = 0; call < 20; call++) {
            assertEquals(1, check(client));
        }
        assertEquals(21, node.requests.size());
    }

    @Test
    void aFrozenAddressOfANameFailsNoCall() throws IOException {
        var client = LatelyClient.builder(name(node(), "frozen", "refusing")).timeout(Duration.ofSeconds(5)).build();
        for (int call = 0; call < 3; call++) {
            assertEquals(1, check(client));
        }
    }

    @Test
    void anErrorSaysWhatEachAddressDid() throws IOException {
        ScriptedNode node = node();
        node.close();
        LatelyClient refused = LatelyClient.builder(name(node, "refusing", "refusing")).build();
        String message = assertThrows(LatelyException.class, () -> check(refused)).getMessage();
        assertTrue(message.matches("(.*127\\.0\\.(0\\.1|3\\.[23]): Connection refused){3}.*"), message);

        LatelyClient unanswered =
                LatelyClient.builder(name(node, "silent", "silent")).timeout(Duration.ofMillis(200)).build();
        message = assertThrows(LatelyException.class, () -> check(unanswered)).getMessage();
        assertTrue(message.contains("still connecting") || message.contains("can't connect"), message);
    }
}
