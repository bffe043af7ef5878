/** Matches the gateways' demand with jobs. Its state is volatile, and rebuilt in each term. */
@NullMarked
package io.tierflow.engine.job;

import org.jspecify.annotations.NullMarked;
