/** Starts and stops a partition's engine with its Raft leadership. */
@NullMarked
package io.tierflow.partition;

import org.jspecify.annotations.NullMarked;
