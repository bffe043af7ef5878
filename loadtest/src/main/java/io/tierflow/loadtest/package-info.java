/** Load generator, simulated workers, history checker and fault scenarios. */
@NullMarked
package io.tierflow.loadtest;

import org.jspecify.annotations.NullMarked;
