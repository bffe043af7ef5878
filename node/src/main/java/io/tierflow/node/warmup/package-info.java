/** Compiles a restarted node's hot code with a synthetic load before real load returns to it. */
@NullMarked
package io.tierflow.node.warmup;

import org.jspecify.annotations.NullMarked;
