/** Executes commands against workflow state. */
@NullMarked
package io.tierflow.engine;

import org.jspecify.annotations.NullMarked;
