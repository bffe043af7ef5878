/** Copies the cluster's events to a sink, at least once. */
@NullMarked
package io.tierflow.history.stream;

import org.jspecify.annotations.NullMarked;
