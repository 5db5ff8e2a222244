package io.github.latelydb.lately;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Reads a connection's HTTP/1.1 replies. It keeps a reply's bytes, so that a read which timed out can start again. */
final class ReplyReader {
    private static final int BUFFER_BYTES = 16 << 10;
    /** A connection keeps a buffer of up to this size for its next reply. */
    private static final int KEPT_BYTES = 256 << 10;
    /** Above what a node sends. */
    private static final int MAX_BYTES = 256 << 20;

    /** False once the connection must not carry another request. */
    boolean reusable = true;
    private final InputStream source;
    private byte[] received = new byte[BUFFER_BYTES];
    private int size;
    private int position;

    ReplyReader(InputStream source) {
        this.source = source;
    }

    Try.Reply read() throws IOException {
        position = 0;
        String statusLine;
        Map<String, String> headers;
        int status;
        do {
            statusLine = line();
            if (!statusLine.startsWith("HTTP/1.") || statusLine.length() < 12) {
                throw new ProtocolException("the reply is not HTTP");
            }
            status = number(statusLine.substring(9, 12), 10);
            headers = headers();
        } while (status < 200);
        byte[] body = status == 204 || status == 304 ? new byte[0] : body(headers);

        boolean closing = statusLine.startsWith("HTTP/1.0") || headers.getOrDefault("connection", "").contains("close");
        reusable = reusable && !closing && position == size; // surplus bytes would pass for the next call's reply
        size = 0;
        if (received.length > KEPT_BYTES) {
            received = new byte[BUFFER_BYTES];
        }
        return new Try.Reply(status, body, headers.get("lately-store"), headers.containsKey("lately-store-follows"));
    }

    /** Reads up to an empty line. Names and values are given in lower case. */
    private Map<String, String> headers() throws IOException {
        var headers = new HashMap<String, String>();
        for (String line = line(); !line.isEmpty(); line = line()) {
            String[] parts = line.toLowerCase(Locale.ROOT).split(":", 2);
            headers.put(parts[0], parts[parts.length - 1].strip());
        }
        return headers;
    }

    private byte[] body(Map<String, String> headers) throws IOException {
        if (headers.getOrDefault("transfer-encoding", "").endsWith("chunked")) {
            var body = new ByteArrayOutputStream();
            for (int length = chunkLength(); length > 0; length = chunkLength()) {
                body.writeBytes(bytes(length));
                line();
            }
            headers(); // the trailer
            return body.toByteArray();
        }
        if (headers.containsKey("content-length")) {
            return bytes(number(headers.get("content-length"), 10));
        }
        reusable = false;
        while (receiveMore()) {
            // Such a body ends when the connection does.
        }
        return bytes(size - position);
    }

    private int chunkLength() throws IOException {
        return number(line().split(";", 2)[0].strip(), 16);
    }

    private String line() throws IOException {
        int start = position;
        do {
            await(1);
        } while (received[position++] != '\n');
        return new String(received, start, position - start, StandardCharsets.ISO_8859_1).stripTrailing();
    }

    private byte[] bytes(int length) throws IOException {
        await(length);
        position += length;
        return Arrays.copyOfRange(received, position - length, position);
    }

    private void await(int length) throws IOException {
        int end = position + Math.min(length, MAX_BYTES - position);
        if (end > received.length && end <= KEPT_BYTES) { // so that a long list is not copied again and again
            received = Arrays.copyOf(received, Math.max(end, Math.min(2 * size, KEPT_BYTES)));
        }
        while (size - position < length) {
            if (!receiveMore()) {
                throw new EOFException("the connection was closed before the reply was whole");
            }
        }
    }

    private boolean receiveMore() throws IOException {
        if (size >= MAX_BYTES) {
            throw new ProtocolException("the reply is too large");
        }
        if (size == received.length) {
            received = Arrays.copyOf(received, 2 * size);
        }
        int count = source.read(received, size, received.length - size);
        size += Math.max(0, count);
        return count >= 0;
    }

    private static int number(String text, int radix) throws ProtocolException {
        try {
            return Math.toIntExact(Integer.toUnsignedLong(Integer.parseUnsignedInt(text, radix)));
        } catch (NumberFormatException | ArithmeticException e) {
            throw new ProtocolException("the reply has \"" + text + "\" in place of a number");
        }
    }
}
