/** The tables that give meaning to the element and variable indexes in stored state. */
@NullMarked
package io.tierflow.bpmn.index;

import org.jspecify.annotations.NullMarked;
