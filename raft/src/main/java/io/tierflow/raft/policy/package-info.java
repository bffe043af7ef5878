/** Decisions that affect load and timing, but never safety. */
@NullMarked
package io.tierflow.raft.policy;

import org.jspecify.annotations.NullMarked;
