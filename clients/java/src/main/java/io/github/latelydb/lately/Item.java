package io.github.latelydb.lately;

import java.time.Instant;
import java.util.Map;

/**
 * One event of a sequence.
 *
 * @param fields those that it had, each a String, a Long, a BigDecimal or a Boolean
 */
public record Item(Instant time, Map<String, Object> fields) {}
