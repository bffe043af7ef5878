/** FEEL expressions and variable mappings, evaluated deterministically on raw JSON. */
@NullMarked
package io.tierflow.bpmn.expression;

import org.jspecify.annotations.NullMarked;
