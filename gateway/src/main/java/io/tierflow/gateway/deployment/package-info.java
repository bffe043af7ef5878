/** Compiles a deployment and submits it to the control group. */
@NullMarked
package io.tierflow.gateway.deployment;

import org.jspecify.annotations.NullMarked;
