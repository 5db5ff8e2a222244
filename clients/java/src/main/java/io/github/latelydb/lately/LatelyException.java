package io.github.latelydb.lately;

import java.util.List;

/** A call was refused, or ran out of time. */
public final class LatelyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failure failure;
    private final Result[] results;

    LatelyException(Failure failure, List<Result> results) {
        super(failure.code() + ": " + failure.message());
        this.failure = failure;
        this.results = results.toArray(Result[]::new);
    }

    /** Returns the cause, for programs. */
    public Failure failure() {
        return failure;
    }

    /** Returns what became of each event that the call was to save. */
    public List<Result> results() {
        return List.of(results);
    }
}
