package io.github.latelydb.lately;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Changes how a check is run. Give at most one that is about saving, and one that is about who answers. */
public enum CheckOption {
    /** The event is not saved, and only supplies keys and members. */
    NO_SAVE("save", "no"),
    /** The values count the event, and the call doesn't wait for it to be durable. */
    SAVE_AFTER("save", "after"),
    /** The check waits for a primary, where a majority of copies would answer in its place. */
    PRIMARY_ONLY("read", "primary_only"),
    /** Other copies may answer a check with {@link #SAVE_AFTER} as soon as the primary is slow. */
    ANY_FRESH("read", "any_fresh"),
    /** Secondaries answer, and may be up to 2 seconds behind. It needs {@link #NO_SAVE}. */
    SECONDARY("read", "secondary"),
    /** A value that can't be answered goes in {@link CheckResult#failures}, and the others are answered. */
    PARTIAL("partial", true),
    /** {@link CheckResult#explain} says where each value came from. */
    EXPLAIN("explain", true);

    private final String member;
    private final Object value;

    CheckOption(String member, Object value) {
        this.member = member;
        this.value = value;
    }

    /** Returns the members of a request that has these options. */
    static Map<String, Object> members(List<CheckOption> options) {
        var members = new HashMap<String, Object>();
        for (CheckOption option : options) {
            Object earlier = members.put(option.member, option.value);
            if (earlier != null && !earlier.equals(option.value)) {
                throw new IllegalArgumentException("these options exclude one another: " + options);
            }
        }
        return members;
    }
}
