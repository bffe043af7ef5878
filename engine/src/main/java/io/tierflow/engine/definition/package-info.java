/** Compiled process definitions, and their cache. */
@NullMarked
package io.tierflow.engine.definition;

import org.jspecify.annotations.NullMarked;
