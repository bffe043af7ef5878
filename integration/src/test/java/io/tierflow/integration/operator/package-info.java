/** The command line, monitoring, security and the package. */
@NullMarked
package io.tierflow.integration.operator;

import org.jspecify.annotations.NullMarked;
