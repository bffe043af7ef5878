/** Identifiers, wire and disk schemas, and the routing table. */
@NullMarked
package io.tierflow.protocol;

import org.jspecify.annotations.NullMarked;
