/** Modifies and migrates a running process instance, each in one atomic step. */
@NullMarked
package io.tierflow.engine.repair;

import org.jspecify.annotations.NullMarked;
