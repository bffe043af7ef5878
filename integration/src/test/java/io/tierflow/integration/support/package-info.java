/** Clusters, child processes and base classes for the other packages. */
@NullMarked
package io.tierflow.integration.support;

import org.jspecify.annotations.NullMarked;
