/** The events that clients observe, and the checker that judges them. */
@NullMarked
package io.tierflow.loadtest.history;

import org.jspecify.annotations.NullMarked;
