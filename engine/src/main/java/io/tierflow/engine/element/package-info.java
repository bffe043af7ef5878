/** One behavior per kind of BPMN element. */
@NullMarked
package io.tierflow.engine.element;

import org.jspecify.annotations.NullMarked;
