/** Fault scenarios that run against a cluster under load. */
@NullMarked
package io.tierflow.loadtest.chaos;

import org.jspecify.annotations.NullMarked;
