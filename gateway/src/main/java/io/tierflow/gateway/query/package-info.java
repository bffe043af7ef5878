/** Merges the results of searches that span partitions. */
@NullMarked
package io.tierflow.gateway.query;

import org.jspecify.annotations.NullMarked;
