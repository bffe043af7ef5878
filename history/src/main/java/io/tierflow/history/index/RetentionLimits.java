package io.tierflow.history.index;

import java.time.Duration;

/**
 * What the index keeps. It never deletes a running instance or an open entity.
 *
 * @param duration how long an instance stays after its end
 * @param maxBytes beyond this estimated size, whatever ended first is deleted
 */
public record RetentionLimits(Duration duration, long maxBytes) {}
