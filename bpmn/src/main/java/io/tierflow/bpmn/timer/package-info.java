/** Timer definitions: durations, dates, repeating intervals and cron expressions. */
@NullMarked
package io.tierflow.bpmn.timer;

import org.jspecify.annotations.NullMarked;
