package io.github.latelydb.lately;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Something that happened. Sending it again with the same ID counts it once. It is immutable. */
public final class Event {
    private final Map<String, Object> members;

    private Event(Map<String, Object> members) {
        this.members = Collections.unmodifiableMap(members);
    }

    /** Returns an event with no fields yet. Its time is kept to the millisecond. */
    public static Event of(String id, Instant time) {
        return keys().put("id", Objects.requireNonNull(id, "id")).put("time", time.toEpochMilli());
    }

    /** Returns an event with no ID or time, which can only supply the keys of a check that doesn't save it. */
    public static Event keys() {
        return new Event(Map.of());
    }

    /** Returns this event with one more field. Null and the empty string mean that the field is absent. */
    public Event with(String field, String value) {
        return put(field, value);
    }

    /** Returns this event with one more field. */
    public Event with(String field, long value) {
        return put(field, value);
    }

    /** Returns this event with one more field. */
    public Event with(String field, double value) {
        return put(field, value);
    }

    /** Returns this event with one more field. */
    public Event with(String field, boolean value) {
        return put(field, value);
    }

    /** Returns this event with one more field, whose digits are sent exactly. Null means that it is absent. */
    public Event with(String field, BigDecimal value) {
        return put(field, value);
    }

    /** Returns the event's ID, or the empty string if it has none. */
    public String id() {
        return String.valueOf(members.getOrDefault("id", ""));
    }

    Map<String, Object> members() {
        return members;
    }

    private Event put(String name, Object value) {
        var more = new LinkedHashMap<>(members);
        more.put(Objects.requireNonNull(name, "field"), value);
        return new Event(more);
    }

    @Override
    public String toString() {
        return members.toString();
    }
}
