package io.github.latelydb.lately;

import java.time.Instant;
import java.util.Optional;

/**
 * A doubt, for programs. The manual's page on gaps has each code's cause and cure.
 *
 * @param source a stream's name, an object such as "card.spend", a shard such as "shard 7", or "check"
 * @param from the start of the period that is in doubt, unless that is open
 * @param until its end, unless that is open
 */
public record Cause(String code, String source, Optional<Instant> from, Optional<Instant> until) {}
