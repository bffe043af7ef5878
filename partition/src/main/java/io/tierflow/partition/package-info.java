/** Engine fencing, the state overlay and slot handoff. */
@NullMarked
package io.tierflow.partition;

import org.jspecify.annotations.NullMarked;
