/** BPMN and FEEL compiled to an immutable executable graph. */
@NullMarked
package io.tierflow.bpmn;

import org.jspecify.annotations.NullMarked;
