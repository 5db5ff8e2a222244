package io.github.latelydb.lately;

/** Changes how a check is run. */
public enum CheckOption {
    /** The event is not saved, and only supplies keys and members. */
    NO_SAVE,
    /** Secondaries answer, and may be up to 2 seconds behind. It needs {@link #NO_SAVE}. */
    SECONDARY,
    /** A value that can't be answered goes in {@link CheckResult#failures}, and the others are answered. */
    PARTIAL
}
