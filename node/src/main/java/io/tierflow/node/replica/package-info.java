/** The event loops that host the node's replicas, and their disk. */
@NullMarked
package io.tierflow.node.replica;

import org.jspecify.annotations.NullMarked;
