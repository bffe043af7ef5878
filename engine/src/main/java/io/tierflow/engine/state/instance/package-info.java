/** The records of a process instance: elements, variables and subscriptions. */
@NullMarked
package io.tierflow.engine.state.instance;

import org.jspecify.annotations.NullMarked;
