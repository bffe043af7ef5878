/** Random and scripted runs of a whole cluster on one thread. */
@NullMarked
package io.tierflow.simulation;

import org.jspecify.annotations.NullMarked;
