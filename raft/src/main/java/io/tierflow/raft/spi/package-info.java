/** The log storage that Raft requires. */
@NullMarked
package io.tierflow.raft.spi;

import org.jspecify.annotations.NullMarked;
