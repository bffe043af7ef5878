/** Reads the events of all partitions, and reaches the index that is built from them. */
@NullMarked
package io.tierflow.gateway.event;

import org.jspecify.annotations.NullMarked;
