/** Instances that a message, a signal or a timer starts. */
@NullMarked
package io.tierflow.engine.execution.start;

import org.jspecify.annotations.NullMarked;
