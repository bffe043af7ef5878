/** The settings, queues and budgets that the partitions of one event loop share. */
@NullMarked
package io.tierflow.partition.host;

import org.jspecify.annotations.NullMarked;
