/** Chooses the table files to compact. It has no I/O, thread or clock. */
@NullMarked
package io.tierflow.storage.state.compaction;

import org.jspecify.annotations.NullMarked;
