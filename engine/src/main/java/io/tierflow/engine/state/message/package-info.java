/** The records of a correlation key: buffered messages, subscribers and start locks. */
@NullMarked
package io.tierflow.engine.state.message;

import org.jspecify.annotations.NullMarked;
