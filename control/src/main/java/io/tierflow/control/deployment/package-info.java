/** The ordering and the limits of deployments and deletions. */
@NullMarked
package io.tierflow.control.deployment;

import org.jspecify.annotations.NullMarked;
