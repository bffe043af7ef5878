/** Cluster metadata, placement and the resize coordinator. */
@NullMarked
package io.tierflow.control;

import org.jspecify.annotations.NullMarked;
