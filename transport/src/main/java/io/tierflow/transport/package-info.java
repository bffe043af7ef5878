/** Node-to-node connections. */
@NullMarked
package io.tierflow.transport;

import org.jspecify.annotations.NullMarked;
