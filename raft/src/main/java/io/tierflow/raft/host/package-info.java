/** The driver that runs the replicas of one event loop. */
@NullMarked
package io.tierflow.raft.host;

import org.jspecify.annotations.NullMarked;
