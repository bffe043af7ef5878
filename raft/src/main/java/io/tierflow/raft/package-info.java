/** Raft, admission and the replica driver, for both tiers. */
@NullMarked
package io.tierflow.raft;

import org.jspecify.annotations.NullMarked;
