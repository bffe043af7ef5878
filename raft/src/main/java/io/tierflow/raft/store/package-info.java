/** The access to a group's key-value store, and the encoding of Raft's records in it. */
@NullMarked
package io.tierflow.raft.store;

import org.jspecify.annotations.NullMarked;
