/** Checks clients' requests and converts them to commands. */
@NullMarked
package io.tierflow.gateway.validation;

import org.jspecify.annotations.NullMarked;
