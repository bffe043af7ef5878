/** What happens within one transaction: BPMN steps, events, message correlation and jobs. */
@NullMarked
package io.tierflow.engine.execution;

import org.jspecify.annotations.NullMarked;
