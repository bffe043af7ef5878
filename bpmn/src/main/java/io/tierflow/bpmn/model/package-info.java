/** The immutable executable graph of a BPMN process, and the code that builds it. */
@NullMarked
package io.tierflow.bpmn.model;

import org.jspecify.annotations.NullMarked;
