/** Moves slots between partitions. */
@NullMarked
package io.tierflow.partition.handoff;

import org.jspecify.annotations.NullMarked;
