/** Schedules and fires the timers of instances. */
@NullMarked
package io.tierflow.engine.execution.timer;

import org.jspecify.annotations.NullMarked;
