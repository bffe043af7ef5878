/** Creates, leases and ends jobs. */
@NullMarked
package io.tierflow.engine.execution.job;

import org.jspecify.annotations.NullMarked;
