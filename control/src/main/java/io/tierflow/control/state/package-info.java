/** The control group's state in memory, and its deltas. */
@NullMarked
package io.tierflow.control.state;

import org.jspecify.annotations.NullMarked;
