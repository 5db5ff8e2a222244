package io.github.latelydb.lately;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;

/** A reply's body. Its long lists follow its JSON and a NUL, as columns, and each is decoded only when it is read. */
final class Lists {
    /** The length of the JSON. */
    final int jsonBytes;
    private final byte[] body;

    Lists(byte[] body) {
        this.body = body;
        this.jsonBytes = nextNul(0);
    }

    /** Returns whether a value is a list, or describes one that follows. */
    static boolean isList(JsonNode value) {
        return value.isArray() || value.has("columns");
    }

    List<Item> items(JsonNode list) {
        int count = list.path("count").asInt(list.size());
        var items = new ArrayList<Item>(count);
        if (list.isArray()) {
            list.forEach(item -> items.add(Json.item(item)));
            return items;
        }
        JsonNode columns = list.get("columns");
        ByteBuffer times = dataOf(columns.get(0), "at");
        for (int row = 0; row < count; row++) {
            items.add(new Item(Instant.ofEpochMilli(times.getLong()), new LinkedHashMap<>(columns.size() * 4 / 3)));
        }
        for (int i = 1; i < columns.size(); i++) {
            JsonNode column = columns.get(i);
            String name = column.required("name").asText();
            ByteBuffer absent = column.has("absent_at") ? dataOf(column, "absent_at") : null;
            Supplier<Object> values = valuesOf(column);
            for (Item item : items) {
                Object value = values.get();
                if (absent == null || absent.get() == 0) {
                    item.fields().put(name, value);
                }
            }
        }
        return items;
    }

    private Supplier<Object> valuesOf(JsonNode column) {
        ByteBuffer data = dataOf(column, "at");
        int places = column.path("places").asInt();
        return switch (column.required("type").asText()) {
            case "int" -> data::getLong;
            case "bool" -> () -> data.get() != 0;
            case "decimal" -> () -> decimal(data.getLong(), places);
            case "number" -> () -> new BigDecimal(nextText(data));
            default -> () -> nextText(data);
        };
    }

    private ByteBuffer dataOf(JsonNode column, String offset) {
        return ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN)
                .position(jsonBytes + 1 + column.required(offset).asInt());
    }

    private String nextText(ByteBuffer data) {
        int start = data.position();
        int end = nextNul(start);
        data.position(end + 1);
        return new String(body, start, end - start, StandardCharsets.UTF_8);
    }

    private int nextNul(int from) {
        int at = from;
        while (at < body.length && body[at] != 0) {
            at++;
        }
        return at;
    }

    /** Gives the scale that the number has in JSON, where it ends in no zero but the first after its point. */
    private static BigDecimal decimal(long units, int places) {
        long shortened = units;
        int scale = places;
        for (; scale > 1 && shortened % 10 == 0; scale--) {
            shortened /= 10;
        }
        return BigDecimal.valueOf(shortened, scale).setScale(Math.max(scale, 1));
    }
}
