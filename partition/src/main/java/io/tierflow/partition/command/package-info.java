/** Schedules commands in order per key, and runs each in a transaction. */
@NullMarked
package io.tierflow.partition.command;

import org.jspecify.annotations.NullMarked;
