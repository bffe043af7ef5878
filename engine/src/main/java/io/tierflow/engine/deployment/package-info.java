/** Writes deployments and deletions to the definition namespace. */
@NullMarked
package io.tierflow.engine.deployment;

import org.jspecify.annotations.NullMarked;
