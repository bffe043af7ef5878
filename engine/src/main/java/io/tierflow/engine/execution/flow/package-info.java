/** BPMN steps: tokens, scopes, events, joins and incidents. */
@NullMarked
package io.tierflow.engine.execution.flow;

import org.jspecify.annotations.NullMarked;
