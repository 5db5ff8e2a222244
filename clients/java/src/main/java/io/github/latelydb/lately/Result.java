package io.github.latelydb.lately;

import java.io.Serializable;
import java.util.List;

/**
 * What became of one event.
 *
 * @param failure why it is rejected or unknown; otherwise null
 * @param savedFor the entity types that do hold a rejected event
 * @param mayCount whether an earlier try of a rejected event may have been saved
 * @param tooLong the fields of a check's event whose strings are too long to be stored
 * @param notSavedFor the entities and objects that need those fields, and so go without the event
 */
public record Result(
        String id,
        Status status,
        Failure failure,
        List<String> savedFor,
        boolean mayCount,
        List<String> tooLong,
        List<String> notSavedFor)
        implements Serializable {

    /** Makes the result of an event that has no string that is too long. */
    public Result(String id, Status status, Failure failure, List<String> savedFor, boolean mayCount) {
        this(id, status, failure, savedFor, mayCount, List.of(), List.of());
    }

    /** What can become of an event. */
    public enum Status {
        /** It is durable on a majority of copies, for every entity that it updates. */
        SAVED,
        /** The same, and all of it was saved before. */
        DUPLICATE,
        /** A check with {@link CheckOption#SAVE_AFTER} has handed it over, and it isn't durable yet. */
        PENDING,
        /** It is not saved, and sending it again won't help. */
        REJECTED,
        /** It may count for none, some or all of its entities. Send it again with the same ID. */
        UNKNOWN
    }

    /** Returns whether the event is durable and counted. */
    public boolean ok() {
        return status == Status.SAVED || status == Status.DUPLICATE;
    }
}
