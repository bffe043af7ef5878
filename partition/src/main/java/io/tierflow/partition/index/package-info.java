/** What every replica knows about the engine's indexes, so that a new leader scans no idle slot. */
@NullMarked
package io.tierflow.partition.index;

import org.jspecify.annotations.NullMarked;
