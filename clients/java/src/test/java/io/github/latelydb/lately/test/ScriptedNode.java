package io.github.latelydb.lately.test;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Gives its replies in turn, and then the last again. A reply is "hang up", "silent", "stall", or a status, a space and
 * a body in which ' stands for a double quote.
 */
final class ScriptedNode implements AutoCloseable {
    final List<JsonNode> requests = new CopyOnWriteArrayList<>();
    final Set<Integer> callers = ConcurrentHashMap.newKeySet();
    private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    private final String[] replies;

    ScriptedNode(String... replies) throws IOException {
        this.replies = replies;
        server.createContext("/", this::serve);
        server.start();
    }

    String addr() {
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        callers.add(exchange.getRemoteAddress().getPort());
        requests.add(new ObjectMapper().readTree(exchange.getRequestBody().readAllBytes()));
        String reply = replies[Math.min(requests.size(), replies.length) - 1];
        if (reply.equals("hang up")) {
            throw new IOException("on cue");
        } else if (reply.equals("stall")) {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        } else if (!reply.equals("silent")) {
            byte[] body = reply.substring(4).replace('\'', '"').getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(Integer.parseInt(reply.substring(0, 3)), body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
