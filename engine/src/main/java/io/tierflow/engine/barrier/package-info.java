/** Tracks which timers have fired, for the inputs that must follow them. */
@NullMarked
package io.tierflow.engine.barrier;

import org.jspecify.annotations.NullMarked;
