/** Chooses the definition and the slot of a new instance. */
@NullMarked
package io.tierflow.gateway.placement;

import org.jspecify.annotations.NullMarked;
