/** Event loops that share threads. See journal/movable-loops.md. */
@NullMarked
package io.tierflow.transport.loop;

import org.jspecify.annotations.NullMarked;
