package io.github.latelydb.lately;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Something that happened. Sending it again with the same ID counts it once. It is immutable. */
public final class Event {
    // Each field that is added copies all the others, which is far cheaper with arrays than with a map.
    private final String[] names;
    private final Object[] values;

    private Event(String[] names, Object[] values) {
        this.names = names;
        this.values = values;
    }

    /** Returns an event with no fields yet. Its time is kept to the millisecond. */
    public static Event of(String id, Instant time) {
        return keys().put("id", Objects.requireNonNull(id, "id")).put("time", time.toEpochMilli());
    }

    /** Returns an event with no ID or time, which can only supply the keys of a check that doesn't save it. */
    public static Event keys() {
        return new Event(new String[0], new Object[0]);
    }

    /** Returns this event with one more field. Null and the empty string mean that the field is absent. */
    public Event with(String field, String value) {
        return put(field, value);
    }

    /** Returns this event with one more field, which is text. Without this overload, Java would pass 'N' as 78. */
    public Event with(String field, char value) {
        return put(field, String.valueOf(value));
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

    /** Returns this event with one more field, of the type time. Null means that it is absent. */
    public Event with(String field, Instant value) {
        return put(field, value == null ? null : value.toEpochMilli());
    }

    /** Returns this event with one more field, of the type list. Null means that it is absent. */
    public Event with(String field, List<String> elements) {
        return put(field, elements == null ? null : List.copyOf(elements));
    }

    /** Returns the event's ID, or the empty string if it has none. */
    public String id() {
        int index = indexOf("id");
        return index < values.length ? String.valueOf(values[index]) : "";
    }

    Map<String, Object> members() {
        var members = new LinkedHashMap<String, Object>(2 * names.length);
        for (int i = 0; i < names.length; i++) {
            members.put(names[i], values[i]);
        }
        return members;
    }

    private Event put(String name, Object value) {
        int index = indexOf(Objects.requireNonNull(name, "field"));
        int size = Math.max(names.length, index + 1);
        String[] newNames = Arrays.copyOf(names, size);
        Object[] newValues = Arrays.copyOf(values, size);
        newNames[index] = name;
        newValues[index] = value;
        return new Event(newNames, newValues);
    }

    /** Returns the number of members if there is none of that name. */
    private int indexOf(String name) {
        int index = 0;
        while (index < names.length && !name.equals(names[index])) {
            index++;
        }
        return index;
    }

    @Override
    public String toString() {
        return members().toString();
    }
}
