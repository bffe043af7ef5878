/** The transfer of a store to a replica that the leader's log no longer reaches. */
@NullMarked
package io.tierflow.raft.snapshot;

import org.jspecify.annotations.NullMarked;
