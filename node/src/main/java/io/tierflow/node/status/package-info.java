/** Collects the cluster's status and explains its problems. */
@NullMarked
package io.tierflow.node.status;

import org.jspecify.annotations.NullMarked;
