package io.github.latelydb.lately;

import java.io.Serializable;

/**
 * Why a call, an event or a value failed.
 *
 * @param code one of the HTTP interface's, such as "too_late"
 * @param message names the field and the cause
 * @param retryable whether the same call may succeed later
 */
public record Failure(String code, String message, boolean retryable) implements Serializable {}
